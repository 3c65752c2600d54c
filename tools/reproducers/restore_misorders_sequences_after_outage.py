#!/usr/bin/env python3
"""The standby has had an outage of all nodes, so its stamp clock is behind the primary's.

moved: sequence 2 reaches only the primary, and sequence 3 only the standby, where a context deletes it. Each cluster then restores
the other's backup, and must show no value.
restarted: the primary forgets sequence 100 and accepts sequence 1. The standby restores both backups, and must show the later value.

--control has no outage.
"""
import time

from lib.cluster import Cluster, delete_evidence
from lib.harness import IS_CONTROL, build_keys, run_main
from lib.operator_tools import read_contexts, read_values, require_ok

SETTINGS = ["tombstone.grace_ms=5000"]
MOVED_KEYS, RESTARTED_KEYS = build_keys("moved", 50), build_keys("restarted", 50)


def write_sequence(cluster, keys, sequence, ttl_s):
    commands = [("KV.PUT", key, sequence, "WRITER", "vehicle", "SEQ", sequence, "TTL", ttl_s) for key in keys]
    require_ok(cluster.ports["n0"], commands)


def check_values(name, cluster, keys, expected):
    mismatches = [values for values in read_values(cluster.ports["n0"], keys) if values != expected]
    return [f"{name}: {len(mismatches)} keys have {mismatches[0]}, expected {expected}"] if mismatches else []


def run_scenario():
    with Cluster(SETTINGS) as primary, Cluster(SETTINGS, 20) as standby:
        primary.form_cluster(3, 16)
        names = standby.form_cluster(3, 16)
        write_sequence(primary, MOVED_KEYS, 1, 3600)
        write_sequence(primary, RESTARTED_KEYS, 100, 30)
        primary.require_cli("n0", "backup", "--dir", primary.directory / "backup1")
        if not IS_CONTROL:
            standby.stop_nodes(names)
        time.sleep(55)
        if not IS_CONTROL:
            for name in names:
                delete_evidence(standby.directory / name)
            standby.start_nodes(names)
            standby.require_cli("n0", "status", "--wait")
        standby.require_cli("n0", "restore", "--dir", primary.directory / "backup1")
        write_sequence(primary, RESTARTED_KEYS, 1, 3600)
        write_sequence(primary, MOVED_KEYS, 2, 3600)
        write_sequence(standby, MOVED_KEYS, 3, 3600)
        port = standby.ports["n0"]
        contexts = read_contexts(port, MOVED_KEYS)
        require_ok(port, [("KV.DEL", key, "CONTEXT", context) for key, context in zip(MOVED_KEYS, contexts)])
        for cluster in (primary, standby):
            cluster.require_cli("n0", "backup", "--dir", cluster.directory / "backup2")
        standby.require_cli("n0", "restore", "--dir", primary.directory / "backup2")
        primary.require_cli("n0", "restore", "--dir", standby.directory / "backup2")
        return (
            check_values("moved, primary", primary, MOVED_KEYS, [])
            + check_values("moved, standby", standby, MOVED_KEYS, [])
            + check_values("restarted", standby, RESTARTED_KEYS, [b"1"])
        )


run_main(run_scenario)
