#!/usr/bin/env python3
"""Quorum reads must stay available while one replica is down and the other two have caught up.

5 nodes. n1 reaches only n3 for 2 s, so n3 has its latest position. n3 is paused. n1 boots on an empty disk with a wall
clock that is 1 h slow until the start has finished, and catches up. Then n4 stops, and n3 resumes.
--control keeps the clock correct. --rollback keeps it correct, and boots n1 on a snapshot from before the 2 s.
--launcher=PATH selects another build.
"""
import sys
import time

from harness.membership_support import TopologyCluster
from harness.namespaces import enter_private_namespaces
from harness.scenario import IS_CONTROL, build_keys, log_message, run_main

IS_ROLLBACK = "--rollback" in sys.argv


def run_scenario():
    with TopologyCluster(5, 32) as cluster:
        cluster.launcher = next((it[11:] for it in sys.argv if it.startswith("--launcher=")), cluster.launcher)
        cluster.form_ring()
        all_keys = build_keys("vehicle", 400)
        cluster.require_ok_writes(0, all_keys)
        located = cluster.locate_replicas(0, all_keys)
        keys = [key for key, replicas in located.items() if {1, 4} <= set(replicas) and 3 not in replicas][:10]
        shared_keys = [key for key, replicas in located.items() if {1, 3} <= set(replicas)][:10]
        log_message(f"voters={cluster.get_voters(0)} key_count={len(keys)}")
        cluster.block_links([1], [0, 2, 4])
        cluster.copy_data_directory(1, "snapshot")
        log_message(f"writes through n3: {cluster.put_keys(3, shared_keys, 2)}")
        time.sleep(2)
        cluster.pause_node(3)
        cluster.reboot_node(1)
        cluster.replace_data_directory(1, "snapshot" if IS_ROLLBACK else None)
        cluster.unblock_links()
        cluster.set_clock_offset(1, 0 if IS_CONTROL or IS_ROLLBACK else -3600)
        cluster.start_node(1)
        cluster.set_clock_offset(1, 0)
        time.sleep(16)
        log_message(f"checks={cluster.list_check_codes(0)}")
        cluster.kill_node(4)
        log_message(f"n4 is down: {cluster.read_keys(0, keys)}")
        cluster.resume_node(3)
        deadline = time.monotonic() + 24
        while time.monotonic() < deadline:
            time.sleep(3)
            reads = cluster.read_keys(0, keys)
            log_message(f"n3 has returned: {reads}")
        log_message(f"health={cluster.get_status(0).get('health')}")
        cluster.start_node(4)
        log_message(
            f"is_healthy={cluster.wait_until_healthy(20)} {cluster.list_check_codes(0)} {cluster.read_keys(0, keys)}"
        )
        return [] if set(reads) == {"present"} else [f"24 s after the return of n3, with only n4 down: {reads}"]


enter_private_namespaces()
run_main(run_scenario)
