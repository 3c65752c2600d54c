#!/usr/bin/env python3
"""BK-23 through a third cluster.

The standby has had an outage of all nodes. Sequence 2 reaches only the primary, and sequence 3 only the standby, where a context
deletes it. A third cluster restores the standby's backup, and the primary restores the third's. --control has no outage.
"""
import time

from lib.cluster import Cluster, delete_evidence
from lib.harness import IS_CONTROL, build_keys, run_main
from lib.operator_tools import read_contexts, read_values, require_ok

SETTINGS = ["tombstone.grace_ms=5000"]
KEYS = build_keys("vehicle", 50)


def run_scenario():
    with Cluster(SETTINGS) as primary, Cluster(SETTINGS, 12) as standby, Cluster(SETTINGS, 24) as third:
        names = standby.form_cluster(3, 16)
        if not IS_CONTROL:
            standby.stop_nodes(names)
        deadline = time.monotonic() + 50
        primary.form_cluster(3, 16)
        third.form_cluster(3, 16)
        time.sleep(max(0, deadline - time.monotonic()))
        if not IS_CONTROL:
            for name in names:
                delete_evidence(standby.directory / name)
            standby.start_nodes(names)
            standby.require_cli("n0", "status", "--wait")
        for cluster, sequence in ((primary, 2), (standby, 3)):
            port = cluster.ports["n0"]
            require_ok(port, [("KV.PUT", key, sequence, "WRITER", key, "SEQ", sequence, "TTL", 3600) for key in KEYS])
        require_ok(port, [("KV.DEL", key, "CONTEXT", it) for key, it in zip(KEYS, read_contexts(port, KEYS))])
        for source, target in ((standby, third), (third, primary)):
            source.require_cli("n0", "backup", "--dir", source.directory / "backup")
            target.require_cli("n0", "restore", "--dir", source.directory / "backup")
        mismatches = [values for values in read_values(primary.ports["n0"], KEYS) if values]
        return [f"{len(mismatches)} of {len(KEYS)} keys have {mismatches[0]}, expected no value"] if mismatches else []


run_main(run_scenario)
