#!/usr/bin/env python3
"""A restore must not bring back values that were replaced after its backup, whatever the wall clocks (K6, K7, T1).

The standby's wall clocks are an hour slow, and no value has a TTL. The primary writes 200 keys and takes a backup.
Clients replace each value with contexts through three nodes, and once more in the standby, while links run in both
directions. The links stop, and the standby restores the old backup. --control gives it correct clocks.
"""
import time

from lib.backup_support import Link, compare_values, omit_unknown_writes, read_replies, read_values
from lib.backup_support import write_until_acknowledged
from lib.cluster import Cluster
from lib.harness import IS_CONTROL, build_keys, log_message, require_precondition, run_main, wait_until
from lib.storage_clocks import install_clock_offsets, set_clock_offset

NODES = ["n0", "n1", "n2"]
KEYS = build_keys("vehicle", 200)


def replace_values(cluster, node, value):
    replies = read_replies(cluster, node, KEYS)
    commands = [("KV.PUT", key, value, "CONTEXT", replies[key][0]) for key in KEYS]
    return write_until_acknowledged(cluster, node, commands, ("OK", "HINTED"))


def check_current_values(label, cluster, unknown_writes):
    expected = {key: [b"current"] for key in KEYS}
    actual = omit_unknown_writes(read_values(cluster, "n0", KEYS), expected, unknown_writes)
    return compare_values(label, actual, expected)


def run_scenario():
    settings = ["tombstone.grace_ms=5000"]
    with Cluster(settings) as primary, Cluster(settings, 20) as standby:
        install_clock_offsets(standby, NODES)
        set_clock_offset(standby, NODES, 0 if IS_CONTROL else -3600)
        primary.form_cluster(3, 8)
        standby.form_cluster(3, 8)
        write_until_acknowledged(primary, "n0", [("KV.PUT", key, "replaced") for key in KEYS])
        primary.require_cli("n0", "backup", "--dir", primary.directory / "backup")
        replace_values(primary, "n1", "second")
        replace_values(primary, "n2", "third")
        write_time_ms = time.time() * 1000
        require_precondition(
            wait_until(lambda: min(primary.get_watermarks_ms().values()) > write_time_ms, 90),
            "the watermark did not pass the writes",
        )
        time.sleep(5)
        # The watermark has passed the earlier attempts, so this context replaces them all.
        unknown_writes = replace_values(primary, "n1", "fourth")
        with Link(primary, standby) as link, Link(standby, primary, "reverse") as reverse_link:
            link.start_process()
            reverse_link.start_process()
            link.require_wait()
            unknown_writes += replace_values(standby, "n0", "current")
            reverse_link.require_wait()
            link.require_wait()
        differences = check_current_values("before the restore", standby, unknown_writes)
        require_precondition(not differences, str(differences))
        log_message(standby.require_cli("n0", "restore", "--dir", primary.directory / "backup"))
        time.sleep(10)
        return check_current_values("after the restore", standby, unknown_writes)


run_main(run_scenario)
