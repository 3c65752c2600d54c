#!/usr/bin/env python3
"""Two healthy nodes that reach each other refuse every write while most metadata voters are down (B5, A24, L-6).

One of 4 nodes is down for 25 s, and so is withdrawn as a holder. Two voters then fail, and the first node returns with
its intact directory. Nothing can end the withdrawal, so its copy counts for no write. The control stops the first node
for 2 s. Default settings.
"""
import time

from harness.membership_support import TopologyCluster
from harness.namespaces import enter_private_namespaces
from harness.scenario import IS_CONTROL, build_keys, log_message, run_main, wait_until

RECOVERY_TIMEOUT_S = 45


def run_scenario():
    with TopologyCluster(4) as cluster:
        cluster.form_ring()
        keys = build_keys("vehicle", 200)
        cluster.require_ok_writes(0, keys)
        survivor, *failed = cluster.get_voters(0)
        (returning,) = set(cluster.members) - {survivor, *failed}
        cluster.stop_node(returning)
        time.sleep(2 if IS_CONTROL else 25)
        for node in failed:
            cluster.kill_node(node)
        cluster.start_node(returning)
        results = []

        def accepts_all_writes():
            results.append({node: cluster.put_keys(node, keys, len(results) + 2) for node in (survivor, returning)})
            return all(set(counts) <= {"OK", "HINTED"} for counts in results[-1].values())

        is_writable = wait_until(accepts_all_writes, RECOVERY_TIMEOUT_S, 2)
        readiness = {node: cluster.send_http(node, "GET", "/readyz")[0] for node in (survivor, returning)}
        summary = (
            f"writes by coordinator: {results[-1]}; /readyz: {readiness}; states: {cluster.get_node_states(survivor)}"
        )
        log_message(summary)
        return [] if is_writable else [f"{RECOVERY_TIMEOUT_S} s after the return of n{returning}, {summary}"]


enter_private_namespaces()
run_main(run_scenario)
