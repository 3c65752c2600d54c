#!/usr/bin/env python3
"""Once the peers have recorded the state that a rollback has lost, a loss of two copies must raise DATA_LOSS.

n3 is stopped and its directory is copied. It restarts with a wall clock 1 h fast, cut off with n4, and the two
acknowledge writes. Both machines fail. n3 starts from the copy with a correct clock, and n4 starts empty (ME-29).
n3's first disk boots at another address, reports its position and is destroyed. The replacement reboots and reconnects.
--control keeps all clocks correct.
"""
import time

from lib.clone_support import CLONE, CloneCluster
from lib.harness import IS_CONTROL, build_keys, log_message, require_precondition, run_main, wait_until
from lib.namespaces import enter_private_namespaces


def run_scenario():
    with CloneCluster() as cluster:
        cluster.form_ring()
        original, partner, keys = cluster.select_nodes(6000)
        cluster.require_ok_writes(0, build_keys("earlier", 200))
        time.sleep(2)
        cluster.kill_node(original)
        cluster.copy_data_directory(original, "snapshot")
        cluster.block_links([original, partner], [0, 1, 2])
        cluster.set_clock_offset(original, 0 if IS_CONTROL else 3600)
        cluster.start_node(original)
        is_writable = wait_until(lambda: set(cluster.put_keys(partner, keys[:20])) <= {"OK", "HINTED"}, 20)
        codes = cluster.put_keys(partner, keys)
        log_message(f"writes: {codes}")
        require_precondition(is_writable and set(codes) <= {"OK", "HINTED"}, "some writes were not acknowledged")
        cluster.reboot_node(original)
        cluster.reboot_node(partner)
        cluster.set_clock_offset(original, 0)
        cluster.copy_data_directory(original, f"n{CLONE}")
        cluster.replace_data_directory(original, "snapshot")
        cluster.replace_data_directory(partner)
        cluster.unblock_links()
        cluster.start_node(original, wait=False)
        cluster.start_node(partner)
        cluster.require_state(cluster.is_healthy, 60, "HEALTHY after the restart")
        time.sleep(3)
        cluster.start_clone(original, False)
        is_moved = wait_until(lambda: f"10.77.{CLONE}.2" in cluster.get_recorded_address(original), 40, 0.02)
        require_precondition(is_moved, "the address of the first disk was not recorded within 40 s")
        time.sleep(0.5)
        cluster.kill_node(CLONE)
        cluster.reboot_node(original)
        cluster.reconnect_original(original)
        cluster.start_node(original)
        cluster.restore_name(original)
        time.sleep(8)
        checks = cluster.wait_for_verdict(30)
        reads = cluster.read_keys(0, keys)
        log_message(f"checks={checks} reads={reads}")
        return [f"no DATA_LOSS: {checks=} {reads=}"] if "absent" in reads and "DATA_LOSS" not in checks else []


enter_private_namespaces()
run_main(run_scenario)
