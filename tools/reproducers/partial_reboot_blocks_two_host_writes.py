#!/usr/bin/env python3
"""In a cluster of two hosts, the two nodes of the running host must acknowledge writes (promise 5, ME-37).

Each host has two nodes with their own addresses and no --host-id, as containers do. The host with two of the three
voters reboots, and only one of its nodes starts. That host then stops again. The other host must still accept writes,
as it did during the first outage.

--with-quorum reboots the other host, so that the ring can record its boot id.
--control starts both nodes after the reboot. Default timeouts.
"""
import sys
import time

from lib.harness import IS_CONTROL, build_keys, log_message, require_precondition, run_main, wait_until
from lib.history_cluster import FaultCluster
from lib.membership_support import TopologyCluster
from lib.namespaces import enter_private_namespaces

HOST_IDS = {0: "a", 1: "a", 2: "b", 3: "b"}


class ContainerCluster(TopologyCluster):
    """host_ids selects only the boot id."""

    def start_node(self, index, wait=True, **options):
        return FaultCluster.start_node(self, index, wait, **options)


def run_scenario():
    with ContainerCluster(4, 16, host_ids=HOST_IDS) as cluster:
        cluster.form_ring()
        require_precondition(cluster.get_status(0)["host_count"] == 2, "host_count is not 2")
        cluster.require_ok_writes(0, build_keys("first", 100))
        voters = cluster.get_voters(0)
        rebooted, running = ([0, 1], [2, 3]) if {0, 1} <= set(voters) else ([2, 3], [0, 1])
        if "--with-quorum" in sys.argv:
            rebooted, running = running, rebooted
        log_message(f"voters={voters}, rebooted={rebooted}")

        def count_failed_writes(name):
            counts = cluster.put_keys(running[0], build_keys(name, 100))
            log_message(f"{name}: {counts}")
            return 100 - counts.get("OK", 0) - counts.get("HINTED", 0)

        for index in rebooted:
            cluster.reboot_node(index)
        time.sleep(5)
        require_precondition(not count_failed_writes("first outage"), "writes failed in the first outage")
        started = rebooted if IS_CONTROL else rebooted[:1]
        for index in started:
            require_precondition(cluster.start_node(index), f"n{index} did not start")
        time.sleep(12)
        count_failed_writes("after the reboot")
        for index in started:
            cluster.kill_node(index)
        time.sleep(5)
        if wait_until(lambda: not count_failed_writes("second outage"), 25, 8):
            return []
        reply = cluster.execute_command(running[0], "KV.PUT", "key", "value", "WRITER", "w", "SEQ", 1)
        return [f"writes fail 30 s into the second outage, beside the healthy nodes {running}: {reply}"]


enter_private_namespaces()
run_main(run_scenario)
