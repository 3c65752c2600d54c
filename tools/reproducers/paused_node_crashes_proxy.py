#!/usr/bin/env python3
"""`weir proxy` must keep running if one node pauses while its clients read values of 1 MiB.

Three nodes and the proxy have the default settings. One node gets SIGSTOP, and 200 connections then each
send one KV.MGET of 4 keys. A read may get an error, but the proxy must not exit (promises X3, X4 and X6).
Run it from the project root.

--control  pauses no node.
"""
import collections
import contextlib
import os
import time

from lib.clients_support import MAX_VALUE_BYTES, Proxy, get_reply_code, run_threads
from lib.cluster import Cluster
from lib.harness import IS_CONTROL, build_keys, log_message, require_precondition, run_main

CONNECTION_COUNT = 200
KEYS_PER_COMMAND = 4
ROUND_COUNT = 4


def read_values(proxy, keys, start_fault):
    """Send one KV.MGET per connection after start_fault(), and return the counts of the keys' reply codes."""
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(proxy.open_connection()) for _ in range(CONNECTION_COUNT)]
        for index in range(100):
            connections[0].execute_command("KV.GET", f"absent:{index}")
        start_fault()
        for index, connection in enumerate(connections):
            connection.send_commands([("KV.MGET", *(keys * 2)[index % len(keys) :][:KEYS_PER_COMMAND])])

        def count_reply_codes(index):
            reply = connections[index].read_reply()
            return collections.Counter(map(get_reply_code, [reply] if isinstance(reply, str) else reply))

        return dict(run_threads(count_reply_codes, CONNECTION_COUNT))


def run_scenario():
    with Cluster() as cluster:
        cluster.use_default_configuration()
        cluster.form_cluster(3)
        keys = build_keys("image", 40)
        for key in keys:
            reply = cluster.execute_command("n0", "KV.PUT", key, os.urandom(MAX_VALUE_BYTES), "WRITER", "w", "SEQ", 1)
            require_precondition(reply in ("OK", "HINTED"), f"KV.PUT {key} got {reply}")
        with Proxy(cluster) as proxy:
            for is_paused in [False] * 2 + [not IS_CONTROL] * ROUND_COUNT:
                counts = read_values(proxy, keys, lambda: is_paused and cluster.pause_node("n2"))
                cluster.resume_node("n2")
                log_message(f"is_paused={is_paused}: {counts}")
                time.sleep(4)
                if proxy.get_exit_status() is not None:
                    return [
                        f"the proxy exited with status {proxy.get_exit_status()}: {proxy.read_log().splitlines()[-1]}"
                    ]
    return []


if __name__ == "__main__":
    run_main(run_scenario)
