#!/usr/bin/env python3
"""HTTP clients that read a batch of keys slowly must not terminate a node. There is no fault.

256 keys have 60 siblings of 1 byte each, from writers whose ids have 36 bytes, like a UUID. Up to 400 connections with
the read-only password open one after the other. Each sends one `GET /v1/kv?key=...` for these keys, and reads only
the status line of the reply. A request may get OVERLOADED, but the node must keep running (promises P11 and P12).
The nodes have the default settings. Run it from the project root.

--siblings N  sets the number of siblings of each key.
--control     gives each key one sibling of 9,000 bytes, so that a reply has the same size, 3 MB.
"""
import collections
import contextlib

from lib.guards_support import WriteProbe, get_option
from lib.connection import open_socket
from lib.guards_cluster import READ_ONLY_PASSWORD, SecuredCluster
from lib.harness import IS_CONTROL, build_keys, count_reply_codes, log_message, require_precondition, run_main

CONNECTION_COUNT = 400
KEYS = build_keys("route", 256)
PATH = "/v1/kv?" + "&".join(f"key={key}" for key in KEYS)
REQUEST = f"GET {PATH} HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {READ_ONLY_PASSWORD}\r\n\r\n".encode()


def run_scenario():
    value = "x" * (9000 if IS_CONTROL else 1)
    with SecuredCluster() as cluster:
        cluster.form_cluster(3)
        for index in range(1 if IS_CONTROL else get_option("--siblings", 60)):
            commands = [("KV.PUT", key, value, "WRITER", f"{index:036}", "SEQ", 1) for key in KEYS]
            counts = count_reply_codes(cluster.execute_pipeline("n0", commands))
            require_precondition(set(counts) <= {"OK", "HINTED"}, f"the writes got {counts}")
        log_message(f"a reply has {len(cluster.send_http('n0', 'GET', PATH, READ_ONLY_PASSWORD)[1])} bytes")
        clients, status_counts = [], collections.Counter()
        with WriteProbe(lambda: cluster.open_connection("n0")) as probe, contextlib.suppress(OSError):
            while len(clients) < CONNECTION_COUNT:
                clients.append(open_socket(cluster.ports["n0"] + 1, receive_buffer_bytes=4096))
                clients[-1].sendall(REQUEST)
                status_counts[clients[-1].recv(12).decode()[-3:]] += 1
        log_message(f"HTTP statuses: {dict(status_counts)}; writes of another client: {probe.describe_result()}")
        for client in clients:
            client.close()
        is_running = cluster.wait_for_ping("n0", 10)
        cluster.log_exit_causes()
        return [] if is_running else [f"n0 does not answer PING; exit statuses: {cluster.list_exited_nodes()}"]


run_main(run_scenario)
