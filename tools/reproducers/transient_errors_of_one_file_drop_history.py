#!/usr/bin/python3
"""Reads of one file fail for 10 s, and the node drops intact history, also its last copies.

n0 and n1 acknowledge history while n2 is down. The disk of n1 is then destroyed. While n1 and n2 catch up, every read
of one of n0's files of runs gets EIO for 10 s, and its other files stay readable. No byte on n0 is damaged, so every
value must be readable afterwards. storage.checkpoint_interval_ms is 2,000 to shorten the wait for the flush.

--control: the reads of all of n0's segments fail during that time.
"""
import errno
import shutil
import time

from harness.cluster import Cluster
from harness.history_files import TTL_S, list_run_files
from harness.scenario import IS_CONTROL, log_message, read_keys, require_precondition, run_main, wait_until, write_keys
from harness.storage_faults import READ, FaultyDisk

KEYS = [f"vehicle:{{{index % 100}}}:report:{index:06}" for index in range(5000)]
FAULT_DURATION_S = 10


def run_scenario():
    with Cluster(["storage.checkpoint_interval_ms=2000"]) as cluster:
        disk = FaultyDisk(cluster, "n0")
        cluster.form_cluster(3, 16)
        port = cluster.ports["n0"]
        cluster.stop_node("n2")
        require_precondition(
            wait_until(lambda: write_keys(port, KEYS, ttl_s=TTL_S) == {"OK": len(KEYS)}, 30), "a write failed"
        )
        time.sleep(12)
        paths = list_run_files(cluster, "n0")
        require_precondition(paths, "n0 has no runs")
        cluster.stop_node("n1")
        shutil.rmtree(cluster.get_data_directory("n1"))

        disk.set_fault(READ, errno.EIO, 1.0, "segments" if IS_CONTROL else paths[0].name)
        cluster.start_nodes(["n1", "n2"])
        time.sleep(FAULT_DURATION_S)
        disk.clear_fault()
        require_precondition(disk.get_hit_count() > 0, "no read failed")

        wait_until(lambda: cluster.get_failed_checks() in ([], ["DATA_LOSS"]), 90)
        results = read_keys(port, KEYS)
        log_message(f"failed checks: {cluster.get_failed_checks()}, quorum reads: {results}")
        return [] if results == {"present": len(KEYS)} else [f"{len(KEYS)} OK writes read as {results}"]


run_main(run_scenario)
