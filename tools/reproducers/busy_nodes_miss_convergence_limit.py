#!/usr/bin/env python3
"""A formerly slow node must converge within 60 s, also if client writes take most of its CPU time.

Six nodes with one core each store mixed keys of 256 B. Full repair starts, and the disk of n2 is
slow for 30 s. `weir bench` then confirms every copy of every acknowledged write, under the same load.
Needs 8 idle cores, 10 GiB of memory and 10 GiB under TMPDIR.
"""
import argparse
import time

from harness.liveness_cluster import LoadedCluster, sleep_until
from harness.scenario import require_precondition, run_main

WARM_UP_S = 15
BASELINE_S = 10
FAULT_S = 30

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("--rate", type=int, default=58_000)
options = parser.parse_args()


def run_scenario():
    with LoadedCluster() as cluster:
        cluster.form_pinned_cluster(node_count=6, cores_per_node=1)
        start_s = time.time() + 12
        generator = cluster.start_generator(
            f"--rate={options.rate}",
            f"--vehicles={10 * options.rate}",
            "--value-size=256",
            "--convergence-share=0.0625",
            "--skip-read-back",
            f"--start-at={int(start_s * 1000)}",
            f"--phase=warmup:{WARM_UP_S}:{options.rate // 3},healthy:{BASELINE_S},fault:{FAULT_S},healed:60",
        )
        sleep_until(start_s + WARM_UP_S + BASELINE_S)
        cluster.post_http("n2", "/v1/faults/disk-delay?delay_ms=50")
        status, output = cluster.run_cli("n0", "repair", "start", "--full")
        require_precondition(status == 0, f"the repair did not start: {output}")
        sleep_until(start_s + WARM_UP_S + BASELINE_S + FAULT_S)
        cluster.post_http("n2", "/v1/faults/disk-delay?delay_ms=0")
        return cluster.wait_for_convergence_failures(generator, "n2")


run_main(run_scenario)
