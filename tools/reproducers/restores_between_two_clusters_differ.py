#!/usr/bin/env python3
"""Restores between a primary and a standby drop a concurrent value, and keep a deleted one. Each cluster uses one coordinator.

concurrent keys: after one restore in each direction, the standby writes a value, and the primary adds a sibling and resolves it.
The standby's next backup must add its value as a sibling, and the value must stay in the standby after the primary's next backup is restored there.
deleted keys: the standby updates and deletes a restored value, and restores a second backup with that value and a new sibling with a TTL.
Its next backup must remove the deleted value from the primary.

--control omits the first restore into the primary, and the second one into the standby. --default-grace keeps tombstone.grace_ms.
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
        concurrent_keys, deleted_keys = build_keys("concurrent", 100), build_keys("deleted", 100)
        require_ok(primary.ports["n0"], [("KV.PUT", key, "created") for key in concurrent_keys + deleted_keys])
        restore_backup(primary, standby)
        if not IS_CONTROL:
            restore_backup(standby, primary)
        write_with_contexts(standby, concurrent_keys + deleted_keys, "KV.PUT", "standby")
        time.sleep(10)
        require_ok(primary.ports["n0"], [("KV.PUT", key, "primary 1") for key in concurrent_keys])
        wait_for_watermark(primary)
        write_with_contexts(primary, concurrent_keys, "KV.PUT", "primary 2")
        write_with_contexts(standby, deleted_keys, "KV.DEL")
        require_ok(primary.ports["n0"], [("KV.PUT", key, "sibling", "TTL", 3600) for key in deleted_keys])
        if not IS_CONTROL:
            restore_backup(primary, standby)
        restore_backup(standby, primary)
        failures = compare_values(
            primary, "concurrent primary", concurrent_keys, [b"primary 2", b"standby"]
        ) + compare_values(primary, "deleted primary", deleted_keys, [b"sibling"])
        restore_backup(primary, standby)
        return failures + compare_values(standby, "concurrent standby", concurrent_keys, [b"primary 2", b"standby"])


run_main(run_scenario)
