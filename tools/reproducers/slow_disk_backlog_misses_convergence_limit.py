#!/usr/bin/env python3
"""After one disk has been slow for some minutes, its node must hold all acknowledged writes 60 s after the disk recovers.

Four nodes with the default settings and one core each get the fleet's 10,000 copies/s per node, as JSON history with a TTL
of 3 minutes. The syncs of n2 take 50 ms for 9 minutes, which is under `node.absence_timeout_ms`. The live data is the
same from minute 3 on. It takes about 11 minutes. --control leaves the delay out, and has 1 minute of that load.
"""
import time

from harness.liveness_cluster import LoadedCluster, sleep_until
from harness.liveness_support import pin_nodes, set_sync_delay
from harness.scenario import IS_CONTROL, log_message, run_main

NODE_COUNT = 4
WRITE_RATE = 13333
TTL_S = 180
WARMUP_S = 30
FAULT_S = 60 if IS_CONTROL else 540
SYNC_DELAY_MS = 0 if IS_CONTROL else 50


def run_scenario():
    with LoadedCluster() as cluster:
        pin_nodes(cluster, NODE_COUNT, NODE_COUNT)
        cluster.form_cluster(NODE_COUNT)
        start_s = time.time() + 10
        generator = cluster.start_generator(
            *("--workload", "history", "--payload", "json", "--ttl", TTL_S, "--rate", WRITE_RATE, "--read-rate", 500),
            *("--phase", f"warmup:15:5000,healthy:{WARMUP_S - 15},fault:{FAULT_S},healed:20", "--skip-read-back"),
            *("--convergence-share", 0.0625, "--convergence-rate", 20000, "--start-at", int(1000 * start_s)),
        )
        sleep_until(start_s + WARMUP_S)
        set_sync_delay(cluster, "n2", SYNC_DELAY_MS)
        for elapsed_s in range(60, FAULT_S + 1, 60):
            sleep_until(start_s + WARMUP_S + elapsed_s - 1)
            repair = cluster.get_node_report("n2")["repair"]
            backlog = (repair["catch_up"] or {}).get("remaining_count", 0)
            log_message(f"n2: backlog={backlog}, keys_repaired={repair['keys_repaired']}")
        set_sync_delay(cluster, "n2", 0)
        return cluster.wait_for_convergence_failures(generator, "n2")


if __name__ == "__main__":
    run_main(run_scenario)
