#!/usr/bin/env python3
"""A quorum read must show each OK write, and the loss of both of its disks must raise DATA_LOSS.

3 nodes. n1's machine is disconnected and keeps running, and a copy takes over its address. n0's disk is replaced, and
the cluster becomes HEALTHY. The copy and n2 acknowledge writes while n0 is cut off, and both stop. n1 reconnects.
By default no further disk is lost: n2 stays down, and the script reads through n0.
--erase destroys the disks of the copy and of n2, and starts n2 empty.
--control restarts n0 on its own disk.
"""
import sys
import time

from lib.clone_support import CLONE, CloneCluster
from lib.harness import IS_CONTROL, build_keys, log_message, require_precondition, run_main
from lib.namespaces import enter_private_namespaces

WITNESS, ORIGINAL, PARTNER = 0, 1, 2


def run_scenario():
    with CloneCluster(3) as cluster:
        cluster.form_ring()
        keys = build_keys("vehicle", 200)
        cluster.require_ok_writes(0, build_keys("earlier", 200))
        time.sleep(2)
        cluster.copy_data_directory(ORIGINAL, f"n{CLONE}")
        cluster.start_clone(ORIGINAL, True)
        time.sleep(5)
        cluster.require_state(cluster.is_healthy, 60, "HEALTHY with the copy")
        cluster.reboot_node(WITNESS)
        if not IS_CONTROL:
            cluster.replace_data_directory(WITNESS)
        cluster.start_node(WITNESS)
        time.sleep(3)
        cluster.require_state(cluster.is_healthy, 60, "HEALTHY after the restart of n0")
        time.sleep(2)
        cluster.block_links([CLONE, ORIGINAL, PARTNER], [WITNESS])
        codes = cluster.put_keys(PARTNER, keys)
        log_message(f"writes: {codes}")
        require_precondition(set(codes) == {"OK"}, "some writes did not get OK")
        cluster.kill_node(CLONE)
        cluster.destroy_blocked_sockets(CLONE)
        cluster.kill_node(PARTNER)
        cluster.unblock_links()
        if "--erase" in sys.argv:
            cluster.remove_evidence(PARTNER)
            cluster.replace_data_directory(PARTNER)
            cluster.start_node(PARTNER)
        cluster.reconnect_original(ORIGINAL)
        if "--erase" in sys.argv:
            checks = cluster.wait_for_verdict(40)
            reads = cluster.read_keys(WITNESS, keys)
            log_message(f"{checks=} {reads=}")
            return [f"no DATA_LOSS: {checks=} {reads=}"] if "absent" in reads and "DATA_LOSS" not in checks else []
        absent_count = 0
        for _ in range(4):
            time.sleep(3)
            reads = cluster.read_keys(WITNESS, keys)
            log_message(f"{reads=} first reply: {cluster.execute_command(WITNESS, 'KV.GET', keys[0])}")
            absent_count = max(absent_count, count_quorum_misses(cluster, keys))
        log_message(f"conflict seen: {'another process named' in cluster.read_log(ORIGINAL)}")
        return [f"quorum reads missed {absent_count} of {len(keys)} OK writes"] if absent_count else []


def count_quorum_misses(cluster, keys):
    replies = cluster.execute_pipeline(WITNESS, [("KV.GET", key) for key in keys])
    return sum(isinstance(reply, list) and not reply[1] and "STALE" not in repr(reply) for reply in replies)


enter_private_namespaces()
run_main(run_scenario)
