#!/usr/bin/env python3
"""After the upgrade from 0.1.0, an expired key keeps its recent delete, and otherwise leaves nothing.

Each key gets PUT SEQ 1 and PUT SEQ 2 TTL before the upgrade. For DELETED_KEYS, the first value has no TTL, and a backup
and a DEL CONTEXT follow it.
"""
import json
import time

from harness.operator_tools import ReleaseCluster, get_old_launcher, read_contexts, require_ok
from harness.scenario import build_keys, build_put, read_keys, run_main

DELETED_KEYS, EXPIRING_KEYS = build_keys("deleted", 300), build_keys("expiring", 200)
KEYS = DELETED_KEYS + EXPIRING_KEYS


def run_scenario():
    with ReleaseCluster(["tombstone.grace_ms=5000"], launcher=get_old_launcher()) as cluster:
        names = cluster.form_cluster(3, 8)
        port = cluster.ports["n0"]
        require_ok(port, [build_put(key, 1) for key in DELETED_KEYS])
        cluster.require_cli("n0", "backup", "--dir", cluster.directory / "before-delete")
        require_ok(
            port, [("KV.DEL", key, "CONTEXT", it) for key, it in zip(DELETED_KEYS, read_contexts(port, DELETED_KEYS))]
        )
        require_ok(port, [build_put(key, 1, 15) for key in EXPIRING_KEYS])
        require_ok(port, [build_put(key, 2, 15) for key in KEYS])
        cluster.upgrade_nodes(names)
        time.sleep(55)
        output = cluster.require_cli("n0", "backup", "--json", "--dir", cluster.directory / "backup")
        key_count = json.loads(output[output.index("{") :])["key_count"]
        cluster.require_cli("n0", "restore", "--dir", cluster.directory / "before-delete")
        counts = read_keys(port, KEYS)
        is_correct = key_count == len(DELETED_KEYS) and counts == {"absent": len(KEYS)}
        return [] if is_correct else [f"key_count={key_count}, expected {len(DELETED_KEYS)}; reads: {counts}"]


run_main(run_scenario)
