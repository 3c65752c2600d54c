#!/usr/bin/env python3
"""A reboot after `exclusion_complete` leaves partitions unreadable without a time limit (M24, the runbook's Lost node).

One of 4 nodes dies. The operator waits until `weir ring` shows all its exclusions as complete, as the runbook says, and
reboots another node. Both are metadata voters, and the dead one is replaced only after 20 s, so the rebooted node never
recovers its vote, commits no claim and never catches up. The control also waits for the replacement. Default settings.
"""
import time

from harness.membership_support import TopologyCluster
from harness.namespaces import enter_private_namespaces
from harness.scenario import IS_CONTROL, build_keys, log_message, run_main, wait_until

RECOVERY_TIMEOUT_S = 90


def run_scenario():
    with TopologyCluster(4) as cluster:
        cluster.form_ring()
        keys = build_keys("vehicle", 300)
        cluster.require_ok_writes(0, keys)
        leader = cluster.get_leader_index(0)
        dead, rebooted = [voter for voter in cluster.get_voters(0) if voter != leader][:2]
        cluster.kill_node(dead)
        cluster.require_state(
            lambda: cluster.has_complete_exclusion(leader, dead), 60, f"n{dead} has exclusion_complete"
        )
        if IS_CONTROL:
            cluster.require_state(lambda: dead not in cluster.get_voters(leader), 60, f"n{dead} is no voter")
        cluster.stop_node(rebooted)
        cluster.remove_evidence(rebooted)
        cluster.start_node(rebooted)
        start_time = time.monotonic()
        is_readable = wait_until(
            lambda: cluster.read_keys(leader, keys) == {"present": len(keys)}, RECOVERY_TIMEOUT_S, 2
        )
        summary = (
            f"{time.monotonic() - start_time:.0f} s after the reboot of n{rebooted}: reads {cluster.read_keys(leader, keys)},"
            f" writes {cluster.put_keys(leader, keys, 2)}, checks {cluster.list_check_codes(leader)}"
        )
        log_message(summary)
        return [] if is_readable else [summary]


enter_private_namespaces()
run_main(run_scenario)
