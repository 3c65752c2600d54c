#!/usr/bin/env python3
"""A removed node that still runs must not name a killed member as the primary of a range.

--pause pauses the member instead.
"""
import signal
import sys
import time

from lib.cluster import Cluster
from lib.harness import execute_commands, require_precondition, run_main, wait_until


def get_primary_ports(port):
    return {entry[2][1] for entry in execute_commands(port, [("CLUSTER", "SLOTS")])[0]}


def run_scenario():
    with Cluster() as cluster:
        cluster.form_cluster(6)
        removed_port, failed_port = cluster.ports["n5"], cluster.ports["n1"]
        status, output = cluster.run_cli("n0", "node", "remove", "n5")
        require_precondition(status == 0, output)
        require_precondition(
            wait_until(lambda: str(execute_commands(removed_port, [("KV.GET", "key")])[0]).startswith("MOVED"), 120),
            "n5 was not removed within 120 s",
        )
        time.sleep(35)  # A node tracks its former peers for 30 s.
        require_precondition(
            wait_until(lambda: failed_port in get_primary_ports(removed_port), 20), "n1 is the primary of no range"
        )
        cluster.processes["n1"].send_signal(signal.SIGSTOP if "--pause" in sys.argv else signal.SIGKILL)
        time.sleep(10)
        return ["n5 lists n1 first 10 s after its failure"] if failed_port in get_primary_ports(removed_port) else []


if __name__ == "__main__":
    run_main(run_scenario)
