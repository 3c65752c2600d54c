#!/usr/bin/env python3
"""The write p99 must stay under 50 ms with full repair and a slow disk, also on nodes that have just started.

Four nodes and a generator of 10,000 writes/s share 10 cores. --control runs the same load for 60 s first.
"""
import json
import os
import sys

from harness.liveness_cluster import LoadedCluster
from harness.scenario import log_message, require_precondition, run_main


def run_scenario():
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:10])
    with LoadedCluster() as cluster:
        cluster.form_cluster(4)
        cluster.post_http("n2", "/v1/faults/disk-delay?delay_ms=50")
        status, output = cluster.run_cli("n0", "repair", "start", "--full")
        require_precondition(status == 0, f"the repair did not start: {output}")
        phases = "warmup:60,fault:10" if "--control" in sys.argv else "fault:10"
        output_directory = cluster.directory / "results"
        cluster.start_generator("--rate", 10000, "--phase", phases, "--output-directory", output_directory).wait(400)
        writes = json.loads((output_directory / "summary.json").read_text())["phases"][-1]["writes"]
        log_message(f"writes: {writes}")
        return [f"p99_ms={writes['accepted_p99_ms']}; expected under 50"] if writes["accepted_p99_ms"] >= 50 else []


run_main(run_scenario)
