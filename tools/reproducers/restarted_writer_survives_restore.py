#!/usr/bin/env python3
"""A writer restarts its sequence without EPOCH.

failback: sequence 100 expires in the primary, and the writer restarts in the standby. It must continue in the primary after the restore.
loss: the primary returns to copies of its directories that lack sequence 100, and accepts sequence 1. A restore must keep both.
Both cases are read again after all nodes of the primary were killed.
"""
import shutil
import signal
import time

from lib.cluster import Cluster
from lib.harness import build_keys, run_main
from lib.operator_tools import read_values, require_ok

FAILBACK_KEYS, LOST_KEYS = build_keys("failback", 50), build_keys("lost", 50)


def write_sequence(cluster, keys, sequence, ttl_s=3600):
    commands = [("KV.PUT", key, sequence, "WRITER", "vehicle", "SEQ", sequence, "TTL", ttl_s) for key in keys]
    require_ok(cluster.ports["n0"], commands)


def check_values(name, cluster, keys, expected):
    mismatches = [values for values in read_values(cluster.ports["n0"], keys) if values != expected]
    return [f"{name}: {len(mismatches)} keys have {mismatches[0]}, expected {expected}"] if mismatches else []


def start_and_wait(cluster, names):
    cluster.start_nodes(names)
    cluster.require_cli("n0", "status", "--wait")


def lose_sequence(cluster, names):
    cluster.stop_nodes(names)
    for name in names:
        shutil.copytree(cluster.directory / name, cluster.directory / f"{name}-copy")
    start_and_wait(cluster, names)
    write_sequence(cluster, LOST_KEYS, 100)
    cluster.require_cli("n0", "backup", "--dir", cluster.directory / "backup")
    cluster.stop_nodes(names)
    for name in names:
        shutil.rmtree(cluster.directory / name)
        (cluster.directory / f"{name}-copy").rename(cluster.directory / name)
    cluster.start_nodes(names)
    time.sleep(20)
    cluster.require_cli("n0", "repair", "acknowledge-loss")
    cluster.require_cli("n0", "status", "--wait")


def run_scenario():
    with Cluster([]) as primary, Cluster([], 20) as standby:
        names = primary.form_cluster(3, 16)
        lose_sequence(primary, names)
        write_sequence(primary, LOST_KEYS, 1)
        write_sequence(primary, FAILBACK_KEYS, 100, ttl_s=1)
        standby.form_cluster(3, 16)
        time.sleep(2)
        write_sequence(standby, FAILBACK_KEYS, 1)
        standby.require_cli("n0", "backup", "--dir", standby.directory / "backup")
        for source in (primary, standby):
            primary.require_cli("n0", "restore", "--dir", source.directory / "backup")
        for sequence in (2, 3):
            write_sequence(primary, FAILBACK_KEYS + LOST_KEYS, sequence)
        primary.stop_nodes(names, signal.SIGKILL)
        start_and_wait(primary, names)
        failures = check_values("failback", primary, FAILBACK_KEYS, [b"3"])
        return failures + check_values("loss", primary, LOST_KEYS, [b"100", b"3"])


run_main(run_scenario)
