#!/usr/bin/env python3
"""With one replica down, a write with a TTL must take about as long as one without, which needs one sync.

Three nodes have syncs of 20 ms, and one is killed. Writes of 1 KB then arrive at one node at a fixed rate, which the
first argument sets in writes/s.
"""
import collections
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from lib.harness import build_put, log_message, run_main
from lib.history_cluster import FaultCluster
from lib.namespaces import enter_private_namespaces

RATE = int(sys.argv[1]) if len(sys.argv) > 1 else 10
SYNC_DELAY_MS = 20
DURATION_S = 8


def measure_median_ms(connection, label, ttl_s):
    start = time.monotonic()
    due_times = [start + index / RATE for index in range(RATE * DURATION_S)]

    def send_writes():
        for index, due_time in enumerate(due_times):
            time.sleep(max(0, due_time - time.monotonic()))
            connection.send_commands([build_put(f"{label}:{index}", ttl_s=ttl_s)])

    codes, latencies_ms = collections.Counter(), []
    with ThreadPoolExecutor(1) as executor:
        sender = executor.submit(send_writes)
        for due_time in due_times:
            codes[connection.read_reply().split()[0]] += 1
            latencies_ms.append((time.monotonic() - due_time) * 1000)
        sender.result()
    latencies_ms.sort()
    median_ms, p99_ms = (latencies_ms[len(latencies_ms) * percent // 100] for percent in (50, 99))
    log_message(f"{label}: median {median_ms:.0f} ms, p99 {p99_ms:.0f} ms, {dict(codes)}")
    return median_ms


def run_scenario():
    enter_private_namespaces()
    with FaultCluster(3, settings={"fault_injection.enabled": "true"}) as cluster:
        cluster.form_ring()
        for index in range(3):
            cluster.call_api(index, f"/v1/faults/disk-delay?delay_ms={SYNC_DELAY_MS}", "POST")
        cluster.kill_node(2)
        connection = cluster.open_connection(0)
        measure_median_ms(connection, "warm-up", 3600)
        permanent_ms = measure_median_ms(connection, "permanent", None)
        excess_ms = measure_median_ms(connection, "expiring", 3600) - permanent_ms
        return [f"a TTL adds {excess_ms:.0f} ms to the median"] if excess_ms > SYNC_DELAY_MS / 2 else []


if __name__ == "__main__":
    run_main(run_scenario)
