#!/usr/bin/env python3
"""A second restore into a standby removes the import entry of a value that the standby has deleted.

The standby updates and deletes a restored value, and restores a later backup with that value and a new sibling.
Its own backup must remove the deleted value from the primary. --control omits the second restore.
--three-nodes updates through three nodes of the standby, so that its keys get floors.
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


def write_with_contexts(cluster, keys, command, *arguments, name="n0"):
    port = cluster.ports[name]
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
        require_ok(primary.ports["n0"], [("KV.PUT", key, "created") for key in keys])
        restore_backup(primary, standby)
        wait_for_watermark(standby)
        for name in ("n0", "n1", "n2") if "--three-nodes" in sys.argv else ("n0",):
            write_with_contexts(standby, keys, "KV.PUT", "delivered", name=name)
        write_with_contexts(standby, keys, "KV.DEL")
        require_ok(primary.ports["n1"], [("KV.PUT", key, "sibling") for key in keys])
        if not IS_CONTROL:
            restore_backup(primary, standby)
        restore_backup(standby, primary)
        return compare_values(primary, "primary", keys, [b"sibling"])


run_main(run_scenario)
