#!/usr/bin/env python3
"""Once the peers have recorded the state that a rollback has lost, a loss of two copies must raise DATA_LOSS.

n3 and n4 are cut off, n3's directory is copied, and the two acknowledge writes. Both machines fail. n3 starts from the
copy, n4 starts empty, and the cluster becomes HEALTHY (ME-29). n3's first disk then boots at n3's address on another
machine, reports its position, and is destroyed before it has delivered the writes. The replacement reconnects.
--control boots the first disk at the same address before the replacement starts, instead of after its catch-up.
--reboot reboots the replacement before it reconnects. --no-loss makes no writes and keeps n3's disk (the case of ME-71).
--other-address boots the first disk at a new address.
"""
import sys
import time

from lib.clone_support import CLONE, CloneCluster
from lib.harness import IS_CONTROL, build_keys, log_message, require_precondition, run_main, wait_until
from lib.namespaces import enter_private_namespaces

HAS_LOSS = "--no-loss" not in sys.argv
HAS_SAME_ADDRESS = "--other-address" not in sys.argv
REBOOTS_REPLACEMENT = "--reboot" in sys.argv
RUN_TIME_S = 0.5 if HAS_LOSS else 8


def run_first_disk(cluster, original, has_same_address):
    cluster.start_clone(original, has_same_address)
    if not has_same_address:
        is_moved = wait_until(lambda: f"10.77.{CLONE}.2" in cluster.get_recorded_address(original), 40, 0.02)
        require_precondition(is_moved, "the address of the first disk was not recorded within 40 s")
    time.sleep(RUN_TIME_S)
    cluster.kill_node(CLONE)


def run_scenario():
    with CloneCluster() as cluster:
        cluster.form_ring()
        original, partner, keys = cluster.select_nodes(6000)
        cluster.require_ok_writes(0, build_keys("earlier", 200))
        time.sleep(2)
        if HAS_LOSS:
            cluster.block_links([original, partner], [0, 1, 2])
            cluster.copy_data_directory(original, "snapshot")
            codes = cluster.put_keys(partner, keys)
            log_message(f"writes: {codes}")
            require_precondition(set(codes) <= {"OK", "HINTED"}, "some writes were not acknowledged")
        cluster.reboot_node(original)
        cluster.reboot_node(partner)
        cluster.copy_data_directory(original, f"n{CLONE}")
        if HAS_LOSS:
            cluster.replace_data_directory(original, "snapshot")
        cluster.replace_data_directory(partner)
        cluster.unblock_links()
        if IS_CONTROL:
            run_first_disk(cluster, original, True)
            cluster.reconnect_original(original)
        cluster.start_node(original, wait=False)
        cluster.start_node(partner)
        if not IS_CONTROL:
            cluster.require_state(cluster.is_healthy, 60, "HEALTHY after the restart")
        time.sleep(3)
        if not IS_CONTROL:
            run_first_disk(cluster, original, HAS_SAME_ADDRESS)
        if REBOOTS_REPLACEMENT:
            cluster.reboot_node(original)
        cluster.reconnect_original(original)
        if REBOOTS_REPLACEMENT:
            cluster.start_node(original)
        cluster.restore_name(original)
        time.sleep(8)
        checks = cluster.wait_for_verdict(50)
        reads = cluster.read_keys(0, keys)
        log_message(
            f"checks={checks} reads={reads}; conflict seen: {'another process named' in cluster.read_log(original)}"
        )
        if not HAS_LOSS:
            return ["false DATA_LOSS"] if "DATA_LOSS" in checks else []
        return (
            [f"no DATA_LOSS: checks={checks} reads={reads}"] if "absent" in reads and "DATA_LOSS" not in checks else []
        )


enter_private_namespaces()
run_main(run_scenario)
