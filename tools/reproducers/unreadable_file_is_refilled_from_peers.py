#!/usr/bin/python3
"""A node gives up a file that stays unreadable once its peers hold the data, and fetches its keys again.

Every read of one of n0's files of runs gets EIO for good, while n2 is down. n0 must keep the file until n2 is back, and
then remove it and hold every key. storage.read_error_timeout_ms is 3,000, and storage.checkpoint_interval_ms is 2,000.
"""
import errno
import time

from harness.cluster import Cluster
from harness.history_files import TTL_S, list_run_files
from harness.scenario import log_message, read_keys, require_precondition, run_main, wait_until, write_keys
from harness.storage_faults import READ, FaultyDisk

KEYS = [f"vehicle:{{{index % 100}}}:report:{index:06}" for index in range(5000)]
SETTINGS = ["storage.checkpoint_interval_ms=2000", "storage.read_error_timeout_ms=3000"]


def run_scenario():
    with Cluster(SETTINGS) as cluster:
        disk = FaultyDisk(cluster, "n0")
        cluster.form_cluster(3, 16)
        port = cluster.ports["n0"]
        require_precondition(
            wait_until(lambda: write_keys(port, KEYS, ttl_s=TTL_S) == {"OK": len(KEYS)}, 30), "a write failed"
        )
        time.sleep(12)
        cluster.stop_node("n0")  # The restart empties the caches.
        cluster.start_nodes(["n0"])
        cluster.require_cli("n1", "status", "--wait")
        paths = list_run_files(cluster, "n0")
        require_precondition(paths, "n0 has no runs")
        cluster.stop_node("n2")

        disk.set_fault(READ, errno.EIO, 1.0, paths[0].name)
        log_message(f"local reads: {read_keys(port, KEYS, 'KV.LOCAL')}")
        require_precondition(disk.get_hit_count() > 0, "no read failed")
        time.sleep(12)
        if "dropped" in cluster.read_log("n0"):
            return ["n0 dropped keys while n2 was down"]

        cluster.start_nodes(["n2"])
        if not wait_until(lambda: not paths[0].exists(), 90):
            return [f"n0 still has {paths[0].name}: {cluster.get_failed_checks()}"]
        if not wait_until(lambda: read_keys(port, KEYS, "KV.LOCAL") == {"present": len(KEYS)}, 60):
            return [f"n0 lacks keys: {read_keys(port, KEYS, 'KV.LOCAL')}"]
        return ["DATA_LOSS was raised"] if "DATA_LOSS" in cluster.get_failed_checks() else []


run_main(run_scenario)
