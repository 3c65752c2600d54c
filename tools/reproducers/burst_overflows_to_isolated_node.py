#!/usr/bin/env python3
"""A burst of Java writes must not go to a node that has long been cut off from its peers.

Every slot table lists that node last, but it answers PING, so the client keeps it HEALTHY. `Router.selectBest` prefers it
whenever the send windows of the other two replicas are closed, and `UNAVAILABLE` starts no cool-down.

The script isolates one of 3 nodes, waits 15 s, and sends bursts of 2,000 writes of 1 KB without a writer.
--control kills the node instead.
"""
import collections
import sys
import time

from lib.clients_java import JavaClient
from lib.harness import log_message, run_main
from lib.namespaces import NamespaceCluster, enter_private_namespaces

ROUND_COUNT = 5
KEY_COUNT = 2000


def run_scenario():
    enter_private_namespaces()
    with NamespaceCluster(3) as cluster:
        cluster.form_ring()
        with JavaClient(cluster.directory, "%s:%d" % cluster.get_address(0)) as client:
            for index in range(6):
                counts = client.run_operation("put_without_writer", f"warm-up-{index}", KEY_COUNT, 1000)
            log_message(f"no fault: {counts}")
            if "--control" in sys.argv:
                cluster.kill_node(1)
            else:
                cluster.block_links([1], cluster.members)
            time.sleep(15)
            log_message(f"first replicas: {client.run_operation('first_replicas', 'key', 300)}")
            totals = collections.Counter()
            for index in range(ROUND_COUNT):
                counts = client.run_operation("put_without_writer", f"round-{index}", KEY_COUNT, 1000)
                log_message(f"round {index}: {counts}")
                totals.update(counts)
            for index in range(3):
                counts = client.run_operation("put_with_writer", f"large-{index}", 100, 20_000)
                log_message(f"20 KB values with a writer: {counts} in {client.elapsed_ms} ms")
    failure_count = ROUND_COUNT * KEY_COUNT - totals["OK"] - totals["HINTED"]
    return [f"{failure_count} of {ROUND_COUNT * KEY_COUNT} writes failed; expected 0"] if failure_count else []


if __name__ == "__main__":
    run_main(run_scenario)
