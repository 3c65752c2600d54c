#!/usr/bin/env python3
"""VE-11's process restart under fast clocks, after an earlier power loss (correct clocks) from which one member has not returned.

The values are written 30 s after that power loss. --control lets the fourth member return first, and stops it again.
"""
import sys
import time

from lib.harness import build_keys, build_put, require_precondition, run_main, wait_until
from lib.history_cluster import FaultCluster
from lib.namespaces import enter_private_namespaces

KEYS = []


def run_scenario():
    enter_private_namespaces()
    with FaultCluster(4) as cluster:

        def start_nodes(indexes):
            for index in indexes:
                cluster.start_node(index, wait=False)
            require_precondition(
                wait_until(
                    lambda: all(
                        isinstance(reply, list)
                        for reply in cluster.execute_pipeline(0, [("KV.GET", key) for key in KEYS])
                    ),
                    40,
                ),
                "no read quorum",
            )

        cluster.form_ring()
        KEYS.extend(
            [key for key, replicas in cluster.locate_replicas(0, build_keys("key", 500)).items() if 3 not in replicas][
                :50
            ]
        )
        time.sleep(3)
        for index in range(4):
            cluster.kill_node(index)
            cluster.remove_evidence(index)
        start_nodes([0, 1, 2, 3] if "--control" in sys.argv else [0, 1, 2])
        time.sleep(30)
        if "--control" in sys.argv:
            cluster.kill_node(3)
        for key in KEYS:
            cluster.write_acknowledged(0, *build_put(key, ttl_s=3600))
        for index in (0, 1, 2):
            cluster.kill_node(index)
            cluster.set_clock_offset(index, 7200)
        start_nodes([0, 1, 2])
        time.sleep(2)
        missing_count = sum(not cluster.read_key(0, key)[1] for key in KEYS)
        return [f"quorum reads missed {missing_count} of 50 values"] if missing_count else []


run_main(run_scenario)
