#!/usr/bin/env python3
"""A lasting increase of the round trip must not make a Java client refuse a load that the link and the nodes carry.

The client writes 2,000 values of 4 KB per second to a healthy cluster. Its link's round trip then rises from under
1 ms to 150 ms, as after a route change, with no packet loss. After 20 s in which it can adapt, at most 1% of its writes
may fail (promises M6, J6 and J9). Run it from the project root, as root.

--control  the link has the round trip of 150 ms before the client starts.
"""
from lib.clients_link import DelayedLink
from lib.clients_paced_java import PacedJavaClient, count_failed_writes
from lib.harness import IS_CONTROL, log_message, require_precondition, run_main
from lib.namespaces import NamespaceCluster, enter_private_namespaces

CLIENT_INDEX = 50
ROUND_TRIP_MS = 150
WRITES_PER_SECOND = 2000
VALUE_BYTES = 4000
PERIOD_S = 10


def measure_failure_fraction(client, label):
    counts = client.run_writes(WRITES_PER_SECOND, PERIOD_S, value_bytes=VALUE_BYTES)
    log_message(f"{label}: {counts}")
    return count_failed_writes(counts) / (WRITES_PER_SECOND * PERIOD_S)


def run_scenario():
    enter_private_namespaces()
    with NamespaceCluster(3) as cluster:
        cluster.form_ring()
        with DelayedLink(cluster, CLIENT_INDEX) as link:
            link.set_conditions(ROUND_TRIP_MS if IS_CONTROL else 0)
            with PacedJavaClient(cluster, link.command_prefix) as client:
                measure_failure_fraction(client, "warm-up")
                link.set_conditions(ROUND_TRIP_MS)
                for _ in range(2):
                    measure_failure_fraction(client, "adaptation")
                fraction = min(measure_failure_fraction(client, "measurement") for _ in range(2))
            if fraction <= 0.01:
                return []
            with PacedJavaClient(cluster, link.command_prefix) as client:
                measure_failure_fraction(client, "warm-up of a new client")
                new_fraction = measure_failure_fraction(client, "new client")
    require_precondition(new_fraction <= 0.01, f"a new client also fails {new_fraction:.1%} of its writes")
    return [f"{fraction:.1%} of the writes still fail after 30 s; a new client fails {new_fraction:.1%}"]


if __name__ == "__main__":
    run_main(run_scenario)
