#!/usr/bin/env python3
"""While the only node of a third host is leaving, the failure of one other host refuses writes.

Hosts A and B run two nodes each, and host C one. The operator removes C's node, and host A fails before its transfers
finish. Three healthy nodes on two hosts remain, so every write must be acknowledged. `weir fault hang-transfer` only
stands for a removal that takes long. The hosts are 127.0.0.1 (B), 127.0.0.2 (A) and 127.0.0.3 (C).

--control lets the removal finish before host A fails.
--one-host kills host C too. The cluster still spans three hosts, so host B alone must acknowledge no write.
"""
import collections
import signal
import sys
import time

from lib.cluster import Cluster
from lib.harness import IS_CONTROL, build_keys, log_message, require_precondition, run_main, wait_until, write_keys

HOSTS = {"n0": "127.0.0.1", "n1": "127.0.0.1", "n2": "127.0.0.2", "n3": "127.0.0.2", "n4": "127.0.0.3"}
IS_ONE_HOST = "--one-host" in sys.argv


def run_scenario():
    with Cluster(["fault_injection.enabled=true", "transfer.stall_timeout_ms=off"]) as cluster:
        cluster.hosts.update(HOSTS)
        cluster.form_cluster(5)
        if not IS_CONTROL:
            log_message(cluster.run_cli("n0", "fault", "hang-transfer", "--node", "n4"))
        log_message(cluster.run_cli("n0", "node", "remove", "n4"))
        time.sleep(10)
        require_precondition(
            wait_until(
                lambda: cluster.get_metric("n0", "weir_ring_transfers") <= 1
                and len(cluster.get_status()["nodes"]) == (4 if IS_CONTROL else 5),
                90,
            ),
            "the other transfers did not finish within 90 s",
        )
        for name in ("n2", "n3", "n4") if IS_ONE_HOST else ("n2", "n3"):
            cluster.stop_node(name, signal.SIGKILL)
        counts = collections.Counter()
        for index in range(3):
            time.sleep(8)
            counts.update(write_keys(cluster.ports["n0"], build_keys(f"vehicle-{index}", 200)))
        log_message(f"{dict(counts)}\n{cluster.run_cli('n0', 'status')[1]}")
        acknowledged_count = counts["OK"] + counts["HINTED"]
        if IS_ONE_HOST:
            return [f"one host acknowledged {acknowledged_count} writes"] if acknowledged_count else []
        refused_count = counts.total() - acknowledged_count
        return [f"{refused_count} of {counts.total()} writes were refused"] if refused_count else []


run_main(run_scenario)
