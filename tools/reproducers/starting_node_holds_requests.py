#!/usr/bin/env python3
"""A restarting node that accepts a connection must answer a write on it within 2 s, also on a single core.

--control sends the write after the node has answered a PING.
"""
import os
import signal
import socket
import sys
import time

from lib.cluster import Cluster
from lib.harness import HOST, build_put, execute_commands, log_message, run_main, wait_until


def run_scenario():
    with Cluster() as cluster:
        cluster.use_default_configuration()
        cluster.form_cluster(3, 256)
        port = cluster.ports["n0"]
        cluster.stop_node("n0", signal.SIGKILL)
        cluster.command_prefixes["n0"] = ["taskset", "-c", str(max(os.sched_getaffinity(0)))]
        cluster.start_node("n0")
        wait_until(lambda: socket.create_connection((HOST, port)).close() or True, 120, 0.01)
        if "--control" in sys.argv:
            execute_commands(port, [("PING",)])
        start_time = time.monotonic()
        reply = execute_commands(port, [build_put("status")])[0]
        elapsed_s = time.monotonic() - start_time
        log_message(f"{reply} after {elapsed_s:.2f} s")
    return [f"the write was answered after {elapsed_s:.2f} s"] if elapsed_s > 2 else []


if __name__ == "__main__":
    run_main(run_scenario)
