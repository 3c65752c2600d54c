#!/usr/bin/env python3
"""Linked clusters must keep a retry for its TTL, and drop it once it is deleted or replaced (docs/replication.md).

The primary's disks are copied. 55 s later it acknowledges values with a TTL of 32 s, and a link copies them.
All disks are rolled back by more than that TTL and tombstone.grace_ms, and the client repeats the writes.
It then deletes or replaces some values. --control omits the rollback. --short-rollback writes as soon as both clusters run.
--no-retry writes only a higher sequence after the rollback. --reverse also runs a link back to the primary.
tombstone.grace_ms is 5000.
"""
import shutil
import sys
import time

from harness.backup_support import Link, compare_values, read_replies, read_values, write_until_acknowledged
from harness.cluster import Cluster, delete_evidence
from harness.feed_support import require_health
from harness.scenario import IS_CONTROL, build_keys, log_message, require_precondition, run_main

GRACE_S = 5
TTL_S = 45 if "--reverse" in sys.argv else 32
ROLLBACK_S = 12 if IS_CONTROL or "--short-rollback" in sys.argv else TTL_S + GRACE_S + 18
SETTINGS = [f"tombstone.grace_ms={1000 * GRACE_S}"]
GROUPS = {
    "retry": None,
    "context-delete": lambda key, context: ("KV.DEL", key, "CONTEXT", context),
    "context-put": lambda key, context: ("KV.PUT", key, "new", "WRITER", "other", "SEQ", 1, "CONTEXT", context),
    "sequence-delete": lambda key, context: ("KV.DEL", key, "WRITER", "w", "SEQ", 2),
    "sequence-put": lambda key, context: ("KV.PUT", key, "new", "WRITER", "w", "SEQ", 2, "TTL", TTL_S),
}
if "--no-retry" in sys.argv:
    GROUPS = {"no-retry-put": GROUPS["sequence-put"]}
KEYS_BY_GROUP = {group: build_keys(group, 20) for group in GROUPS}
KEYS = [key for keys in KEYS_BY_GROUP.values() for key in keys]
EXPECTED = {key: [b"new"] if "put" in key else [] if "delete" in key else [b"old"] for key in KEYS}


def compare_clusters(label, primary, standby):
    failures = []
    for name, cluster in (("primary", primary), ("standby", standby)):
        actual = read_values(cluster, "n0", KEYS)
        for group, keys in KEYS_BY_GROUP.items():
            failures += compare_values(f"{label}, {name}, {group}", actual, {key: EXPECTED[key] for key in keys})
    return failures


def run_scenario():
    with Cluster(SETTINGS) as primary, Cluster(SETTINGS, 20) as standby, Link(primary, standby) as forward, Link(
        standby, primary
    ) as reverse:
        nodes = primary.form_cluster(3, 8, 90)
        primary.stop_nodes(nodes)
        snapshot_time = time.monotonic()
        for node in nodes:
            shutil.copytree(primary.get_data_directory(node), primary.directory / f"{node}-snapshot")
        primary.start_nodes(nodes)
        standby.form_cluster(3, 8, 90)
        forward.start_process()
        time.sleep(max(0, snapshot_time + ROLLBACK_S - time.monotonic()))
        commands = [("KV.PUT", key, "old", "WRITER", "w", "SEQ", 1, "TTL", TTL_S) for key in KEYS]
        write_until_acknowledged(primary, "n0", commands)
        first_time = time.monotonic()
        forward.require_wait()
        primary.stop_nodes(nodes)
        for node in [] if IS_CONTROL else nodes:
            shutil.rmtree(primary.get_data_directory(node))
            (primary.directory / f"{node}-snapshot").rename(primary.get_data_directory(node))
            delete_evidence(primary.get_data_directory(node))
        primary.start_nodes(nodes)
        require_health(primary)
        write_until_acknowledged(primary, "n0", [it for it in commands if not it[1].startswith("no-retry")])
        retry_time = time.monotonic()
        log_message(f"the retries got OK {retry_time - first_time:.1f} s after the first attempts")
        forward.require_wait()
        replies = read_replies(primary, "n0", KEYS)
        successors = [
            build(key, replies[key][0]) for group, build in GROUPS.items() if build for key in KEYS_BY_GROUP[group]
        ]
        write_until_acknowledged(primary, "n0", successors)
        forward.require_wait()
        failures = compare_clusters("after the link", primary, standby)
        if "--reverse" in sys.argv:
            reverse.start_process()
            for link in (reverse, forward):
                link.require_wait()
            failures += compare_clusters("after a reverse link", primary, standby)
        require_precondition(time.monotonic() < first_time + TTL_S, "the first attempts have expired")
        if not IS_CONTROL:
            time.sleep(first_time + TTL_S + 3 - time.monotonic())
            failures += compare_clusters("after the first TTL", primary, standby)
            require_precondition(time.monotonic() < retry_time + TTL_S - 1, "the retries have expired")
        return failures


run_main(run_scenario)
