#!/usr/bin/env python3
"""HTTP writes with heads near the documented limits must not end a node, also above http.max_connections.

It opens 1,536 authenticated writers, each with a header of 100,000 bytes and an incomplete body, at a small node.
--uri puts 60,000 bytes into the URI instead. --control uses short heads.
"""
import socket
import sys
import time
from contextlib import ExitStack, suppress

from lib.guards_cluster import CLIENT_PASSWORD, SecuredCluster
from lib.harness import IS_CONTROL, build_put, run_main

WRITER_COUNT = 1536
URI_BYTES = 60_000 if "--uri" in sys.argv and not IS_CONTROL else 10
HEADER_BYTES = 10 if "--uri" in sys.argv or IS_CONTROL else 100_000


def run_scenario():
    with SecuredCluster(["jvm.warm_up=false"], is_small=True) as cluster, ExitStack() as clients:
        cluster.form_cluster(3)
        host, port = cluster.get_address("n0")
        request = (
            f"PUT /v1/kv/k?context={'A' * URI_BYTES} HTTP/1.1\r\nHost: {host}\r\n"
            f"Authorization: Bearer {CLIENT_PASSWORD}\r\nCookie: {'b' * HEADER_BYTES}\r\n"
            f"Content-Length: 8100\r\n\r\n{'x' * 8000}"
        ).encode()
        for _ in range(WRITER_COUNT):
            with suppress(OSError):  # The node may close a connection above its limits.
                clients.enter_context(socket.create_connection((host, port + 1), 5)).sendall(request)
            time.sleep(0.002)
        time.sleep(3)
        cluster.log_exit_causes()
        if cluster.list_exited_nodes():
            return ["n0 exited"]
        reply = cluster.execute_command("n0", *build_put("k"))
        return [] if reply in ("OK", "HINTED") else [f"a write got {reply}"]


run_main(run_scenario)
