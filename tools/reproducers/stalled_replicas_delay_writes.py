#!/usr/bin/env python3
"""Logs write latency by replica set on 5 nodes with two stalled disks, before and after a third node is killed. --control stalls one."""
import collections
import statistics
import sys
import time
from lib.harness import build_keys, build_put, log_message, run_main
from lib.history_cluster import FaultCluster
from lib.namespaces import enter_private_namespaces


def measure_writes(connection, replicas, label, duration_s):
    latencies_ms, batch_latencies_ms = collections.defaultdict(list), []
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        start = time.monotonic()
        connection.execute_pipeline([build_put(key, time.monotonic_ns()) for key in replicas])
        batch_latencies_ms.append((time.monotonic() - start) * 1000)
        time.sleep(0.01)
    for key, indexes in replicas.items():
        start = time.monotonic()
        connection.execute_command(*build_put(key, time.monotonic_ns()))
        latencies_ms["".join(map(str, sorted(indexes)))].append((time.monotonic() - start) * 1000)
    median_ms = statistics.median(batch_latencies_ms)
    log_message(
        f"{label}: batch p50 {median_ms:.0f} ms; { {group: round(statistics.median(it)) for group, it in sorted(latencies_ms.items())} }"
    )
    return [f"{label}: p50 {median_ms:.0f} ms"] * (median_ms > 100)


def run_scenario():
    enter_private_namespaces()
    with FaultCluster(5, settings={"fault_injection.enabled": "true"}) as cluster:
        cluster.form_ring()
        connection, replicas = cluster.open_connection(0), cluster.locate_replicas(0, build_keys("vehicle", 50))
        measure_writes(connection, replicas, "baseline", 6)
        for index in [3] if "--control" in sys.argv else [2, 3]:
            cluster.call_api(index, "/v1/faults/disk-stall", "POST")
        failures = measure_writes(connection, replicas, "stalled", 6)
        cluster.kill_node(4)
        for _ in range(2):
            failures += measure_writes(connection, replicas, "stalled, n4 killed", 8)
        return failures


run_main(run_scenario)
