#!/usr/bin/env python3
"""Keys whose values all had a TTL must leave nothing after the upgrade from 0.1.0.

Each key gets PUT SEQ 1 TTL, DEL CONTEXT and PUT SEQ 2 TTL before the upgrade. --control omits the delete.
"""
import json, sys, time

sys.path.insert(0, sys.path[0] + "/lib")
from harness import build_keys, build_put, log_message, run_main
from operator_tools import IS_CONTROL, ReleaseCluster, get_old_launcher, read_contexts, require_ok

KEYS = build_keys("key", 300)


def run_scenario():
    with ReleaseCluster(["tombstone.grace_ms=5000"], launcher=get_old_launcher()) as cluster:
        names = cluster.form_cluster(3, 8)
        port = cluster.ports["n0"]
        require_ok(port, [build_put(key, 1, 15) for key in KEYS])
        if not IS_CONTROL:
            require_ok(port, [("KV.DEL", key, "CONTEXT", it) for key, it in zip(KEYS, read_contexts(port, KEYS))])
        require_ok(port, [build_put(key, 2, 15) for key in KEYS])
        cluster.upgrade_nodes(names)
        time.sleep(55)
        output = cluster.require_cli("n0", "backup", "--json", "--dir", cluster.directory / "backup")
        key_count = json.loads(output[output.index("{") :])["key_count"]
        log_message(cluster.run_cli("n0", "status")[1])
        return [f"key_count={key_count}, expected 0"] if key_count else []


run_main(run_scenario)
