#!/usr/bin/env python3
"""On a healthy, idle cluster, a quorum read of a key with 9 siblings of 1 MiB must succeed (A1, A9; the limit is 80 MiB).

A replica sends large read replies on the RANGE peer connection, which it dials on demand and closes after 120 s without
traffic. Link.sendFrame drops a frame over 8 MiB while that dial runs, and the coordinator never asks again.

--control writes 7 siblings. --idle also repeats the reads after 135 s. The nodes have the default settings.
"""
import sys
import time

from lib.cluster import Cluster
from lib.harness import execute_commands, log_message, require_precondition, run_main, wait_until

KEY = "large"
SIBLING_COUNT = 7 if "--control" in sys.argv else 9
IDLE_S = 135


def read_through_each_node(cluster, phase):
    failures = []
    for name, port in cluster.ports.items():
        reply = execute_commands(port, [("KV.GET", KEY)])[0]
        result = reply if isinstance(reply, str) else f"{len(reply[1])} siblings"
        log_message(f"{phase} through {name}: {result}")
        if result != f"{SIBLING_COUNT} siblings":
            failures.append(f"{phase} through {name}: {result}")
    return failures


def run_scenario():
    with Cluster() as cluster:
        cluster.use_default_configuration()
        cluster.form_cluster(5)
        puts = [("KV.PUT", KEY, bytes(1 << 20), "WRITER", f"w{index}", "SEQ", 1) for index in range(SIBLING_COUNT)]
        require_precondition(set(execute_commands(cluster.ports["n0"], puts, 1)) <= {"OK", "HINTED"}, "a write failed")
        time.sleep(10)
        require_precondition(wait_until(cluster.is_healthy, 60), "the cluster is not healthy")
        failures = read_through_each_node(cluster, "first read") + read_through_each_node(cluster, "second read")
        if "--idle" in sys.argv:
            time.sleep(IDLE_S)
            failures += read_through_each_node(cluster, f"read after {IDLE_S} s")
    return failures


if __name__ == "__main__":
    run_main(run_scenario)
