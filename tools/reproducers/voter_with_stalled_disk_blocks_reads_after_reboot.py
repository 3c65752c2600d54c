#!/usr/bin/env python3
"""A voter whose disk has stalled is not replaced, so a reboot 45 s later leaves partitions unreadable (M16, M24).

The disk of one of 4 nodes stalls. Long after `exclusion_complete`, another voter reboots. It cannot recover its vote,
commits no claim and never catches up. The control kills the first voter instead. Default settings with fault injection.
"""
import time

from harness.membership_support import TopologyCluster
from harness.namespaces import enter_private_namespaces
from harness.scenario import IS_CONTROL, build_keys, log_message, run_main, wait_until

RECOVERY_TIMEOUT_S = 60


def run_scenario():
    with TopologyCluster(4, settings={"fault_injection.enabled": "true"}) as cluster:
        cluster.form_ring()
        keys = build_keys("vehicle", 300)
        cluster.require_ok_writes(0, keys)
        leader = cluster.get_leader_index(0)
        failed, rebooted = [voter for voter in cluster.get_voters(0) if voter != leader][:2]
        if IS_CONTROL:
            cluster.kill_node(failed)
        else:
            cluster.require_cli(failed, "fault", "disk-stall")
        time.sleep(45)
        cluster.require_state(
            lambda: cluster.has_complete_exclusion(leader, failed), 30, f"n{failed} has exclusion_complete"
        )
        log_message(f"voters {cluster.get_voters(leader)}, absences {cluster.get_absences(leader)}")
        cluster.reboot_node(rebooted)
        cluster.start_node(rebooted)
        is_readable = wait_until(
            lambda: cluster.read_keys(leader, keys) == {"present": len(keys)}, RECOVERY_TIMEOUT_S, 2
        )
        summary = f"after the reboot of n{rebooted}: reads {cluster.read_keys(leader, keys)}, checks {cluster.list_check_codes(leader)}"
        log_message(summary)
        return [] if is_readable else [f"{RECOVERY_TIMEOUT_S} s {summary}"]


enter_private_namespaces()
run_main(run_scenario)
