#!/usr/bin/env python3
"""A removed node passes the usual HAProxy check for Redis (PONG and role:master) and refuses every write.

--control omits the removal.
"""
import sys

from harness.cluster import Cluster
from harness.scenario import build_keys, execute_commands, require_precondition, run_main, wait_until, write_keys


def count_refused_writes(port):
    """Return the error replies by code that a balancer's clients get from port. A failed check sends it no write."""
    try:
        ping_reply, info_reply = execute_commands(port, [("PING",), ("INFO", "replication")])
        if ping_reply != "PONG" or "role:master" not in str(info_reply):
            return {}
        reply_counts = write_keys(port, build_keys("vehicle", 100))
    except OSError:
        return {}
    return {code: count for code, count in reply_counts.items() if code not in ("OK", "HINTED")}


def run_scenario():
    with Cluster() as cluster:
        cluster.form_cluster(4)
        port = cluster.ports["n3"]
        if "--control" not in sys.argv:
            exit_status, output = cluster.run_cli("n0", "node", "remove", "n3")
            require_precondition(exit_status == 0, f"node remove failed: {output}")
            require_precondition(
                wait_until(
                    lambda: b":%d@" % port not in execute_commands(cluster.ports["n0"], [("CLUSTER", "NODES")])[0], 90
                ),
                "n3 is still a member 90 s after node remove",
            )
        if wait_until(lambda: not count_refused_writes(port), 20):
            return []
        return [f"n3 answers PONG and role:master, but 100 writes got {count_refused_writes(port)}"]


run_main(run_scenario)
