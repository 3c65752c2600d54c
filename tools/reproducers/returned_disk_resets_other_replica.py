#!/usr/bin/env python3
"""One rolled-back disk in a HEALTHY cluster must leave quorum reads available, and must raise no DATA_LOSS.

3 nodes. n1 restarts. The disks of n2, n0 and n1 are replaced in turn, with a HEALTHY cluster in between.
n2 then returns to its old disk.
--control omits the restart of n1. --slow-clock boots n1 on its new disk with a wall clock that is 1 h slow, and corrects it after the start.
--launcher=PATH selects another build.
"""
import collections
import sys
import threading
import time

from lib.harness import IS_CONTROL, build_keys, log_message, run_main
from lib.membership_support import TopologyCluster
from lib.namespaces import enter_private_namespaces

HAS_SLOW_CLOCK = "--slow-clock" in sys.argv


def wait_for_recovery(cluster, description):
    time.sleep(2)
    cluster.require_state(lambda: set(cluster.list_check_codes(0)) <= {"DATA_LOSS"}, 60, description)
    time.sleep(2)


def run_reads(cluster, keys, counts, failure_times, stop_event):
    while not stop_event.wait(0.1):
        start_time = time.monotonic()
        reads = cluster.read_keys(0, keys)
        counts.update(reads)
        if set(reads) != {"present"}:
            failure_times += [start_time, time.monotonic()]


def run_scenario():
    with TopologyCluster(3, 16) as cluster:
        cluster.launcher = next((it[11:] for it in sys.argv if it.startswith("--launcher=")), cluster.launcher)
        cluster.form_ring()
        keys = build_keys("vehicle", 200)
        cluster.require_ok_writes(0, keys)
        if not IS_CONTROL:
            cluster.kill_node(1, 15)
            cluster.start_node(1)
            wait_for_recovery(cluster, "n1 has restarted")
        for index in (2, 0, 1):
            cluster.reboot_node(index)
            if index == 2:
                cluster.copy_data_directory(2, "old_disk")
            cluster.replace_data_directory(index)
            cluster.set_clock_offset(index, -3600 if HAS_SLOW_CLOCK and index == 1 else 0)
            cluster.start_node(index)
            cluster.set_clock_offset(index, 0)
            wait_for_recovery(cluster, f"n{index} has a new disk")
        log_message(f"checks={cluster.list_check_codes(0)}")
        cluster.reboot_node(2)
        cluster.replace_data_directory(2, "old_disk")
        counts, failure_times, stop_event = collections.Counter(), [], threading.Event()
        thread = threading.Thread(
            target=run_reads, args=(cluster, keys[:20], counts, failure_times, stop_event), daemon=True
        )
        thread.start()
        cluster.start_node(2)
        wait_for_recovery(cluster, "n2 is back on its old disk")
        stop_event.set()
        thread.join()
        checks = cluster.list_check_codes(0)
        outage_s = failure_times[-1] - failure_times[0] if failure_times else 0
        conflict_counts = [cluster.read_log(index).count("another process named") for index in cluster.members]
        log_message(f"{checks=} {counts} {outage_s=:.1f} {conflict_counts=} {cluster.read_keys(0, keys)}")
        return ([f"false DATA_LOSS: {cluster.get_status(0)['health']}"] if "DATA_LOSS" in checks else []) + (
            [f"quorum reads failed for {outage_s:.1f} s: {counts}"] if outage_s > 2 else []
        )


enter_private_namespaces()
run_main(run_scenario)
