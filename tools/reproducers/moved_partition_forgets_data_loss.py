#!/usr/bin/env python3
"""Three of eight nodes lose their disks, and are then removed without force. Nobody acknowledges the loss, so the restore must
bring back the lost values after three nodes have rewritten their keys. --control removes no node.
"""
import json
import shutil
import signal
import time

from lib.cluster import Cluster
from lib.harness import IS_CONTROL, build_keys, log_message, require_precondition, run_main, wait_until
from lib.operator_tools import read_contexts, read_values, require_ok

SETTINGS = ["tombstone.grace_ms=5000"]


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


def run_scenario():
    with Cluster(SETTINGS) as cluster:
        names = cluster.form_cluster(8, 16)
        keys = build_keys("order", 200)
        time.sleep(5)
        require_ok(cluster.ports["n0"], [("KV.PUT", key, "lost") for key in keys])
        cluster.require_cli("n0", "backup", "--dir", cluster.directory / "backup")
        erased = json.loads(cluster.fetch_http("n0", "/v1/backup/layout"))["replicas"][0]
        others = [name for name in names if name not in erased]
        keys = erase_replicas(cluster, keys)
        log_message(f"after the loss: {cluster.get_failed_checks(others[0])}")
        for name in [] if IS_CONTROL else erased:
            log_message(cluster.require_cli(others[0], "node", "remove", name))
        time.sleep(5)
        wait_until(lambda: cluster.get_metric(others[0], "weir_ring_transfers") == 0, 40)
        for name in (others[:3] * 2)[:5]:
            port = cluster.ports[name]
            require_ok(
                port, [("KV.PUT", key, "new", "CONTEXT", it) for key, it in zip(keys, read_contexts(port, keys))]
            )
            time.sleep(6)
        log_message(f"before the restore: {cluster.get_failed_checks(others[0])}")
        cluster.require_cli(others[0], "restore", "--dir", cluster.directory / "backup")
        lost_count = sum(b"lost" not in values for values in read_values(port, keys))
        return [f"{lost_count} of {len(keys)} keys lack the backup's value"] if lost_count else []


run_main(run_scenario)
