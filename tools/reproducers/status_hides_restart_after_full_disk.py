#!/usr/bin/env python3
"""After a passing burst has filled a node, that node must return, or the status must name the step that returns it.

n2, one of four nodes, has a volume of 128 MiB. Values with a TTL of 45 s fill it, and expire.
node.absence_timeout_ms is 12,000, and tombstone.grace_ms is 10,000.

--control  writes a burst that fits.
"""
import time

from harness.cluster import SMALL_CACHE_SETTINGS
from harness.history_files import SmallVolumeCluster, mount_volumes
from harness.scenario import IS_CONTROL, build_keys, log_message, run_main, wait_until, write_keys
from harness.volumes import enter_mount_namespace


def run_scenario():
    enter_mount_namespace()
    with SmallVolumeCluster() as cluster, mount_volumes(cluster, 128, ["n2"]):
        cluster.settings = [*SMALL_CACHE_SETTINGS, "node.absence_timeout_ms=12000", "tombstone.grace_ms=10000"]
        cluster.footprint = "small"
        cluster.form_cluster(4, 16, 120)
        keys = build_keys("burst", 3000 if IS_CONTROL else 12000)
        log_message(write_keys(cluster.ports["n0"], keys, ttl_s=45, value_bytes=16000))
        time.sleep(55)
        has_returned = wait_until(lambda: cluster.get_node_states("n0")["n2"] == "healthy", 60, 5)
        status = cluster.run_cli("n0", "status")[1]
        log_message(status)
        log_message(f"readiness of n2: {cluster.send_http('n2', 'GET', '/readyz/caught-up')}")
        if has_returned or "restart" in status:
            return []
        return ["70 s after the expiry, n2 has not returned, and the status advises no restart"]


run_main(run_scenario)
