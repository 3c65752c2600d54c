#!/usr/bin/env python3
"""A floor from after an acknowledged data loss must not cover a lost value, which no read has seen.

The primary takes backup "before", loses three of four disks, acknowledges the loss, rewrites the keys with contexts through three
nodes, and takes backup "after".
newest-first: a new cluster restores "after" and then "before".
recovered: a standby has restored "before". The primary recovers the values from the standby's backup, and then restores its own "after".
survivor: keys that lost only two copies were read and replaced, so no restore may revive their value.
--control rewrites through one node, which makes no floor. --previous runs PREVIOUS_WEIR_LAUNCHER.
"""
import os
import shutil
import signal
import sys
import time

from lib.cluster import Cluster
from lib.harness import IS_CONTROL, LAUNCHER, build_keys, log_message, require_precondition, run_main, wait_until
from lib.operator_tools import read_contexts, read_values, require_ok

SETTINGS = ["tombstone.grace_ms=5000"]
NAMES = ["n0", "n1", "n2"]


def run_scenario():
    launcher = os.environ["PREVIOUS_WEIR_LAUNCHER"] if "--previous" in sys.argv else LAUNCHER
    failures = []

    def check_keys(case, cluster, keys, expected):
        mismatches = [it for it in read_values(cluster.ports["n0"], keys) if set(it) != set(expected)]
        message = f"{case}: {len(mismatches)} of {len(keys)} keys have {mismatches[:1]}, expected {expected}"
        log_message(message)
        if mismatches:
            failures.append(message)

    with Cluster(SETTINGS, 0, launcher) as primary:
        primary.form_cluster(4, 16)
        before, after, copy = (primary.directory / name for name in ("before", "after", "copy"))
        keys, port = build_keys("order", 400), primary.ports["n3"]
        time.sleep(5)
        require_ok(port, [("KV.PUT", key, "old") for key in keys])
        primary.require_cli("n0", "backup", "--dir", before)
        with Cluster(SETTINGS, 20, launcher) as standby:
            standby.form_cluster(3, 16)
            standby.require_cli("n0", "restore", "--dir", before)
            standby.require_cli("n0", "backup", "--dir", copy)
        time.sleep(5)
        primary.stop_nodes(NAMES, signal.SIGKILL)
        for name in NAMES:
            shutil.rmtree(primary.directory / name)
        primary.start_nodes(NAMES)
        require_precondition(
            wait_until(
                lambda: primary.get_failed_checks("n3") == ["DATA_LOSS"]
                and not any(isinstance(it, str) for it in read_values(port, keys)),
                120,
            ),
            "no DATA_LOSS, or reads fail",
        )
        lost_keys = [key for key, values in zip(keys, read_values(port, keys)) if not values]
        require_precondition(lost_keys, "no key was lost")
        primary.require_cli("n0", "repair", "acknowledge-loss")
        for name in (NAMES * 2)[:5]:
            port = primary.ports["n0" if IS_CONTROL else name]
            require_ok(
                port, [("KV.PUT", key, "new", "CONTEXT", it) for key, it in zip(keys, read_contexts(port, keys))]
            )
            time.sleep(6)
        primary.require_cli("n0", "backup", "--dir", after)
        primary.require_cli("n0", "restore", "--dir", copy)
        check_keys("recovery from the standby", primary, lost_keys, [b"new", b"old"])
        primary.require_cli("n0", "restore", "--dir", after)
        check_keys("recovered", primary, lost_keys, [b"new", b"old"])
        primary.require_cli("n0", "restore", "--dir", before)
        check_keys("recovered, then restored 'before'", primary, lost_keys, [b"new", b"old"])
        check_keys("survivor", primary, [key for key in keys if key not in lost_keys], [b"new"])
        primary.stop_nodes(NAMES + ["n3"], signal.SIGKILL)
        with Cluster(SETTINGS, 20, launcher) as target:
            target.form_cluster(3, 16)
            for directory in (after, before):
                target.require_cli("n0", "restore", "--dir", directory)
            check_keys("newest-first", target, lost_keys, [b"new", b"old"])
    return failures


run_main(run_scenario)
