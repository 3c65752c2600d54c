#!/usr/bin/env python3
"""Writes of 1 MiB with a WRITER must survive the pause of one of three nodes, through `weir proxy`.

The application host has a link of 200 Mbit/s. 6 connections write values of 1 MiB, each waiting for its reply.
One node is paused for about 2 s at a time. The other two can store every write, so none may fail (promises X3,
J8 and M6). All processes have the default settings. Needs root and a tbf qdisc. Run it from the project root.

--control  pauses no node.
--node     sends the same load to the port of a node that keeps running, instead of the proxy.
"""
import collections
import os
import re
import subprocess
import sys
import threading
import time

from lib.clients_support import MAX_VALUE_BYTES, Proxy, enter_network_namespace, run_threads
from lib.harness import IS_CONTROL, log_message, require_precondition, run_main
from lib.namespaces import NamespaceCluster, enter_private_namespaces

APPLICATION_INDEX = 50
LINK_RATE = "200mbit"
CONNECTION_COUNT = 6
ROUND_COUNT = 16
VALUE = os.urandom(MAX_VALUE_BYTES)


def write_values(open_connection, duration_s, interval_s=0):
    """Return the counts of the replies."""
    end_time = time.monotonic() + duration_s

    def run_writer(index):
        counts = collections.Counter()
        with open_connection() as connection:
            while time.monotonic() < end_time:
                start_time = time.monotonic()
                identity = ("WRITER", "camera", "SEQ", time.time_ns())
                reply = connection.execute_command("KV.PUT", f"image:{index}", VALUE, *identity)
                counts[re.sub(r"\d{3,}", "N", reply)[:100]] += 1
                time.sleep(max(0, start_time + interval_s - time.monotonic()))
        return counts

    return run_threads(run_writer, CONNECTION_COUNT)


def count_failures(counts):
    return sum(counts.values()) - counts["OK"] - counts["HINTED"]


def run_scenario():
    total_counts = collections.Counter()
    with NamespaceCluster(3) as cluster:
        cluster.use_default_configuration()
        cluster.get_namespace_prefix(APPLICATION_INDEX)
        cluster.form_ring()
        enter_network_namespace(cluster.namespaces[APPLICATION_INDEX].pid)
        shaping = f"tc qdisc add dev eth0 root tbf rate {LINK_RATE} burst 256k latency 50ms"
        require_precondition(subprocess.run(shaping.split()).returncode == 0, "tc cannot add a tbf qdisc")
        with Proxy(cluster, port=7379) as proxy:
            open_connection = (lambda: cluster.open_connection(0)) if "--node" in sys.argv else proxy.open_connection
            log_message(f"warm-up: {dict(write_values(open_connection, 6, 0.5))}")
            require_precondition(count_failures(write_values(open_connection, 2)) == 0, "writes fail without a fault")
            for round_index in range(ROUND_COUNT):
                node = 1 + round_index % 2
                if not IS_CONTROL:
                    threading.Timer(0.7, cluster.pause_node, [node]).start()
                counts = write_values(open_connection, 2.5)
                cluster.resume_node(node)
                log_message(f"round {round_index}: {dict(counts)}")
                total_counts += counts
                if count_failures(counts):
                    break
                time.sleep(7)
    failure_count = count_failures(total_counts)
    return [f"{failure_count} of {sum(total_counts.values())} writes failed"] if failure_count else []


if __name__ == "__main__":
    enter_private_namespaces()
    run_main(run_scenario)
