#!/usr/bin/env python3
"""Event streams that stop reading must not exhaust a node's memory. There is no fault.

400 keys get 60 siblings of 1 byte each, from writers whose ids have 128 bytes. Up to 250 event streams with
the read-only password then open one after the other from an earlier cursor, and read only the status line.
A stream may get OVERLOADED or be closed, but no allocation of the node may fail (promises P11 and F5).
The nodes have the default settings. Run it from the project root.

--siblings N  sets the number of siblings of each key.
--control     gives each key one sibling of 20,000 bytes, so that the keys have the same size in a reply.
"""
import collections
import contextlib
import json

from lib.guards_support import WriteProbe, get_option
from lib.connection import open_socket
from lib.guards_cluster import READ_ONLY_PASSWORD, SecuredCluster
from lib.harness import IS_CONTROL, build_keys, count_reply_codes, log_message, require_precondition, run_main

STREAM_COUNT = 250
KEYS = build_keys("route", 400)


def run_scenario():
    value = "x" * (20_000 if IS_CONTROL else 1)
    with SecuredCluster() as cluster:
        cluster.form_cluster(3)
        path = "/v1/changes?cursor=" + cluster.execute_command("n0", "KV.CHANGES", "NOW")[0].decode()
        for index in range(1 if IS_CONTROL else get_option("--siblings", 60)):
            commands = [("KV.PUT", key, value, "WRITER", f"{index:0128}", "SEQ", 1) for key in KEYS]
            counts = count_reply_codes(cluster.execute_pipeline("n0", commands))
            require_precondition(set(counts) <= {"OK", "HINTED"}, f"the writes got {counts}")
        body = cluster.send_http("n0", "GET", path, READ_ONLY_PASSWORD)[1]
        log_message(f"a page has {len(json.loads(body).get('entries', []))} entries and {len(body)} bytes")
        request = (
            f"GET {path} HTTP/1.1\r\nHost: localhost\r\nAccept: text/event-stream\r\n"
            f"Authorization: Bearer {READ_ONLY_PASSWORD}\r\n\r\n"
        ).encode()
        clients, status_counts = [], collections.Counter()
        with WriteProbe(lambda: cluster.open_connection("n0")) as probe, contextlib.suppress(OSError):
            while len(clients) < STREAM_COUNT and status_counts["500"] < 10:
                clients.append(open_socket(cluster.ports["n0"] + 1, receive_buffer_bytes=4096))
                clients[-1].sendall(request)
                status_counts[clients[-1].recv(12).decode()[-3:]] += 1
        log_message(f"HTTP statuses: {dict(status_counts)}; writes of another client: {probe.describe_result()}")
        for client in clients:
            client.close()
        is_running = cluster.wait_for_ping("n0", 10)
        cluster.log_exit_causes()
        failures = [] if is_running else [f"n0 does not answer PING; exit statuses: {cluster.list_exited_nodes()}"]
        failures += [f"{status_counts['500']} streams got HTTP status 500"] if status_counts["500"] else []
        lines = [line for line in cluster.read_log("n0").splitlines() if "OutOfMemoryError" in line]
        return failures + ([f"n0 logged {len(lines)} failed allocations; the last: {lines[-1][:250]}"] if lines else [])


run_main(run_scenario)
