#!/usr/bin/env python3
"""A standby drops the last writes of a primary that had a member down, after two read-modify-writes through one node.

The primary writes each key before and after a backup, with the same horizon because n2 is down. The standby restores that backup
and updates each key twice. The primary's final backup must then add its later value as a sibling. --control keeps n2 running.
"""
import itertools
import sys
import time

from lib.cluster import Cluster
from lib.harness import IS_CONTROL, build_keys, require_precondition, run_main, wait_until
from lib.operator_tools import read_contexts, read_values, require_ok

SETTINGS = [] if "--default-grace" in sys.argv else ["tombstone.grace_ms=5000"]
BACKUP_INDEXES = itertools.count()


def wait_for_watermark(cluster):
    now_ms = time.time() * 1000
    require_precondition(
        wait_until(lambda: min(cluster.get_watermarks_ms().values()) > now_ms, 300), "the watermark did not advance"
    )


def restore_backup(source, target):
    directory = source.directory / f"backup{next(BACKUP_INDEXES)}"
    source.require_cli("n0", "backup", "--dir", directory)
    target.require_cli("n0", "restore", "--dir", directory)


def write_with_contexts(cluster, keys, command, *arguments):
    port = cluster.ports["n0"]
    require_ok(
        port, [(command, key, *arguments, "CONTEXT", context) for key, context in zip(keys, read_contexts(port, keys))]
    )


def compare_values(cluster, label, keys, expected):
    values = read_values(cluster.ports["n0"], keys)
    require_precondition(not any(isinstance(value, str) for value in values), f"reads failed: {values}")
    mismatches = [value for value in values if value != expected]
    return (
        [f"{len(mismatches)} of {len(keys)} {label} keys have {mismatches[0]}, expected {expected}"]
        if mismatches
        else []
    )


def run_scenario():
    with Cluster(SETTINGS) as primary, Cluster(SETTINGS, port_offset=20) as standby:
        primary.form_cluster(3, 8)
        standby.form_cluster(3, 8)
        keys = build_keys("order", 100)
        if not IS_CONTROL:
            primary.stop_node("n2")
        time.sleep(10)
        require_ok(primary.ports["n0"], [("KV.PUT", key, "created") for key in keys])
        restore_backup(primary, standby)
        wait_for_watermark(standby)
        time.sleep(5)
        write_with_contexts(primary, keys, "KV.PUT", "primary")
        write_with_contexts(standby, keys, "KV.PUT", "first update")
        write_with_contexts(standby, keys, "KV.PUT", "standby")
        restore_backup(primary, standby)
        return compare_values(standby, "standby", keys, [b"primary", b"standby"])


run_main(run_scenario)
