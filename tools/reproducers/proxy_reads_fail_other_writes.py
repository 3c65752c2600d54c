#!/usr/bin/env python3
"""One proxy client's reads of large values must not fail the small writes of its other clients.

The application host has a link of 500 Mbit/s to three healthy nodes, and runs `weir proxy`. 40 connections
each read values of 1 MiB in pipelines of 8. Another connection writes 1 KB with a WRITER every 20 ms.
Every write must be acknowledged, as it is on a node's port (promises P11 and X6). Needs root and a tbf qdisc.
Run it from the project root.

--reads    checks the reads instead: those beyond the link's capacity must be refused, and few may time out.
--control  sends the same load over the same link to a node's port instead of the proxy.
"""
import collections
import os
import random
import subprocess
import sys
import threading
import time

from harness.clients_support import MAX_VALUE_BYTES, Proxy, enter_network_namespace, get_reply_code, run_threads
from harness.namespaces import NamespaceCluster, enter_private_namespaces
from harness.scenario import IS_CONTROL, build_keys, build_put, log_message, require_precondition, run_main

APPLICATION_INDEX = 50
LINK_RATE = "500mbit"
READER_COUNT = 40
PIPELINE_DEPTH = 8
CHECKS_READS = "--reads" in sys.argv


def run_load(open_connection, keys, reader_count, duration_s):
    """Return the counts of the writes' reply codes, or of the reads' with --reads."""
    end_time = time.monotonic() + duration_s
    write_counts, latencies_s, error_texts = collections.Counter(), [], set()

    def write_reports():
        with open_connection() as connection:
            while time.monotonic() < end_time:
                start_time = time.monotonic()
                reply = connection.execute_command(*build_put(f"report:{time.time_ns()}"))
                latencies_s.append(time.monotonic() - start_time)
                write_counts[get_reply_code(reply)] += 1
                error_texts.update([reply[:70]] if " " in reply else [])
                time.sleep(0.02)

    def read_values(_index):
        counts = collections.Counter()
        with open_connection() as connection:
            while time.monotonic() < end_time:
                replies = connection.execute_pipeline([("GET", key) for key in random.sample(keys, PIPELINE_DEPTH)])
                counts.update(map(get_reply_code, replies))
        return counts

    writer = threading.Thread(target=write_reports)
    writer.start()
    read_counts = run_threads(read_values, reader_count)
    writer.join()
    latencies_s.sort()
    log_message(
        f"reader_count={reader_count}: reads={dict(read_counts)}, writes={dict(write_counts)}, write latency"
        f" median={latencies_s[len(latencies_s) // 2]:.3f} s, max={latencies_s[-1]:.3f} s {sorted(error_texts)[:3]}"
    )
    return read_counts if CHECKS_READS and reader_count else write_counts


def count_failures(counts):
    return sum(counts.values()) - counts["OK"] - counts["HINTED"]


def run_scenario():
    with NamespaceCluster(3) as cluster:
        cluster.use_default_configuration()
        cluster.get_namespace_prefix(APPLICATION_INDEX)
        cluster.form_ring()
        keys = build_keys("image", 40)
        for key in keys:
            reply = cluster.execute_command(0, "KV.PUT", key, os.urandom(MAX_VALUE_BYTES), "WRITER", "w", "SEQ", 1)
            require_precondition(reply in ("OK", "HINTED"), f"KV.PUT {key} got {reply}")
        shaping = f"tc qdisc add dev v{APPLICATION_INDEX} root tbf rate {LINK_RATE} burst 256k latency 50ms"
        require_precondition(subprocess.run(shaping.split()).returncode == 0, "tc cannot add a tbf qdisc")
        enter_network_namespace(cluster.namespaces[APPLICATION_INDEX].pid)
        require_precondition(cluster.wait_for_ping(0), "n0 is unreachable from the application host")
        with Proxy(cluster, port=7379) as proxy:
            open_connection = (
                (lambda: cluster.open_connection(0, timeout_s=60)) if IS_CONTROL else proxy.open_connection
            )
            run_load(open_connection, keys, 1, 4)
            require_precondition(
                count_failures(run_load(open_connection, keys, 0, 3)) == 0, "writes fail without readers"
            )
            counts = run_load(open_connection, keys, READER_COUNT, 20)
    if CHECKS_READS:
        timeout_count = counts["UNAVAILABLE"]
        success_count = sum(counts.values()) - timeout_count - counts["OVERLOADED"]
        return (
            [f"{timeout_count} reads timed out, and {success_count} succeeded"]
            if 2 * timeout_count > success_count
            else []
        )
    failure_count = count_failures(counts)
    return [f"{failure_count} of {sum(counts.values())} writes failed on a healthy cluster"] if failure_count else []


if __name__ == "__main__":
    enter_private_namespaces()
    run_main(run_scenario)
