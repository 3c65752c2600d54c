#!/usr/bin/env python3
"""A backup that remembers sequence 3 must replace sequence 2 of the same writer. Default settings, no fault.

A vehicle reports with a TTL of a day. Sequence 1 is backed up, and sequence 2 reaches only the primary. After the failover,
sequence 3 goes to the standby, where a dispatcher deletes it with a context. The primary restores the standby's backup.

--control uses no TTL. --previous runs PREVIOUS_WEIR_LAUNCHER.
"""
import os
import collections
import sys
import time

from lib.cluster import Cluster
from lib.harness import IS_CONTROL, LAUNCHER, build_keys, execute_commands, run_main
from lib.operator_tools import read_contexts, read_values, require_ok

KEYS = build_keys("vehicle", 100)


def build_reports(sequence):
    ttl = () if IS_CONTROL else ("TTL", 86400)
    return [("KV.PUT", key, f"report{sequence}", "WRITER", key, "SEQ", sequence, *ttl) for key in KEYS]


def read_with_retries(port, key):
    for _ in range(10):
        values = read_values(port, [key])[0]
        if not isinstance(values, str):
            return values
        time.sleep(0.5)
    return values


def run_scenario():
    launcher = os.environ["PREVIOUS_WEIR_LAUNCHER"] if "--previous" in sys.argv else LAUNCHER
    with Cluster((), 0, launcher) as primary, Cluster((), 20, launcher) as standby:
        primary.form_cluster(3, 16)
        standby.form_cluster(3, 16)
        primary_port, standby_port = primary.ports["n0"], standby.ports["n0"]
        require_ok(primary_port, build_reports(1))
        primary.require_cli("n0", "backup", "--dir", primary.directory / "backup")
        require_ok(primary_port, build_reports(2))
        standby.require_cli("n0", "restore", "--dir", primary.directory / "backup")
        require_ok(standby_port, build_reports(3))
        contexts = read_contexts(standby_port, KEYS)
        require_ok(standby_port, [("KV.DEL", key, "CONTEXT", context) for key, context in zip(KEYS, contexts)])
        standby.require_cli("n0", "backup", "--dir", standby.directory / "backup")
        primary.require_cli("n0", "restore", "--dir", standby.directory / "backup")
        failures = []
        for step in ("the failback", "a retry of the deleted sequence 3"):
            counts = dict(collections.Counter(str(read_with_retries(primary_port, key)) for key in KEYS))
            if counts != {"[]": len(KEYS)}:
                failures.append(f"after {step}: expected no values, read {counts}")
            execute_commands(primary_port, build_reports(3))
        return failures


run_main(run_scenario)
