#!/usr/bin/env python3
"""A restore drops a lost value if three nodes have rewritten its key with contexts meanwhile.

No client has seen the backed-up value since its loss, so it must become a sibling. Once a client has replaced it, a repeated
restore must not revive it.

--data-loss erases three of eight nodes instead of forming a new cluster. --control rewrites through one node.
With --data-loss, --acknowledge runs `acknowledge-loss` before the rewrites. A standby then also restores the backups from before and
after the loss, and must keep the lost value.
"""
import json
import shutil
import signal
import sys
import time

from lib.cluster import Cluster
from lib.harness import IS_CONTROL, build_keys, require_precondition, run_main, wait_until
from lib.operator_tools import read_contexts, read_values, require_ok

SETTINGS = ["tombstone.grace_ms=5000"]
HAS_DATA_LOSS = "--data-loss" in sys.argv
IS_ACKNOWLEDGED = "--acknowledge" in sys.argv


def rewrite_keys(cluster, keys, value):
    for name in ("n0", "n1", "n2", "n0", "n1"):
        port = cluster.ports["n0" if IS_CONTROL else name]
        require_ok(port, [("KV.PUT", key, value, "CONTEXT", it) for key, it in zip(keys, read_contexts(port, keys))])
        time.sleep(6)


def erase_replicas(cluster, keys):
    """Return the keys that are lost."""
    names = json.loads(cluster.fetch_http("n0", "/v1/backup/layout"))["replicas"][0]
    cluster.stop_nodes(names, signal.SIGKILL)
    for name in names:
        shutil.rmtree(cluster.directory / name)
    cluster.start_nodes(names)
    port = cluster.ports["n0"]
    require_precondition(
        wait_until(lambda: not any(isinstance(it, str) for it in read_values(port, keys)), 120), "reads fail"
    )
    lost_keys = [key for key, values in zip(keys, read_values(port, keys)) if values == []]
    require_precondition(lost_keys, "no key was lost")
    return lost_keys


def check_standby(source, standby, keys):
    source.require_cli("n0", "backup", "--dir", source.directory / "later")
    standby.form_cluster(3)
    for name in ("backup", "later"):
        standby.require_cli("n0", "restore", "--dir", source.directory / name)
    lost_count = sum(set(it) != {b"before", b"lost"} for it in read_values(standby.ports["n0"], keys))
    return [f"{lost_count} of {len(keys)} keys of the standby lack a value"] if lost_count else []


def run_scenario():
    with Cluster(SETTINGS) as source, Cluster(SETTINGS, port_offset=20) as new_cluster:
        names = source.form_cluster(8 if HAS_DATA_LOSS else 3)
        keys = build_keys("order", 500)
        time.sleep(5)
        require_ok(source.ports["n0"], [("KV.PUT", key, "lost") for key in keys])
        backup_directory = source.directory / "backup"
        source.require_cli("n0", "backup", "--dir", backup_directory)
        if HAS_DATA_LOSS:
            target, keys = source, erase_replicas(source, keys)
        else:
            source.stop_nodes(names)
            target = new_cluster
            target.form_cluster(3)
        if IS_ACKNOWLEDGED:
            wait_until(lambda: "CATCHING_UP" not in str(target.get_failed_checks("n0")), 60)
            target.require_cli("n0", "repair", "acknowledge-loss")
        failures = []
        for value, expected in (("before", [b"before", b"lost"]), ("after", [b"after"])):
            rewrite_keys(target, keys, value)
            if IS_ACKNOWLEDGED and value == "before":
                failures += check_standby(source, new_cluster, keys)
            target.require_cli("n0", "restore", "--dir", backup_directory)
            mismatches = [it for it in read_values(target.ports["n0"], keys) if set(it) != set(expected)]
            if mismatches:
                failures.append(f"{len(mismatches)} of {len(keys)} keys have {mismatches[0]}, expected {expected}")
            if HAS_DATA_LOSS and value == "before":
                target.require_cli("n0", "repair", "acknowledge-loss")
        return failures


run_main(run_scenario)
