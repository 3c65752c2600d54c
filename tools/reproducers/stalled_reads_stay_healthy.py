#!/usr/bin/env python3
"""Status is HEALTHY while every disk read of a node blocks, so the next step of a rolling restart fails reads.

--checkpoint blocks the index's writes instead, and checks only the status. --control leaves the fault out.
"""
import sys
import time

from harness.cluster import Cluster
from harness.scenario import build_keys, log_message, read_keys, require_precondition, run_main, write_keys
from harness.storage_faults import BLOCK, READ, SYNC, WRITE, FaultyDisk

FAULT_DURATION_S = 100 if "--checkpoint" in sys.argv else 45


def run_scenario():
    with Cluster() as cluster:
        disk = FaultyDisk(cluster, "n2")
        cluster.form_cluster(3)
        port = cluster.ports["n0"]
        keys = build_keys("vehicle", 30_000)  # 30 MB, so the first keys leave the value cache of 8 MiB.
        require_precondition(write_keys(port, keys) == {"OK": len(keys)}, "not every write got OK")
        require_precondition(cluster.run_cli("n0", "status", "--wait")[0] == 0, "not healthy before the fault")
        if "--checkpoint" in sys.argv:
            disk.set_fault(WRITE | SYNC, BLOCK, path_part="index")
        elif "--control" not in sys.argv:
            disk.set_fault(READ, BLOCK)
        deadline = time.monotonic() + FAULT_DURATION_S
        while time.monotonic() < deadline:
            counts = read_keys(port, keys[:200])
            write_keys(port, build_keys(f"report-{time.time()}", 10))
            time.sleep(1)
        log_message(f"reads with all nodes: {counts}; blocked calls on n2: {disk.get_hit_count()}")
        exit_status, output = cluster.run_cli("n0", "status", "--wait", "--timeout", 15)
        log_message(output)
        if exit_status != 0:
            return []
        failures = [f"HEALTHY after {FAULT_DURATION_S} s of blocked disk calls on n2"] if disk.get_hit_count() else []
        cluster.stop_node("n1")
        time.sleep(3)
        counts = read_keys(port, keys[200:1200])
        log_message(f"reads with n1 stopped: {counts}")
        log_message(cluster.run_cli("n0", "status")[1])
        return failures + ([] if counts == {"present": 1000} else [f"with one node stopped, reads returned {counts}"])


run_main(run_scenario)
