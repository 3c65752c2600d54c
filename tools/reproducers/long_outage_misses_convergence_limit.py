#!/usr/bin/env python3
"""A node must converge within 60 s after it has missed 5 minutes of the fleet's writes.

Three nodes have two cores each. One is killed, and misses 3 million new keys of 1 KB, which are
written at five times the fleet's rate of 10,000 per node. It returns under the fleet's rate.
Needs 8 idle cores, 8 GiB of memory and 13 GiB under TMPDIR.
"""
import signal
import time

from harness.liveness_cluster import LoadedCluster, sleep_until
from harness.scenario import run_main

WARM_UP_S = 10
OUTAGE_S = 60


def run_scenario():
    with LoadedCluster() as cluster:
        cluster.form_pinned_cluster(node_count=3, cores_per_node=2)
        start_s = time.time() + 12
        generator = cluster.start_generator(
            "--rate=10000",
            "--workload=history",
            "--convergence-share=0.0625",
            "--skip-read-back",
            f"--start-at={int(start_s * 1000)}",
            f"--phase=warmup:{WARM_UP_S},outage:{OUTAGE_S}:50000,healed:60",
        )
        sleep_until(start_s + WARM_UP_S)
        cluster.stop_node("n2", signal.SIGKILL)
        sleep_until(start_s + WARM_UP_S + OUTAGE_S)
        cluster.start_nodes(["n2"])
        return cluster.wait_for_convergence_failures(generator, "n2")


run_main(run_scenario)
