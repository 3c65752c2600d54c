#!/usr/bin/env python3
"""A Java client must avoid a node with a slow link, also if the link was slow before the client started.

One of four nodes has a round trip of 1 s to the other nodes and the client. 10 s after its start, the client sends 200
writes per second without a WRITER, for 40 s. Three nodes are healthy, so none may fail (promises J8, A24 and M6). Run
it from the project root, as root.

--control  the client starts before the link becomes slow.
"""
import collections
import time

from lib.clients_link import DelayedLink
from lib.clients_paced_java import PacedJavaClient, count_failed_writes
from lib.harness import IS_CONTROL, log_message, run_main
from lib.namespaces import NamespaceCluster, enter_private_namespaces

SLOW_NODE = 3
ROUND_TRIP_MS = 1000
WRITES_PER_SECOND = 200
PERIOD_S = 10
PERIOD_COUNT = 4


def delay_link(link):
    link.set_conditions(ROUND_TRIP_MS)
    time.sleep(5)


def run_scenario():
    enter_private_namespaces()
    totals = collections.Counter()
    with NamespaceCluster(4) as cluster:
        cluster.form_ring()
        with DelayedLink(cluster, SLOW_NODE) as link:
            if not IS_CONTROL:
                delay_link(link)
            with PacedJavaClient(cluster) as client:
                if IS_CONTROL:
                    delay_link(link)
                client.run_writes(WRITES_PER_SECOND, PERIOD_S, has_writer=False)
                for _ in range(PERIOD_COUNT):
                    counts = client.run_writes(WRITES_PER_SECOND, PERIOD_S, has_writer=False)
                    log_message(counts)
                    totals.update(counts)
    failure_count, write_count = count_failed_writes(totals), WRITES_PER_SECOND * PERIOD_S * PERIOD_COUNT
    return [f"{failure_count} of {write_count} writes failed beside three healthy nodes"] if failure_count else []


if __name__ == "__main__":
    run_main(run_scenario)
