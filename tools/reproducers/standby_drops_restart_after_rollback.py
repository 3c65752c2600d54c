#!/usr/bin/env python3
"""A standby must keep a sequence that restarted without EPOCH after all disks of its primary returned to snapshots.

The snapshots precede sequence 100 by 30 s, so the restart repeats earlier stamps. A context has deleted half of the keys.
--failover restarts with a TTL and later stamps, continues in the standby, and reads after that TTL and the grace period.
--control restarts with EPOCH.
"""
import shutil
import sys
import time

from lib.backup_support import Link, compare_values, read_replies, read_values, write_until_acknowledged
from lib.cluster import Cluster, delete_evidence
from lib.harness import IS_CONTROL, build_keys, require_precondition, run_main, wait_until

IS_FAILOVER = "--failover" in sys.argv
SETTINGS = ["tombstone.grace_ms=5000"] if IS_FAILOVER else []
SNAPSHOT_AGE_S = 30
RESTART_TTL_S = 30
KEYS = build_keys("vehicle", 100)


def write_sequence(cluster, value, sequence, *options):
    commands = [("KV.PUT", key, value, "WRITER", "w", "SEQ", sequence, *options) for key in KEYS]
    write_until_acknowledged(cluster, "n0", commands)


def list_missing_values(standby, value):
    actual = {key: [it for it in values if it != b"lost"] for key, values in read_values(standby, "n0", KEYS).items()}
    return compare_values("standby", actual, {key: [value] for key in KEYS})


def run_scenario():
    with Cluster(SETTINGS) as primary, Cluster(SETTINGS, port_offset=20) as standby, Link(primary, standby) as link:
        nodes = primary.form_cluster(3, 8, 90)
        standby.form_cluster(3, 8, 90)
        link.start_process()
        link.require_wait()
        primary.stop_nodes(nodes)
        for node in nodes:
            shutil.copytree(primary.get_data_directory(node), primary.directory / f"{node}-snapshot")
        primary.start_nodes(nodes)
        start_time = time.monotonic()
        time.sleep(0 if IS_FAILOVER else SNAPSHOT_AGE_S)
        write_sequence(primary, "lost", 100)
        replies = read_replies(primary, "n0", KEYS[::2])
        write_until_acknowledged(primary, "n0", [("KV.DEL", key, "CONTEXT", replies[key][0]) for key in replies])
        link.require_wait()
        link.kill_process()
        lost_period_s = time.monotonic() - start_time
        primary.stop_nodes(nodes)
        for node in nodes:
            shutil.rmtree(primary.get_data_directory(node))
            (primary.directory / f"{node}-snapshot").rename(primary.get_data_directory(node))
            delete_evidence(primary.get_data_directory(node))
        primary.start_nodes(nodes)
        require_precondition(wait_until(primary.is_healthy, 90), f"not HEALTHY: {primary.get_failed_checks()}")
        time.sleep(lost_period_s + 10 if IS_FAILOVER else 5)
        epoch = ("EPOCH", 1) if IS_CONTROL else ()
        write_sequence(primary, "restarted", 1, *epoch, *(("TTL", RESTART_TTL_S) if IS_FAILOVER else ()))
        shutil.rmtree(link.directory)
        link.start_process()
        require_precondition(wait_until((link.directory / "replication.json").exists, 30), "the link did not start")
        link.require_wait()
        failures = list_missing_values(standby, b"restarted")
        if failures or not IS_FAILOVER:
            return failures
        link.kill_process()
        write_sequence(standby, "continued", 2, *epoch)
        time.sleep(RESTART_TTL_S + 40)
        return list_missing_values(standby, b"continued")


run_main(run_scenario)
