#!/usr/bin/env python3
"""A link must copy an acknowledged write, and a reverse link must not remove it (docs/replication.md).

All disks of the primary are rolled back by ROLLBACK_S. The client retries a copied write with a TTL and deletes it.
After that write's TTL and grace period, the client writes the same sequence again, which is a new write.
The primary has tombstone.grace_ms=5000, and the standby has the default. --same-grace gives both 5000 and stops
one node of the standby. --control omits the rollback. The keys "uncopied" have no write before the rollback.
"""
import shutil
import sys
import time

from harness.backup_support import Link, compare_values, read_replies, read_values, write_until_acknowledged
from harness.cluster import Cluster, delete_evidence
from harness.feed_support import require_health
from harness.scenario import IS_CONTROL, build_keys, log_message, run_main

TTL_S = 10
ROLLBACK_S = 0 if IS_CONTROL else 62
SETTINGS = ["tombstone.grace_ms=5000"]
IS_SAME_GRACE = "--same-grace" in sys.argv
# group: (is deleted, value, sequence, TTL options of the last write)
GROUPS = {
    "deleted-equal": (True, "old", 1, ("TTL", 3600)),
    "deleted-equal-permanent": (True, "old", 1, ()),
    "deleted-different": (True, "new", 1, ("TTL", 3600)),
    "deleted-higher": (True, "new", 2, ("TTL", 3600)),
    "deleted-lower": (True, "new", 0, ("TTL", 3600)),
    "expired-equal": (False, "old", 1, ("TTL", 3600)),
    "uncopied": (True, "old", 1, ("TTL", 3600)),
}
KEYS_BY_GROUP = {group: build_keys(group, 20) for group in GROUPS}
KEYS = [key for keys in KEYS_BY_GROUP.values() for key in keys]


def compare_clusters(label, **clusters):
    failures = []
    for name, cluster in clusters.items():
        actual = read_values(cluster, "n0", KEYS)
        for group, keys in KEYS_BY_GROUP.items():
            expected = {key: [GROUPS[group][1].encode()] for key in keys}
            failures += compare_values(f"{label}, {name}, {group}", actual, expected)
    return failures


def run_scenario():
    with Cluster(SETTINGS) as primary, Cluster(SETTINGS if IS_SAME_GRACE else [], 20) as standby, Link(
        primary, standby
    ) as forward, Link(standby, primary) as reverse:
        nodes = primary.form_cluster(3, 8, 90)
        primary.stop_nodes(nodes)
        snapshot_time = time.monotonic()
        for node in nodes:
            shutil.copytree(primary.get_data_directory(node), primary.directory / f"{node}-snapshot")
        primary.start_nodes(nodes)
        standby.form_cluster(3, 8, 90)
        if IS_SAME_GRACE:
            standby.stop_node("n2")
        forward.start_process()
        time.sleep(max(0, snapshot_time + ROLLBACK_S - time.monotonic()))
        commands = [("KV.PUT", key, "old", "WRITER", "w", "SEQ", 2, "TTL", TTL_S) for key in KEYS]
        write_until_acknowledged(primary, "n0", [it for it in commands if not it[1].startswith("uncopied")])
        forward.require_wait()
        primary.stop_nodes(nodes)
        for node in [] if IS_CONTROL else nodes:
            shutil.rmtree(primary.get_data_directory(node))
            (primary.directory / f"{node}-snapshot").rename(primary.get_data_directory(node))
            delete_evidence(primary.get_data_directory(node))
        primary.start_nodes(nodes)
        require_health(primary)
        write_until_acknowledged(primary, "n0", commands)
        retry_time = time.monotonic()
        replies = read_replies(primary, "n0", KEYS)
        forward.require_wait()
        log_message(f"the link copied the retries in {time.monotonic() - retry_time:.1f} s")
        deletes = [
            ("KV.DEL", key, "CONTEXT", replies[key][0])
            for group, it in GROUPS.items()
            if it[0]
            for key in KEYS_BY_GROUP[group]
        ]
        write_until_acknowledged(primary, "n0", deletes)
        forward.require_wait()
        time.sleep(max(0, retry_time + TTL_S + 20 - time.monotonic()))
        restarts = [
            ("KV.PUT", key, value, "WRITER", "w", "SEQ", sequence + 1, *options)
            for group, (_, value, sequence, options) in GROUPS.items()
            for key in KEYS_BY_GROUP[group]
        ]
        write_until_acknowledged(primary, "n0", restarts)
        forward.require_wait()
        failures = compare_clusters("after the link", primary=primary, standby=standby)
        reverse.start_process()
        for link in (reverse, forward):
            link.require_wait()
        return failures + compare_clusters("after a reverse link", primary=primary, standby=standby)


run_main(run_scenario)
