#!/usr/bin/env python3
"""HTTP requests within the documented limits must not end a node.

The default case has no password: each connection sends GET /healthz with a URI of 79,000 bytes and an unfinished chunked body.
--trailer sends authenticated PUTs with that URI and an unfinished trailer of 79,000 bytes.
--stream opens change feed streams with a URI of 1,000,000 bytes, one at a time, with the read-only password.
--default uses the default heap and settings. --control uses 10 bytes instead.
"""
import socket
import sys
import time
from contextlib import ExitStack, suppress

from harness.guards_cluster import CLIENT_PASSWORD, READ_ONLY_PASSWORD, SecuredCluster
from harness.scenario import IS_CONTROL, build_put, log_message, run_main

IS_STREAM = "--stream" in sys.argv
CONNECTION_COUNT = 500 if IS_STREAM else 1536
PADDING = "A" * (10 if IS_CONTROL else 1_000_000 if IS_STREAM else 79_000)


def build_request(host):
    if IS_STREAM:
        return (
            f"GET /v1/changes?cursor={PADDING} HTTP/1.1\r\nHost: {host}\r\nAuthorization: Bearer {READ_ONLY_PASSWORD}\r\n"
            "Accept: text/event-stream\r\nLast-Event-ID: NOW\r\n\r\n"
        )
    if "--trailer" in sys.argv:
        return (
            f"PUT /v1/kv/k?context={PADDING} HTTP/1.1\r\nHost: {host}\r\nAuthorization: Bearer {CLIENT_PASSWORD}\r\n"
            f"Transfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\nA: {PADDING}\r\nB: c\r\nC"
        )
    return f"GET /healthz?a={PADDING} HTTP/1.1\r\nHost: {host}\r\nTransfer-Encoding: chunked\r\n\r\n"


def run_scenario():
    with SecuredCluster(["jvm.warm_up=false"], "--default" not in sys.argv) as cluster, ExitStack() as clients:
        cluster.form_cluster(3)
        host, port = cluster.get_address("n0")
        request = build_request(host).encode()
        for connection_count in range(1, CONNECTION_COUNT + 1):
            with suppress(OSError):  # The node may close a connection above its limits.
                client = clients.enter_context(socket.create_connection((host, port + 1), 5))
                client.sendall(request)
                if IS_STREAM:
                    client.recv(1)
            if cluster.list_exited_nodes():
                break
            time.sleep(0.003)
        time.sleep(3)
        log_message(f"connection_count={connection_count}")
        cluster.log_exit_causes()
        if cluster.list_exited_nodes():
            return ["n0 exited"]
        reply = cluster.execute_command("n0", *build_put("k"))
        return [] if reply in ("OK", "HINTED") else [f"a write got {reply}"]


run_main(run_scenario)
