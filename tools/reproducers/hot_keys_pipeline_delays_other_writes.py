#!/usr/bin/env python3
"""One connection that pipelines KV.HOTKEYS must not delay the writes of other clients. There is no fault.

Each of three nodes has one connection with the read-only password that repeats pipelines of 100 KV.HOTKEYS.
Another client writes 1 KB every 20 ms. Its writes must succeed with a median below 50 ms (promises P11 and B4).
Reads of many distinct keys precede this, as on any busy node. The nodes have the default settings.
Run it from the project root.

--client-list  pipelines CLIENT LIST instead, with the client password and 6,000 idle connections on each node.
--control      pipelines KV.GET instead.
"""
import contextlib
import multiprocessing
import resource
import sys
import time

from lib.guards_support import WriteProbe, load_keys
from lib.guards_cluster import CLIENT_PASSWORD, READ_ONLY_PASSWORD, SecuredCluster
from lib.harness import IS_CONTROL, build_keys, log_message, run_main

USES_CLIENT_LIST = "--client-list" in sys.argv
COMMAND = ("KV.GET", "key") if IS_CONTROL else ("CLIENT", "LIST") if USES_CLIENT_LIST else ("KV.HOTKEYS",)
IDLE_CONNECTION_COUNT = 6000 if USES_CLIENT_LIST else 0
MAX_MEDIAN_MS = 50


def repeat_pipeline(cluster, node, barrier):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    idle_connections = [cluster.open_connection(node) for _ in range(IDLE_CONNECTION_COUNT)]
    connection = cluster.open_connection(node, CLIENT_PASSWORD if USES_CLIENT_LIST else READ_ONLY_PASSWORD)
    barrier.wait()
    barrier.wait()
    with contextlib.suppress(OSError):
        while True:
            connection.execute_pipeline([COMMAND] * 100)
    for idle_connection in idle_connections:
        idle_connection.close()


def run_scenario():
    with SecuredCluster() as cluster:
        nodes = cluster.form_cluster(3)
        for node in nodes:
            load_keys(cluster, node, build_keys(node, 2000))
        barrier = multiprocessing.Barrier(len(nodes) + 1, timeout=90)
        clients = [multiprocessing.Process(target=repeat_pipeline, args=(cluster, node, barrier)) for node in nodes]
        for client in clients:
            client.start()
        try:
            barrier.wait()
            for node in nodes:
                load_keys(cluster, node, build_keys(f"vehicle:{node}", 8000), value_bytes=100)
                cluster.execute_pipeline(node, [("KV.GET", key) for key in build_keys("parcel", 8000)])
            barrier.wait()
            with WriteProbe(lambda: cluster.open_connection("n0")) as probe:
                time.sleep(6)
        finally:
            for client in clients:
                client.kill()
        log_message(f"writes beside {' '.join(COMMAND)}: {probe.describe_result()}")
        failures = [f"{probe.count_failures()} writes failed"] if probe.count_failures() else []
        median_ms = probe.get_percentile_ms(0.5)
        return failures + ([f"the median write took {median_ms} ms"] if median_ms > MAX_MEDIAN_MS else [])


run_main(run_scenario)
