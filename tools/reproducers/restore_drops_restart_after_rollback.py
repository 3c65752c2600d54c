#!/usr/bin/env python3
"""A backup from before a rollback of all disks must not remove a sequence that restarted without EPOCH after it.

The snapshots precede sequence 100 by 40 s, so the restart repeats earlier stamps. A context has deleted half of the keys.
The cluster itself restores the backup, and so does a second one that has a later backup. --control restarts with EPOCH.
"""
import shutil
import time

from lib.backup_support import compare_values, read_replies, read_values, write_until_acknowledged
from lib.cluster import Cluster, delete_evidence
from lib.harness import IS_CONTROL, build_keys, require_precondition, run_main, wait_until

SNAPSHOT_AGE_S = 40
KEYS = build_keys("vehicle", 100)
DELETED_KEYS = KEYS[::2]


def write_sequence(cluster, value, sequence, *options):
    commands = [("KV.PUT", key, value, "WRITER", "w", "SEQ", sequence, *options) for key in KEYS]
    write_until_acknowledged(cluster, "n0", commands)


def check_values(name, cluster, value):
    actual = {key: sorted(values) for key, values in read_values(cluster, "n0", KEYS).items()}
    expected = {key: [value] if IS_CONTROL or key in DELETED_KEYS else [b"lost", value] for key in KEYS}
    return compare_values(name, actual, expected)


def run_scenario():
    with Cluster([]) as primary, Cluster([], port_offset=20) as standby:
        nodes = primary.form_cluster(3, 8, 90)
        standby.form_cluster(3, 8, 90)
        primary.stop_nodes(nodes)
        for node in nodes:
            shutil.copytree(primary.get_data_directory(node), primary.directory / f"{node}-snapshot")
        primary.start_nodes(nodes)
        time.sleep(SNAPSHOT_AGE_S)
        write_sequence(primary, "lost", 100)
        replies = read_replies(primary, "n0", DELETED_KEYS)
        write_until_acknowledged(primary, "n0", [("KV.DEL", key, "CONTEXT", replies[key][0]) for key in replies])
        primary.require_cli("n0", "backup", "--dir", primary.directory / "earlier")
        primary.stop_nodes(nodes)
        for node in nodes:
            shutil.rmtree(primary.get_data_directory(node))
            (primary.directory / f"{node}-snapshot").rename(primary.get_data_directory(node))
            delete_evidence(primary.get_data_directory(node))
        primary.start_nodes(nodes)
        require_precondition(wait_until(primary.is_healthy, 90), f"not HEALTHY: {primary.get_failed_checks()}")
        time.sleep(5)
        epoch = ("EPOCH", 1) if IS_CONTROL else ()
        write_sequence(primary, "restarted", 1, *epoch)
        primary.require_cli("n0", "backup", "--dir", primary.directory / "later")
        for name in ("later", "earlier"):
            standby.require_cli("n0", "restore", "--dir", primary.directory / name)
        primary.require_cli("n0", "restore", "--dir", primary.directory / "earlier")
        failures = check_values("standby", standby, b"restarted") + check_values("primary", primary, b"restarted")
        if failures:
            return failures
        write_sequence(primary, "next", 2, *epoch)
        return check_values("primary after the next write", primary, b"next")


run_main(run_scenario)
