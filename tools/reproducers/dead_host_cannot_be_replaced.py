#!/usr/bin/env python3
"""The runbook's step for a host that is gone is refused if that host ran two nodes, as `weir host run` does (O20, M9).

Three hosts run two nodes each, and one host dies. No write has both copies on one host, so the data loss check must
permit `node replace --with` for each of its nodes. --control kills only one node. Default timeouts.
"""
import time

from harness.membership_support import TopologyCluster
from harness.namespaces import enter_private_namespaces
from harness.scenario import IS_CONTROL, build_keys, log_message, require_precondition, run_main, wait_until

HOST_IDS = {index: f"h{index // 2}" for index in range(8)}
REPLACEMENTS = {4: 6} if IS_CONTROL else {4: 6, 5: 7}
RETRY_DURATION_S = 45


def replace_node(cluster, old_index, new_index):
    """Return None once the command exits with 0, or else its last output."""
    deadline = time.monotonic() + RETRY_DURATION_S
    while True:
        exit_status, output = cluster.run_cli(0, "node", "replace", f"n{old_index}", "--with", f"n{new_index}")
        if exit_status == 0:
            return None
        if time.monotonic() > deadline:
            return output
        time.sleep(5)


def run_scenario():
    with TopologyCluster(6, host_ids=HOST_IDS) as cluster:
        cluster.form_ring()
        keys = build_keys("vehicle", 500)
        cluster.require_ok_writes(0, keys)
        cluster.require_cli(0, "status", "--wait")
        for old_index in REPLACEMENTS:
            cluster.kill_node(old_index)
        for new_index in REPLACEMENTS.values():
            require_precondition(cluster.start_node(new_index), f"n{new_index} did not start")
        time.sleep(5)
        log_message(f"absences: {cluster.get_absences(0)}")
        for old_index, new_index in REPLACEMENTS.items():
            if output := replace_node(cluster, old_index, new_index):
                return [f"node replace n{old_index} was refused for {RETRY_DURATION_S} s: {output}"]
        cluster.members = [REPLACEMENTS.get(index, index) for index in cluster.members]
        require_precondition(wait_until(cluster.is_healthy, 90), "the cluster is not HEALTHY after the replacement")
        counts = cluster.read_keys(0, keys)
        return [] if counts == {"present": len(keys)} else [f"quorum reads gave {counts}"]


enter_private_namespaces()
run_main(run_scenario)
