#!/usr/bin/env python3
"""Disks that are lost one at a time, with a HEALTHY cluster in between, must raise no DATA_LOSS.

A 3-node cluster of 0.3.0 has rebooted n1 once, and is upgraded. n1's disk is replaced. n2 then starts once on an empty
directory, as with a wrong mount, and returns to its own disk. The cluster is HEALTHY before each step.
--mixed leaves n2 on 0.3.0, without the reboot. --control forms the cluster with the build under test.
Needs LAST_WEIR_LAUNCHER.
"""
import sys
import time

from lib.harness import IS_CONTROL, build_keys, log_message, run_main, wait_until
from lib.membership_support import TopologyCluster
from lib.namespaces import enter_private_namespaces
from lib.operator_tools import get_last_launcher

IS_MIXED = "--mixed" in sys.argv


def run_scenario():
    with TopologyCluster(3, 16) as cluster:
        build = cluster.launcher
        first_build = build if IS_CONTROL else get_last_launcher()

        def start_and_wait(index, launcher, description):
            cluster.launcher = launcher
            cluster.start_node(index)
            time.sleep(2)
            cluster.require_state(lambda: set(cluster.list_check_codes(0)) <= {"DATA_LOSS"}, 60, description)
            log_message(f"checks={cluster.list_check_codes(0)}")

        cluster.launcher = first_build
        cluster.form_ring()
        keys = build_keys("vehicle", 200)
        cluster.require_ok_writes(0, keys)
        if not IS_MIXED:
            cluster.reboot_node(1)
            start_and_wait(1, first_build, "n1 has rebooted")
        for index in (0, 1) if IS_MIXED else (0, 1, 2):
            cluster.kill_node(index, 15)
            start_and_wait(index, build, f"n{index} is upgraded")
        last_build = first_build if IS_MIXED else build
        cluster.reboot_node(1)
        cluster.replace_data_directory(1)
        start_and_wait(1, build, "n1 has a new disk")
        time.sleep(3)
        cluster.reboot_node(2)
        cluster.copy_data_directory(2, "own_disk")
        cluster.replace_data_directory(2)
        start_and_wait(2, last_build, "n2 runs on an empty directory")
        time.sleep(3)
        cluster.reboot_node(2)
        cluster.replace_data_directory(2, "own_disk")
        start_and_wait(2, last_build, "n2 is back on its own disk")
        wait_until(lambda: "DATA_LOSS" in cluster.list_check_codes(0), 8)
        checks, reads = cluster.list_check_codes(0), cluster.read_keys(0, keys)
        log_message(f"{checks=} {reads=} conflict seen by n1: {'another process named' in cluster.read_log(1)}")
        return [f"false DATA_LOSS: {cluster.get_status(0)['health']}"] if "DATA_LOSS" in checks else []


enter_private_namespaces()
run_main(run_scenario)
