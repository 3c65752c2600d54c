#!/usr/bin/env python3
"""A backup of this release from before a rollback of all disks must not remove a sequence that restarted after it (BK-57).

As restore_drops_restart_after_rollback.py, but n0 first starts once with a wall clock that is an hour fast, beside two correct
ones. Its host clock is corrected long before any write. --control leaves that clock correct. --all-clocks steps all three.
"""
import shutil
import sys
import time

from lib.backup_support import compare_values, read_replies, read_values, write_until_acknowledged
from lib.cluster import Cluster, delete_evidence
from lib.harness import IS_CONTROL, build_keys, require_precondition, run_main, wait_until
from lib.storage_clocks import install_clock_offsets, set_clock_offset

SNAPSHOT_AGE_S = 30
KEYS = build_keys("vehicle", 100)
DELETED_KEYS = KEYS[::2]


def write_sequence(cluster, value, sequence, *options):
    commands = [("KV.PUT", key, value, "WRITER", "w", "SEQ", sequence, *options) for key in KEYS]
    write_until_acknowledged(cluster, "n0", commands)


def check_values(name, cluster, value):
    actual = {key: sorted(values) for key, values in read_values(cluster, "n0", KEYS).items()}
    expected = {key: [value] if key in DELETED_KEYS else [b"lost", value] for key in KEYS}
    return compare_values(name, actual, expected)


def run_scenario():
    with Cluster([]) as primary, Cluster([], port_offset=20) as standby:
        install_clock_offsets(primary, ["n0", "n1", "n2"])
        nodes = primary.form_cluster(3, 8, 90)
        standby.form_cluster(3, 8, 90)
        primary.stop_nodes(nodes)
        for node in nodes:
            shutil.copytree(primary.get_data_directory(node), primary.directory / f"{node}-snapshot")
        fast_nodes = nodes if "--all-clocks" in sys.argv else ["n0"]
        set_clock_offset(primary, fast_nodes, 0 if IS_CONTROL else 3600)
        primary.start_nodes(nodes)
        time.sleep(5)
        set_clock_offset(primary, fast_nodes, 0)
        time.sleep(SNAPSHOT_AGE_S - 5)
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
        write_sequence(primary, "restarted", 1)
        primary.require_cli("n0", "backup", "--dir", primary.directory / "later")
        for name in ("later", "earlier"):
            standby.require_cli("n0", "restore", "--dir", primary.directory / name)
        primary.require_cli("n0", "restore", "--dir", primary.directory / "earlier")
        failures = check_values("standby", standby, b"restarted") + check_values("primary", primary, b"restarted")
        if failures:
            return failures
        write_sequence(primary, "next", 2)
        return check_values("primary after the next write", primary, b"next")


run_main(run_scenario)
