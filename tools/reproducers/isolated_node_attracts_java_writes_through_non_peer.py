#!/usr/bin/env python3
"""The Java client must stop sending writes without a writer to a node that is cut off from all other nodes.

The client refreshes its topology from a random member. A member that shares no partition with the isolated node lists it
first in CLUSTER SLOTTABLE, so the client returns to it, and these writes get UNAVAILABLE until a later refresh.

The script isolates one of 6 nodes (--large: 18), waits 15 s under load, and then counts the failures of 6,000 read-modify-writes.
--control uses 4 nodes, which are all peers of each other.
"""
import collections
import sys

from lib.clients_java import JavaClient
from lib.harness import log_message, require_precondition, run_main
from lib.namespaces import NamespaceCluster, enter_private_namespaces

NODE_COUNT = 4 if "--control" in sys.argv else 18 if "--large" in sys.argv else 6
ISOLATED_INDEX = 1
OPERATION_COUNT = 6000


def list_misleading_nodes(cluster):
    host = cluster.get_address(ISOLATED_INDEX)[0].encode()
    return [
        index
        for index in cluster.members
        if index != ISOLATED_INDEX
        and any(entry[2][0] == host for entry in cluster.execute_command(index, "CLUSTER", "SLOTS"))
    ]


def run_scenario():
    enter_private_namespaces()
    with NamespaceCluster(NODE_COUNT, partition_count=512) as cluster:
        cluster.form_ring()
        with JavaClient(cluster.directory, "%s:%d" % cluster.get_address(0)) as client:
            client.run_operation("read_modify_write", "warm-up", 800)
            counts = client.run_operation("read_modify_write", "healthy", 300)
            require_precondition(set(counts) <= {"OK", "HINTED"}, f"failures without a fault: {counts}")
            cluster.block_links([ISOLATED_INDEX], cluster.members)
            log_message(f"first 15 s of the fault: {client.run_operation('read_modify_write', 'start', 1500)}")
            totals = collections.Counter()
            for index in range(OPERATION_COUNT // 1000):
                counts = client.run_operation("read_modify_write", f"round-{index}", 1000)
                log_message(f"round {index}: {counts}; nodes that list it first: {list_misleading_nodes(cluster)}")
                totals.update(counts)
            log_message(client.run_operation("statistics"))
    failure_count = OPERATION_COUNT - totals["OK"] - totals["HINTED"]
    return [f"{failure_count} of {OPERATION_COUNT} operations failed; expected 0"] if failure_count else []


if __name__ == "__main__":
    run_main(run_scenario)
