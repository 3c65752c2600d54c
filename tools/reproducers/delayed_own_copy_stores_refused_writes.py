#!/usr/bin/env python3
"""A write that the only running replica refuses must not enter the key through a fallback.

Two replicas of a key with 64 siblings are stopped. The third coordinates 60 more writes without a writer. After the
restart, the key must have 64 siblings. --control coordinates them on a node that is no replica.
"""
import sys
import time

from lib.cluster import Cluster
from lib.harness import count_reply_codes, execute_commands, log_message, require_precondition, run_main, wait_until

KEY = "jobs"


def run_scenario():
    with Cluster() as cluster:
        names = cluster.form_cluster(4)
        replicas = [name.decode() for name in execute_commands(cluster.ports["n0"], [("KV.REPLICAS", KEY)])[0]]
        fallback = next(name for name in names if name not in replicas)
        port = cluster.ports[fallback if "--control" in sys.argv else replicas[0]]
        execute_commands(port, [("KV.PUT", KEY, f"old {index}") for index in range(64)], 1)
        for name in replicas[1:]:
            cluster.stop_node(name)
        time.sleep(5)
        replies = execute_commands(port, [("KV.PUT", KEY, f"new {index}") for index in range(60)], 1)
        log_message(f"the writes got {count_reply_codes(replies)}")
        cluster.start_nodes(replicas[1:])
        require_precondition(wait_until(cluster.is_healthy, 60), "not HEALTHY 60 s after the restart")
        sibling_count = len(execute_commands(port, [("KV.GET", KEY)])[0][1])
        return [] if sibling_count == 64 else [f"the key has {sibling_count} siblings"]


if __name__ == "__main__":
    run_main(run_scenario)
