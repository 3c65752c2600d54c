#!/usr/bin/env python3
"""With correct clocks, no read may show a value after its TTL.

A node is killed just after 100 writes with a TTL of 5 s. It reboots 25 s later, cut off from its peers, and answers
STALE reads. --control restarts only the process, which keeps its evidence.
"""
import sys
import time

from lib.harness import log_message, run_main
from lib.history_cluster import FaultCluster
from lib.namespaces import enter_private_namespaces

KEYS = [f"session:{index}" for index in range(100)]
TTL_S = 5


def run_scenario():
    enter_private_namespaces()
    with FaultCluster(3) as cluster:
        cluster.form_ring()
        for key in KEYS:
            cluster.write_acknowledged(0, "KV.PUT", key, "token", "WRITER", "w", "SEQ", 1, "TTL", TTL_S)
        expiry_time = time.monotonic() + TTL_S
        time.sleep(0.5)
        cluster.kill_node(2)
        if "--control" not in sys.argv:
            cluster.remove_evidence(2)
        cluster.block_links([2], [0, 1])
        time.sleep(25)
        cluster.start_node(2)
        overdue_s = time.monotonic() - expiry_time
        replies = cluster.execute_pipeline(2, [("KV.GET", key, "STALE") for key in KEYS])
        visible_count = sum(not isinstance(reply, str) and bool(reply[1]) for reply in replies)
        log_message(f"the last reply is {replies[-1]}")
        return [f"{visible_count} of {len(KEYS)} values are shown {overdue_s:.0f} s after their TTL"] * bool(
            visible_count
        )


if __name__ == "__main__":
    run_main(run_scenario)
