#!/usr/bin/env python3
"""Queued KV.SCAN commands with a long MATCH pattern must not terminate a node. There is no fault.

Up to 6 connections with the read-only password send KV.UNORDERED, 32 feed reads and 16,000 valid scans each,
one connection after the other, and do not read the replies yet. A command may get OVERLOADED, and a connection may be
closed, but the node must keep running (promise P11). The nodes have the default settings.
The number of queued commands depends on timing, so this repeats up to 4 times. Run it from the project root.

--pattern-bytes N  sets the length of the pattern: 256 by default, which is the documented limit.
--control          sends the same commands without MATCH.
"""
import contextlib
import time

from lib.guards_support import WriteProbe, get_option, load_keys
from lib.guards_cluster import READ_ONLY_PASSWORD, SecuredCluster
from lib.harness import IS_CONTROL, build_keys, encode_command, log_message, run_main

ROUND_COUNT = 4
CONNECTION_COUNT = 6
COMMAND_COUNT = 16_000


def run_scenario():
    pattern = "vehicle:".ljust(get_option("--pattern-bytes", 256), "*")
    command = ("KV.SCAN", "SLOTS", 0, 511) + (() if IS_CONTROL else ("MATCH", pattern))
    # The blocked reads delay the first page, so that more scans are parsed before the output is full.
    payload = encode_command(("KV.CHANGES", "NOW", "BLOCK", 2000, "MATCH", "alert:*")) * 32
    payload += encode_command(command) * COMMAND_COUNT
    with SecuredCluster() as cluster:
        for node in cluster.form_cluster(3):
            load_keys(cluster, node, build_keys(f"vehicle:{node}", 1000), value_bytes=8000)
        with WriteProbe(lambda: cluster.open_connection("n0")) as probe, contextlib.suppress(OSError):
            for round_index in range(ROUND_COUNT):
                log_message(f"round {round_index + 1}")
                with contextlib.ExitStack() as connections:
                    for _ in range(CONNECTION_COUNT):
                        connection = connections.enter_context(cluster.open_connection("n0", READ_ONLY_PASSWORD))
                        connection.execute_command("KV.UNORDERED")
                        connection.socket.sendall(payload)
                        time.sleep(1)
        log_message(f"writes of another client: {probe.describe_result()}")
        is_running = cluster.wait_for_ping("n0", 10)
        cluster.log_exit_causes()
        return [] if is_running else [f"n0 does not answer PING; exit statuses: {cluster.list_exited_nodes()}"]


run_main(run_scenario)
