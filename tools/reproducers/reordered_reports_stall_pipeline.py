#!/usr/bin/env python3
"""With one stalled disk, two racing reports of one vehicle must not delay a gateway's other plain writes.

Two gateways each pipeline batches of 100 plain writes to a healthy node. In each batch, one vehicle's consecutive
sequences go through both gateways. --control gives each gateway its own vehicles.
"""
import collections
import time

from lib.harness import IS_CONTROL, build_put, log_message, run_main
from lib.history_cluster import FaultCluster
from lib.namespaces import enter_private_namespaces


def measure_writes(connections, label, duration_s):
    codes, latencies_s, error = collections.Counter(), [], None
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        sequence, start = time.monotonic_ns(), time.monotonic()
        for index, connection in enumerate(connections):
            shared_key = f"shared{len(latencies_s) // 200 % 50}" + (f"-{index}" if IS_CONTROL else "")
            connection.send_commands([build_put(shared_key, sequence + index, value_bytes=100)])
        for index, connection in enumerate(connections):
            connection.send_commands([build_put(f"vehicle{index}-{key_index}", sequence) for key_index in range(99)])
        for connection in connections:
            for _ in range(100):
                reply = connection.read_reply()
                codes[reply.split()[0]] += 1
                error = reply if reply.startswith("UNAVAILABLE") else error
                latencies_s.append(time.monotonic() - start)
        time.sleep(max(0, start + 0.05 - time.monotonic()))
    latencies_s.sort()
    rate = (codes["OK"] + codes["HINTED"]) / (time.monotonic() - deadline + duration_s)
    log_message(
        f"{label}: {rate:.0f} writes/s, p99 {latencies_s[len(latencies_s) * 99 // 100] * 1000:.0f} ms, {dict(codes)} {error}"
    )
    return rate


def run_scenario():
    enter_private_namespaces()
    with FaultCluster(4, settings={"fault_injection.enabled": "true"}) as cluster:
        cluster.form_ring()
        connections = [cluster.open_connection(index) for index in (0, 1)]
        measure_writes(connections, "warm-up", 8)
        baseline = measure_writes(connections, "baseline", 6)
        log_message(cluster.call_api(3, "/v1/faults/disk-stall", "POST"))
        measure_writes(connections, "detection", 5)
        rates = [measure_writes(connections, "stalled", 10) for _ in range(2)]
        return [f"{min(rates) / baseline:.0%} of the baseline throughput"] if min(rates) < 0.8 * baseline else []


if __name__ == "__main__":
    run_main(run_scenario)
