#!/usr/bin/env python3
"""While one disk stays slow, the healthy nodes' expired keys and hints must stop growing, as they do beside a dead node.

Four nodes get 10,000 history writes/s with a TTL of 30 s. The syncs of n2 take 50 ms from second 20 on. Two documented
timers are shortened to 10 s: `tombstone.grace_ms` and `node.absence_timeout_ms`. --control leaves the disk fast, and
--kill kills n2 instead.
"""
import signal
import sys
import time

from harness.liveness_cluster import LoadedCluster, sleep_until
from harness.liveness_support import count_writes, pin_nodes, set_sync_delay
from harness.scenario import IS_CONTROL, log_message, require_precondition, run_main

NODE_COUNT = 4
HEALTHY_NAMES = ["n0", "n1", "n3"]
SETTINGS = ["tombstone.grace_ms=10000", "node.absence_timeout_ms=10000"]
WRITE_RATE = 10000
TTL_S = 30
WARMUP_S = 20
FAULT_S = 180
SAMPLE_INTERVAL_S = 10
SYNC_DELAY_MS = 50
MAX_GROWTH_FACTOR = 1.25


def run_scenario():
    with LoadedCluster(SETTINGS) as cluster:
        pin_nodes(cluster, NODE_COUNT, NODE_COUNT)
        cluster.form_cluster(NODE_COUNT, 64)
        start_s = time.time() + 10
        cluster.start_generator(
            *("--workload", "history", "--payload", "json", "--ttl", TTL_S, "--rate", WRITE_RATE, "--read-rate", 0),
            *("--phase", f"warmup:{WARMUP_S}:4000,fault:{FAULT_S + 5}", "--start-at", int(1000 * start_s)),
        )
        sleep_until(start_s + WARMUP_S)
        if "--kill" in sys.argv:
            cluster.stop_node("n2", signal.SIGKILL)
        elif not IS_CONTROL:
            set_sync_delay(cluster, "n2", SYNC_DELAY_MS)
        key_counts = []
        for elapsed_s in range(SAMPLE_INTERVAL_S, FAULT_S + 1, SAMPLE_INTERVAL_S):
            sleep_until(start_s + WARMUP_S + elapsed_s)
            key_count, hint_count = (
                int(sum(cluster.get_metric(name, metric) for name in HEALTHY_NAMES))
                for metric in ("weir_store_keys", "weir_hints")
            )
            lag_s = cluster.get_metric("n0", "weir_watermark_lag_seconds")
            log_message(f"{key_count=} {hint_count=} watermark_lag_s={lag_s:.0f} {cluster.get_failed_checks()}")
            key_counts.append(key_count)
        accepted_count, failed_count = count_writes(cluster, "fault")
        require_precondition(accepted_count > 0.9 * WRITE_RATE * FAULT_S, f"{accepted_count=} {failed_count=}")
    # Collection runs in batches, so this compares the peaks of the last two thirds.
    sample_count = len(key_counts) // 3
    earlier_count, later_count = max(key_counts[sample_count:-sample_count]), max(key_counts[-sample_count:])
    if later_count > MAX_GROWTH_FACTOR * earlier_count:
        live_count = 3 * WRITE_RATE * TTL_S
        return [f"the healthy nodes' keys grew from {earlier_count} to {later_count}; {live_count} copies are live"]
    return []


if __name__ == "__main__":
    run_main(run_scenario)
