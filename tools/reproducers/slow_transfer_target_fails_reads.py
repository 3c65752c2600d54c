#!/usr/bin/env python3
"""With one node down, a transfer to a target with a slow disk makes quorum reads fail.

One of 4 nodes is killed. A new node whose syncs take DELAY_MS longer is added. Every key keeps two healthy replicas, so
no quorum read may fail. Apart from fault_injection.enabled, all settings are the defaults.

--control gives the new node a normal disk.
"""
import collections
import os
import signal
import sys
import time

from lib.cluster import Cluster
from lib.harness import build_keys, log_message, read_keys, require_precondition, run_main, wait_until, write_keys

DELAY_MS = int(os.environ.get("DELAY_MS", 200))


def run_scenario():
    with Cluster(["fault_injection.enabled=true"]) as cluster:
        cluster.form_cluster(4, 64)
        port, keys = cluster.ports["n0"], build_keys("vehicle", 2000)
        require_precondition(
            wait_until(lambda: write_keys(port, keys) == {"OK": len(keys)}, 30), "a write did not get OK"
        )
        cluster.assign_port("n4", 4)
        cluster.start_nodes(["n4"])
        if "--control" not in sys.argv:
            log_message(cluster.run_cli("n4", "fault", "disk-delay", DELAY_MS))
        cluster.stop_node("n3", signal.SIGKILL)
        time.sleep(5)
        log_message(cluster.run_cli("n0", "node", "add", "n4"))
        counts = collections.Counter()
        deadline = time.monotonic() + 45
        while time.monotonic() < deadline:
            counts.update(read_keys(port, keys[:200]))
            write_keys(port, build_keys(f"report-{counts.total()}", 50))
            time.sleep(0.2)
        log_message(f"{dict(counts)}\n{cluster.run_cli('n0', 'status')[1]}")
        failed_count = counts.total() - counts["present"]
        return [f"{failed_count} of {counts.total()} quorum reads failed"] if failed_count else []


run_main(run_scenario)
