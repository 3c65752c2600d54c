#!/usr/bin/env python3
"""A restore must not revive a replaced value of a key that a backup stores in parts (over 2 MiB of values).

forward: backup 1 has a small value. Contexts through three nodes replace it, the key gets five large siblings, and backup 2 is
taken. The standby restores both, oldest first.
failback: backup 1 has five large siblings, and the standby restores it. The primary replaces them with contexts through three
nodes, and restores the standby's backup.

--control uses values of 100 kB, which need no parts. --previous runs PREVIOUS_WEIR_LAUNCHER.
"""
import os
import sys
import time

from lib.cluster import Cluster
from lib.harness import IS_CONTROL, LAUNCHER, build_keys, require_precondition, run_main
from lib.operator_tools import read_contexts, read_values, require_ok

SETTINGS = ["tombstone.grace_ms=5000"]
VALUE_BYTES = 100_000 if IS_CONTROL else 800_000
FORWARD_KEYS, FAILBACK_KEYS = build_keys("forward", 4), build_keys("failback", 4)


def add_siblings(cluster, keys):
    for key in keys:
        for index in range(5):
            require_ok(cluster.ports["n0"], [("KV.PUT", key, f"large{index}".ljust(VALUE_BYTES))])


def read_labels(cluster, keys):
    return [sorted({value.strip().decode() for value in read_values(cluster.ports["n0"], [key])[0]}) for key in keys]


def run_scenario():
    launcher = os.environ["PREVIOUS_WEIR_LAUNCHER"] if "--previous" in sys.argv else LAUNCHER
    with Cluster(SETTINGS, 0, launcher) as primary, Cluster(SETTINGS, 20, launcher) as standby:
        primary.form_cluster(3, 16)
        standby.form_cluster(3, 16)
        require_ok(primary.ports["n0"], [("KV.PUT", key, "replaced") for key in FORWARD_KEYS])
        add_siblings(primary, FAILBACK_KEYS)
        primary.require_cli("n0", "backup", "--dir", primary.directory / "backup1")
        standby.require_cli("n0", "restore", "--dir", primary.directory / "backup1")
        for name in ("n1", "n2", "n1", "n2"):
            time.sleep(8)
            for key in FORWARD_KEYS + FAILBACK_KEYS:
                port = primary.ports[name]
                require_ok(port, [("KV.PUT", key, "merged", "CONTEXT", read_contexts(port, [key])[0])])
        add_siblings(primary, FORWARD_KEYS)
        expected = {"forward": read_labels(primary, FORWARD_KEYS), "failback": read_labels(primary, FAILBACK_KEYS)}
        require_precondition(expected["failback"] == [["merged"]] * 4, f"before the restores: {expected}")
        primary.require_cli("n0", "backup", "--dir", primary.directory / "backup2")
        standby.require_cli("n0", "backup", "--dir", standby.directory / "backup")
        standby.require_cli("n0", "restore", "--dir", primary.directory / "backup2")
        primary.require_cli("n0", "restore", "--dir", standby.directory / "backup")
        actual = {"forward": read_labels(standby, FORWARD_KEYS), "failback": read_labels(primary, FAILBACK_KEYS)}
        return [
            f"{case}: expected {expected[case][0]}, read {actual[case]}"
            for case in actual
            if actual[case] != expected[case]
        ]


run_main(run_scenario)
