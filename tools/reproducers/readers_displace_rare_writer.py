#!/usr/bin/env python3
"""Readers that reach client.max_connections must not take the write connections of an application that is connected.

A gateway has its own connection to a node. A proxy and a Java client read all the time. All three write, and then not
for 95 s. More readers than client.max_connections then connect to each node, and poll once a second.
The next writes must be acknowledged, as in 0.4.0.

--control  all three write every 20 s.
"""
import collections
import contextlib
import threading
import time

from lib.clients_paced_java import PacedJavaClient, count_failed_writes
from lib.clients_support import Proxy, get_reply_code
from lib.cluster import Cluster
from lib.harness import IS_CONTROL, build_keys, build_put, log_message, require_precondition, run_main

MAX_CONNECTION_COUNT = 40
# Between the 60 s after which a writer is displaced, and the first heartbeat at 120 s.
IDLE_DURATION_S = 95
WRITE_COUNT = 20


def poll_key(open_connection, counts, stop_event):
    while not stop_event.is_set():
        with contextlib.suppress(OSError), open_connection() as connection:
            while not stop_event.is_set():
                counts[get_reply_code(connection.execute_command("KV.GET", "report:0"))] += 1
                stop_event.wait(1)
        stop_event.wait(1)


class Writer:
    """Keeps one connection, and opens another after an error."""

    def __init__(self, open_connection):
        self.open_connection = open_connection
        self.connection = None
        self.sequence = 0

    def write_reports(self, interval_s=0):
        self.sequence += 1
        counts = collections.Counter()
        for key in build_keys("report", WRITE_COUNT):
            try:
                self.connection = self.connection or self.open_connection()
                reply = self.connection.execute_command(*build_put(f"{key}:{id(self)}", self.sequence))
            except OSError as error:
                self.connection, reply = None, type(error).__name__
            counts["OK" if reply == "HINTED" else reply[:130]] += 1
            time.sleep(interval_s)
        return counts


def run_scenario():
    with Cluster([f"client.max_connections={MAX_CONNECTION_COUNT}"]) as cluster:
        nodes = cluster.form_cluster(3, 8, 120)
        with Proxy(cluster) as proxy, PacedJavaClient(cluster) as client:
            stop_event = threading.Event()
            proxy_reads, node_reads = collections.Counter(), collections.Counter()

            def start_reader(open_connection, counts):
                threading.Thread(target=poll_key, args=(open_connection, counts, stop_event), daemon=True).start()

            start_reader(proxy.open_connection, proxy_reads)
            writers = {"proxy": Writer(proxy.open_connection), "gateway": Writer(lambda: cluster.open_connection("n0"))}
            for writer in writers.values():
                writer.write_reports()
                require_precondition(writer.write_reports()["OK"] == WRITE_COUNT, "writes fail without readers")
            client.run_writes(100, 2)
            for elapsed_s in range(5, IDLE_DURATION_S + 1, 5):
                time.sleep(5)
                client.check_results()
                if IS_CONTROL and elapsed_s % 20 == 0:
                    client.run_writes(100, 1)
                    for writer in writers.values():
                        writer.write_reports()
            for node in nodes:
                for _ in range(MAX_CONNECTION_COUNT + 5):
                    start_reader(lambda node=node: cluster.open_connection(node), node_reads)
            time.sleep(3)
            proxy_reads.clear()
            results = {name: writer.write_reports(0.25) for name, writer in writers.items()}
            java_counts = client.run_writes(WRITE_COUNT // 2, 2)
            log_message(f"java_writes={java_counts}")
            results["Java client"] = collections.Counter(OK=WRITE_COUNT - count_failed_writes(java_counts))
            stop_event.set()
    log_message(f"writes={results}, proxy_reads={dict(proxy_reads)}, node_reads={dict(node_reads)}")
    return [
        f"{WRITE_COUNT - counts['OK']} of {WRITE_COUNT} writes of the {name} failed"
        for name, counts in results.items()
        if counts["OK"] < WRITE_COUNT
    ]


if __name__ == "__main__":
    run_main(run_scenario)
