#!/usr/bin/env python3
"""A restore must keep OK writes of a cluster whose stamp clock is behind wall time. No two writes are concurrent.

Default: the standby's hosts are off for 120 s, while clients update keys on the primary with contexts, through all three nodes.
The primary is backed up and restored on the standby, clients update each key there once, and the standby is backed up and restored
on the primary. --control leaves the standby running.

--snapshot uses one cluster. All its nodes return to disk snapshots, the latest backup is restored, clients update each key once,
and a new backup is taken and restored. --control then leaves out the return to the snapshots.
"""
import collections
import contextlib
import shutil
import sys
import time
from lib.cluster import Cluster, delete_evidence
from lib.harness import IS_CONTROL, LAUNCHER, build_keys, log_message, require_precondition, run_main
from lib.operator_tools import os, read_contexts, read_values, require_ok


SETTINGS = ["tombstone.grace_ms=5000", "storage.segment_kib=4096"]
KEYS = build_keys("key", 100)
NAMES = ["n0", "n1", "n2"]


def update_keys(cluster, name, value):
    contexts = read_contexts(cluster.ports[name], KEYS)
    require_ok(
        cluster.ports[name], [("KV.PUT", key, value, "CONTEXT", context) for key, context in zip(KEYS, contexts)]
    )


def update_through_all_nodes(cluster):
    for index in range(6):
        time.sleep(15)
        update_keys(cluster, NAMES[index % 3], f"old{index}")


def count_values(cluster):
    return dict(collections.Counter(map(str, read_values(cluster.ports["n0"], KEYS))))


def reboot_hosts(cluster):
    for name in NAMES:
        delete_evidence(cluster.directory / name)
    cluster.start_nodes(NAMES)
    cluster.require_cli("n0", "status", "--wait", "--timeout", 90)


def run_scenario():
    launcher = os.environ["PREVIOUS_WEIR_LAUNCHER"] if "--previous" in sys.argv else LAUNCHER
    with contextlib.ExitStack() as stack:
        primary = standby = stack.enter_context(Cluster(SETTINGS, 0, launcher))
        primary.form_cluster(3)
        directory = primary.directory
        if "--snapshot" in sys.argv:
            primary.stop_nodes(NAMES)
            for name in NAMES:
                shutil.copytree(directory / name, directory / f"{name}.snapshot")
            reboot_hosts(primary)
        else:
            standby = stack.enter_context(Cluster(SETTINGS, 20, launcher))
            standby.form_cluster(3)
            standby.stop_nodes([] if IS_CONTROL else NAMES)
        time.sleep(30)
        update_through_all_nodes(primary)
        primary.require_cli("n0", "backup", "--dir", directory / "backup1")
        if not IS_CONTROL:
            for name in NAMES if standby is primary else []:
                primary.stop_node(name)
                shutil.rmtree(directory / name)
                (directory / f"{name}.snapshot").rename(directory / name)
            reboot_hosts(standby)
        standby.require_cli("n0", "restore", "--dir", directory / "backup1")
        log_message(f"after the first restore: {count_values(standby)}")
        update_keys(standby, "n0", "new")
        expected = count_values(standby)
        require_precondition(expected == {"[b'new']": len(KEYS)}, f"before the second backup: {expected}")
        standby.require_cli("n0", "backup", "--dir", directory / "backup2")
        primary.require_cli("n0", "restore", "--dir", directory / "backup2")
        actual = count_values(primary)
        return [] if actual == expected else [f"the restore exited with 0; expected {expected}, read {actual}"]


run_main(run_scenario)
