#!/usr/bin/env python3
"""With one of 3 nodes cut off from its peers, `multiGet` must read every key from the other two.

The script reads 3,000 values of 10 KB in each round. --control kills the node instead.
"""
import collections
import sys
import time

from lib.clients_java import JavaClient
from lib.harness import log_message, require_precondition, run_main
from lib.namespaces import NamespaceCluster, enter_private_namespaces

ROUND_COUNT = 30
KEY_COUNT = 3000
VALUE_BYTES = 10_000


def read_rounds(client, phase):
    totals = collections.Counter()
    elapsed_ms = []
    for _ in range(ROUND_COUNT):
        totals.update(client.run_operation("multi_get", "key", KEY_COUNT))
        elapsed_ms.append(client.elapsed_ms)
    log_message(f"{phase}: {dict(totals)}; a round took {min(elapsed_ms)} to {max(elapsed_ms)} ms")
    return ROUND_COUNT * KEY_COUNT - totals["QUORUM present"]


def run_scenario():
    enter_private_namespaces()
    with NamespaceCluster(3) as cluster:
        cluster.form_ring()
        with JavaClient(cluster.directory, "%s:%d" % cluster.get_address(0)) as client:
            require_precondition(
                any(
                    set(client.run_operation("put_with_writer", "key", KEY_COUNT, VALUE_BYTES)) <= {"OK", "HINTED"}
                    for _ in range(10)
                ),
                "the keys could not be written",
            )
            read_rounds(client, "warm-up")
            if "--control" in sys.argv:
                cluster.kill_node(1)
            else:
                cluster.block_links([1], cluster.members)
            time.sleep(15)
            failure_count = read_rounds(client, "fault")
    return [f"{failure_count} of {ROUND_COUNT * KEY_COUNT} reads failed; expected 0"] if failure_count else []


if __name__ == "__main__":
    run_main(run_scenario)
