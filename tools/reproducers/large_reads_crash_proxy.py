#!/usr/bin/env python3
"""Reads of keys with large siblings must not terminate `weir proxy`. There is no fault.

Four keys have 48 siblings of 1 MiB, which is within every limit. 40 connections read them in pipelines of 4.
A read may get an error, but the proxy must keep running, as a node does (promises P11, X4 and X6).
All processes have the default settings. Run it from the project root.

--control  sends the same pipelines to a node's port instead of the proxy.
"""
import collections
import os
import time

from lib.clients_support import MAX_VALUE_BYTES, Proxy, get_reply_code, run_threads
from lib.cluster import Cluster
from lib.harness import IS_CONTROL, build_keys, log_message, require_precondition, run_main

SIBLING_COUNT = 48
CONNECTION_COUNT = 40
ROUND_COUNT = 15
ROUND_DURATION_S = 5


def run_round(open_connection, keys):
    """Return the counts of the reply codes."""
    end_time = time.monotonic() + ROUND_DURATION_S

    def read_keys(_index):
        counts = collections.Counter()
        with open_connection() as connection:
            while time.monotonic() < end_time:
                connection.send_commands([("KV.GET", key) for key in keys])
                counts.update(get_reply_code(connection.read_reply()) for _ in keys)
        return counts

    return dict(run_threads(read_keys, CONNECTION_COUNT))


def run_scenario():
    with Cluster() as cluster:
        cluster.use_default_configuration()
        cluster.form_cluster(3)
        keys = build_keys("image", 4)
        for key in keys:
            for index in range(SIBLING_COUNT):
                identity = ("WRITER", f"camera-{index}", "SEQ", 1)
                reply = cluster.execute_command("n0", "KV.PUT", key, os.urandom(MAX_VALUE_BYTES), *identity)
                require_precondition(reply in ("OK", "HINTED"), f"KV.PUT {key} got {reply}")
        with Proxy(cluster) as proxy:
            open_connection = (lambda: cluster.open_connection("n0")) if IS_CONTROL else proxy.open_connection
            for round_index in range(ROUND_COUNT):
                log_message(f"round {round_index}: {run_round(open_connection, keys)}")
                time.sleep(1)
                if proxy.get_exit_status() is not None:
                    return [
                        f"the proxy exited with status {proxy.get_exit_status()}: {proxy.read_log().splitlines()[-1]}"
                    ]
        return [f"node {node} exited with status {status}" for node, status in cluster.list_exited_nodes().items()]


if __name__ == "__main__":
    run_main(run_scenario)
