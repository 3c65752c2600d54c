#!/usr/bin/env python3
"""An interrupted restore of keys over 2 MiB must not let a later restore revive values that a client replaced.

The restore of backup 2 is killed between two parts. The operator restores backup 1, clients read and replace the values through three
nodes, and the restore of backup 2 is repeated. --control omits the restore of backup 1. --previous runs PREVIOUS_WEIR_LAUNCHER.
"""
import os
import subprocess
import sys
import time
from pathlib import Path

from lib.cluster import Cluster
from lib.harness import HOST, IS_CONTROL, LAUNCHER, build_keys, log_message, require_precondition, run_main, wait_until
from lib.operator_tools import read_contexts, read_values, require_ok

SETTINGS = ["tombstone.grace_ms=5000"]
KEYS = build_keys("document", 6)
LABELS = {f"large{index}" for index in range(12)}


def read_labels(cluster, key):
    values = read_values(cluster.ports["n0"], [key])[0]
    require_precondition(not isinstance(values, str), f"a read failed: {values[:200]}")
    return {value.strip().decode() for value in values}


def run_scenario():
    launcher = os.environ["PREVIOUS_WEIR_LAUNCHER"] if "--previous" in sys.argv else LAUNCHER
    with Cluster(SETTINGS, 0, launcher) as source, Cluster(SETTINGS, 20, launcher) as target:
        names = source.form_cluster(3, 16)
        first, second = source.directory / "backup1", source.directory / "backup2"
        require_ok(source.ports["n0"], [("KV.PUT", key, "small") for key in KEYS])
        source.require_cli("n0", "backup", "--dir", first)
        for key in KEYS:
            for label in sorted(LABELS):
                require_ok(source.ports["n0"], [("KV.PUT", key, label.ljust(800_000))])
        source.require_cli("n0", "backup", "--dir", second)
        source.stop_nodes(names)
        target.form_cluster(3, 16)
        process = subprocess.Popen([launcher, "restore", "--dir", second, "--host", f"{HOST}:{target.ports['n0']}"])
        counters = Path(f"/proc/{process.pid}/io")
        wait_until(lambda: process.poll() is not None or int(counters.read_text().split()[3]) > 22e6, 60, 0.002)
        process.kill()
        process.wait()
        time.sleep(5)
        if not IS_CONTROL:
            target.require_cli("n0", "restore", "--dir", first)
        replaced = {key: read_labels(target, key) for key in KEYS}
        log_message(f"siblings after the interruption: {[len(it) for it in replaced.values()]}")
        for name in ("n0", "n1", "n2", "n1", "n2"):
            port = target.ports[name]
            for key in KEYS:
                require_ok(port, [("KV.PUT", key, "merged", "CONTEXT", read_contexts(port, [key])[0])])
            time.sleep(6)
        target.require_cli("n0", "restore", "--dir", second)
        failures = []
        for key in KEYS:
            expected, actual = (LABELS | {"small", "merged"}) - replaced[key], read_labels(target, key)
            if actual != expected:
                failures.append(f"{key}: revived {sorted(actual - expected)}, lost {sorted(expected - actual)}")
        return failures


run_main(run_scenario)
