#!/usr/bin/env python3
"""Two nodes that die 35 s apart must both be fenced (M13, as of release 0.4.0).

They are in one of 3 zones of 3 nodes, and share no replica set. If they are not fenced, the second is removed with
--accept-data-loss, after which guarantees.md promises the fence of the first. --control kills only one node.
node.absence_timeout_ms is 60 s instead of 10 minutes, and tombstone.grace_ms is 5 s.
"""
import time

from harness.membership_support import TopologyCluster
from harness.namespaces import enter_private_namespaces
from harness.scenario import IS_CONTROL, build_keys, log_message, run_main, wait_until

FENCE_TIMEOUT_S = 40


def run_scenario():
    settings = {"node.absence_timeout_ms": 60000, "tombstone.grace_ms": 5000}
    with TopologyCluster(9, settings=settings, zones={index: f"z{index % 3}" for index in range(9)}) as cluster:
        cluster.form_ring()
        keys = build_keys("vehicle", 200)
        cluster.require_ok_writes(0, keys)
        dead_nodes = [8] if IS_CONTROL else [8, 5]
        for node in dead_nodes:
            log_message(f"n{node} dies")
            cluster.kill_node(node)
            time.sleep(35)

        def has_phases(*phases):
            absences = cluster.get_absences(0)
            return all(absences.get(f"n{node}", {}).get("phase") in phases for node in dead_nodes)

        def describe_state():
            phases = {name: absence["phase"] for name, absence in cluster.get_absences(0).items()}
            return f"{phases}; watermark lag {cluster.get_metric(0, 'weir_watermark_lag_seconds'):.0f} s"

        cluster.require_state(lambda: has_phases("restored", "fenced"), 90, "the dead nodes are restored")
        if wait_until(lambda: has_phases("fenced"), FENCE_TIMEOUT_S):
            time.sleep(10)
            log_message(describe_state())
            return []
        failures = [f"{FENCE_TIMEOUT_S} s after the restoration: {describe_state()}"]
        log_message(cluster.run_cli(0, "status")[1])
        log_message(cluster.run_cli(0, "node", "remove", f"n{dead_nodes.pop()}", "--force", "--accept-data-loss"))
        if not wait_until(lambda: has_phases("fenced"), FENCE_TIMEOUT_S):
            failures.append(f"{FENCE_TIMEOUT_S} s after the removal of one: {describe_state()}")
        return failures


enter_private_namespaces()
run_main(run_scenario)
