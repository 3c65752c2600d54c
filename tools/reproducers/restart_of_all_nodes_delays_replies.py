#!/usr/bin/env python3
"""After all nodes restart, every write must get its answer within 2 s.

Five nodes with the default settings share 8 cores, or 2 with --two-cores. Each gets the fleet's 3,300 writes/s from the
moment at which it accepts a connection. --control first lets the nodes warm up under that load.
"""
import os
import signal
import socket
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import Cluster
from harness.resp import HOST, encode_command, read_reply
from harness.scenario import build_put, log_message, run_main, wait_until

CORE_COUNT = 2 if "--two-cores" in sys.argv else 8
BATCH_SIZE = 66
BATCH_INTERVAL_S = 0.02
BATCH_COUNT = 750


def measure_slowest_reply(port):
    """Returns the longest time in seconds from a write's send to its reply."""
    connections = []
    wait_until(lambda: connections.append(socket.create_connection((HOST, port), 60)) or True, 120, 0.02)
    send_times = []

    def send_batches(connection):
        start_time = time.monotonic()
        for batch_index in range(BATCH_COUNT):
            keys = (f"{port}:{batch_index}:{index}" for index in range(BATCH_SIZE))
            batch = b"".join(encode_command(build_put(key, time.time_ns())) for key in keys)
            time.sleep(max(0, start_time + batch_index * BATCH_INTERVAL_S - time.monotonic()))
            send_times.append(time.monotonic())
            connection.sendall(batch)

    with connections[0] as connection, connection.makefile("rb") as stream:
        threading.Thread(target=send_batches, args=[connection], daemon=True).start()
        slowest_s = 0
        for index in range(BATCH_COUNT * BATCH_SIZE):
            read_reply(stream)
            slowest_s = max(slowest_s, time.monotonic() - send_times[index // BATCH_SIZE])
        return round(slowest_s, 2)


def run_scenario():
    with Cluster() as cluster, ThreadPoolExecutor(5) as executor:
        cluster.use_default_configuration()
        cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[:CORE_COUNT]))
        cluster.command_prefixes.default_factory = lambda: ["taskset", "-c", cores]
        names = cluster.form_cluster(5)
        run_load = lambda: dict(zip(names, executor.map(measure_slowest_reply, cluster.ports.values())))
        log_message(f"slowest replies of the new cluster: {run_load()}")
        if "--control" in sys.argv:
            for _ in range(4):
                run_load()
        else:
            for name in names:
                cluster.stop_node(name, signal.SIGKILL)
            for name in names:
                cluster.start_node(name)
        slowest_times_s = run_load()
        log_message(f"slowest replies: {slowest_times_s}")
    return [f"{name} answered after {time_s} s" for name, time_s in slowest_times_s.items() if time_s > 2]


if __name__ == "__main__":
    run_main(run_scenario)
