#!/usr/bin/env python3
"""A STALE read through the proxy must not fail because another connection is writing the same key.

Two of three nodes pause, so no write has a quorum. Gateways keep writing 5 keys, and dispatchers read them with
`KV.GET key STALE` on other connections. The third node holds every key, so each read must return a value
(promises J2, P3 and X6). Run it from the project root.

--control  the gateways write other keys than those that are read.
--node     sends the same load to the third node's port instead of the proxy.
"""
import collections
import random
import re
import sys
import time

from lib.clients_support import Proxy, run_threads
from lib.cluster import Cluster
from lib.harness import IS_CONTROL, build_keys, log_message, require_precondition, run_main, wait_until, write_keys

WRITER_COUNT = 30
READER_COUNT = 20
KEY_COUNT = 5
ROUND_COUNT = 3


def run_load(open_connection, read_keys, written_keys, duration_s):
    """Return the counts of the reads' results."""
    end_time = time.monotonic() + duration_s
    latencies_s = []

    def run_client(index):
        counts = collections.Counter()
        with open_connection() as connection:
            while time.monotonic() < end_time:
                time.sleep(random.uniform(0, 0.1))
                if index < WRITER_COUNT:
                    identity = ("WRITER", f"gateway-{index}", "SEQ", time.time_ns())
                    connection.execute_command("KV.PUT", written_keys[index % KEY_COUNT], "report", *identity)
                    continue
                start_time = time.monotonic()
                reply = connection.execute_command("KV.GET", random.choice(read_keys), "STALE")
                latencies_s.append(time.monotonic() - start_time)
                counts[re.sub(r"\d+", "N", reply)[:50] if isinstance(reply, str) else reply[2].decode()] += 1
        return counts

    counts = run_threads(run_client, WRITER_COUNT + READER_COUNT)
    latencies_s.sort()
    log_message(
        f"{dict(counts)}, latency median={latencies_s[len(latencies_s) // 2]:.3f} s, max={latencies_s[-1]:.3f} s"
    )
    return counts


def count_failures(counts):
    return sum(counts.values()) - counts["QUORUM"] - counts["STALE"]


def run_scenario():
    with Cluster() as cluster:
        cluster.form_cluster(3)
        read_keys = build_keys("vehicle", KEY_COUNT)
        written_keys = build_keys("other", KEY_COUNT) if IS_CONTROL else read_keys
        write_keys(cluster.ports["n0"], read_keys)
        with Proxy(cluster) as proxy:
            open_connection = (lambda: cluster.open_connection("n0")) if "--node" in sys.argv else proxy.open_connection
            run_load(open_connection, read_keys, written_keys, 4)
            counts = run_load(open_connection, read_keys, written_keys, 2)
            require_precondition(count_failures(counts) == 0, "reads fail without a fault")
            counts = collections.Counter()
            for _ in range(ROUND_COUNT):
                for node in ("n1", "n2"):
                    cluster.pause_node(node)
                counts += run_load(open_connection, read_keys, written_keys, 3)
                for node in ("n1", "n2"):
                    cluster.resume_node(node)
                require_precondition(
                    wait_until(cluster.is_healthy, 40), "the cluster is not healthy 40 s after SIGCONT"
                )
                run_load(open_connection, read_keys, written_keys, 2)
    failure_count = count_failures(counts)
    return [f"{failure_count} of {sum(counts.values())} STALE reads got an error"] if failure_count else []


if __name__ == "__main__":
    run_main(run_scenario)
