#!/usr/bin/env python3
"""One non-voter with a stalled disk must not block voter changes while healthy candidates exist.

Default: 7 nodes, no zones. n5's disk stalls and voter n4 is killed. n6 must replace it (promise M16).
--zones: 9 nodes. Zone z0 returns from an outage with n0's disk stalled. n3 or n6 must become a voter (ME-30).
--control stalls no disk.
"""
import signal
import sys

from harness.cluster import Cluster
from harness.scenario import log_message, require_precondition, run_main, wait_until
from harness.storage_faults import BLOCK, SYNC, WRITE, FaultyDisk


def get_roles(cluster):
    return {it["name"]: it["role"] for it in cluster.get_status("n1")["metadata"]["voters"]}


def stall_disk(disk):
    if "--control" not in sys.argv:
        disk.set_fault(WRITE | SYNC, BLOCK)


def run_scenario():
    with Cluster() as cluster:
        if "--zones" in sys.argv:
            for index in range(9):
                cluster.command_prefixes[f"n{index}"] = ["sh", "-c", f'exec "$@" --zone z{index % 3}', "sh"]
            disk, zone = FaultyDisk(cluster, "n0"), {"n0", "n3", "n6"}
            cluster.form_cluster(9)
            for name in zone:
                cluster.processes[name].send_signal(signal.SIGSTOP)
            require_precondition(wait_until(lambda: not zone & set(get_roles(cluster)), 90), "z0 kept a voter")
            stall_disk(disk)
            for name in zone:
                cluster.processes[name].send_signal(signal.SIGCONT)
            is_repaired = wait_until(lambda: any(get_roles(cluster).get(it) == "follower" for it in zone), 100, 2)
        else:
            disk = FaultyDisk(cluster, "n5")
            cluster.form_cluster(7)
            stall_disk(disk)
            cluster.stop_node("n4", signal.SIGKILL)
            is_repaired = wait_until(lambda: "n4" not in get_roles(cluster), 120, 2)
        log_message(f"epoch {cluster.get_status('n1')['epoch']}: {get_roles(cluster)}")
        return [] if is_repaired else ["no healthy candidate became a voter"]


run_main(run_scenario)
