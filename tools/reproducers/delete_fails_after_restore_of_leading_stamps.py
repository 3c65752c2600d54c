#!/usr/bin/env python3
"""After a restore, a context must replace what it read although the source was formed under fast clocks (A11, A16, T1).

The source is formed while its wall clocks are an hour fast. They are corrected before the first write, and all clocks
are right from then on. Vehicles write sequence 100 with a TTL of 10 minutes. A second cluster restores the backup, and
gets sequence 200. A delete with a fresh context must then empty the key, and a put with one must replace the value.
--control forms the source under correct clocks. --link copies with `weir replication run` instead.
"""
import sys
import time

from lib.backup_support import Link, compare_values, omit_unknown_writes, read_replies, read_values
from lib.backup_support import write_until_acknowledged
from lib.cluster import Cluster
from lib.harness import IS_CONTROL, build_keys, build_put, run_main
from lib.storage_clocks import install_clock_offsets, set_clock_offset

NODES = ["n0", "n1", "n2"]
DELETED_KEYS, REPLACED_KEYS = build_keys("deleted", 200), build_keys("replaced", 200)


def build_puts(keys, sequence):
    return [build_put(key, sequence, ttl_s=600, value_bytes=20) for key in keys]


def copy_keys(source, target):
    if "--link" in sys.argv:
        with Link(source, target) as link:
            link.start_process()
            link.require_wait()
    else:
        source.require_cli("n0", "backup", "--dir", source.directory / "backup")
        target.require_cli("n0", "restore", "--dir", source.directory / "backup")


def run_scenario():
    with Cluster() as source, Cluster(port_offset=20) as target:
        install_clock_offsets(source, NODES)
        set_clock_offset(source, NODES, 0 if IS_CONTROL else 3600)
        source.form_cluster(3)
        set_clock_offset(source, NODES, 0)
        target.form_cluster(3)
        time.sleep(5)
        write_until_acknowledged(source, "n0", build_puts(DELETED_KEYS + REPLACED_KEYS, 100))
        copy_keys(source, target)
        time.sleep(3)
        write_until_acknowledged(target, "n0", build_puts(DELETED_KEYS + REPLACED_KEYS, 200))
        time.sleep(3)
        replies = read_replies(target, "n0", DELETED_KEYS + REPLACED_KEYS)
        commands = [("KV.DEL", key, "CONTEXT", replies[key][0]) for key in DELETED_KEYS]
        commands += [("KV.PUT", key, "merged", "CONTEXT", replies[key][0]) for key in REPLACED_KEYS]
        unknown_writes = write_until_acknowledged(target, "n0", commands, ("OK", "HINTED"))
        target.require_cli("n0", "status", "--wait")
        actual = read_values(target, "n1", DELETED_KEYS + REPLACED_KEYS)
        failures = compare_values("after the delete", actual, {key: [] for key in DELETED_KEYS})
        expected = {key: [b"merged"] for key in REPLACED_KEYS}
        actual = omit_unknown_writes(actual, expected, unknown_writes)
        return failures + compare_values("after the put", actual, expected)


run_main(run_scenario)
