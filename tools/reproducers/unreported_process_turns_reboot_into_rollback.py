#!/usr/bin/env python3
"""Wrong clocks must raise no false DATA_LOSS.

3 nodes. n1's directory is copied. n1 reboots while n2 replaces its disk. Later n1 boots on the copy without a network
and with a wall clock 1 day slow, restarts with a network and a correct clock, and then returns to its own disk.
The cluster is HEALTHY before each step.
--control keeps the clock correct. --empty uses an empty directory and a clock that shows a time before the reboot.
--trial keeps all clocks correct, and instead starts the copy once on an isolated machine before the reboot.
"""
import sys
import time

from lib.clone_support import CLONE, CloneCluster
from lib.harness import IS_CONTROL, build_keys, log_message, run_main, wait_until
from lib.namespaces import enter_private_namespaces

HAS_TRIAL = "--trial" in sys.argv
IS_EMPTY = "--empty" in sys.argv


def wait_for_recovery(cluster, description):
    time.sleep(2)
    cluster.require_state(lambda: set(cluster.list_check_codes(0)) <= {"DATA_LOSS"}, 60, description)
    time.sleep(3)
    log_message(f"checks={cluster.list_check_codes(0)}")


def run_scenario():
    with CloneCluster(3) as cluster:
        cluster.form_ring()
        keys = build_keys("vehicle", 200)
        cluster.require_ok_writes(0, keys)
        cluster.copy_data_directory(1, f"n{CLONE}")
        copy_time = time.time()
        if HAS_TRIAL and not IS_CONTROL:
            cluster.block_links([CLONE], cluster.members)
            cluster.start_node(CLONE, name="n1")
            time.sleep(2)
            cluster.kill_node(CLONE, 15)
        cluster.reboot_node(1)
        cluster.reboot_node(2)
        cluster.replace_data_directory(2)
        cluster.start_node(1, wait=False)
        cluster.start_node(2)
        wait_for_recovery(cluster, "n1 has rebooted, and n2 has a new disk")
        cluster.reboot_node(1)
        cluster.copy_data_directory(1, "own_disk")
        cluster.replace_data_directory(1, None if IS_EMPTY else f"n{CLONE}")
        if not HAS_TRIAL:
            cluster.block_links([1], cluster.members)
            cluster.set_clock_offset(1, 0 if IS_CONTROL else int(copy_time - time.time()) - 4 if IS_EMPTY else -86400)
            cluster.start_node(1)
            time.sleep(2)
            cluster.kill_node(1, 15)
            cluster.set_clock_offset(1, 0)
        cluster.unblock_links()
        cluster.start_node(1)
        wait_for_recovery(cluster, "n1 runs on the other directory")
        cluster.reboot_node(1)
        cluster.replace_data_directory(1, "own_disk")
        cluster.start_node(1)
        wait_for_recovery(cluster, "n1 is back on its own disk")
        wait_until(lambda: "DATA_LOSS" in cluster.list_check_codes(0), 4)
        checks, reads = cluster.list_check_codes(0), cluster.read_keys(0, keys)
        log_message(f"{checks=} {reads=}")
        return [f"false DATA_LOSS: {cluster.get_status(0)['health']}"] if "DATA_LOSS" in checks else []


enter_private_namespaces()
run_main(run_scenario)
