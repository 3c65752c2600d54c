#!/usr/bin/env python3
"""A write that cannot reach two healthy nodes must get its error within 2 s, also in a flood of pipelines.

Two of three disks stall, and 2,000 connections keep 512 writes of 1 KB outstanding each. Everything shares 8 cores.
--control uses 20 connections with 8 writes each.
"""
import os
import subprocess
import sys

from harness.liveness_cluster import LoadedCluster
from harness.resp import HOST
from harness.scenario import log_message, require_precondition, run_main


def run_scenario():
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:8])
    with LoadedCluster() as cluster:
        for name in cluster.form_cluster(3)[1:]:
            cluster.post_http(name, "/v1/faults/disk-stall")
        phase = "20x8:12" if "--control" in sys.argv else "2000x512:12"
        command = ["benchmarks/flood", f"{HOST}:{cluster.ports['n0']}", "--value-size", "1024", phase]
        result = subprocess.run(command, capture_output=True, text=True, timeout=300)
        require_precondition(result.returncode == 0, f"the flood failed: {result.stderr}")
        log_message(result.stdout)
        _, accepted_rate, _, slowest_s = result.stdout.splitlines()[-1].split()[:4]
        require_precondition(accepted_rate == "0", "writes were accepted, so the disks did not stall")
        return [f"the slowest error took {slowest_s} s; expected under 2 s"] if float(slowest_s) >= 2 else []


run_main(run_scenario)
