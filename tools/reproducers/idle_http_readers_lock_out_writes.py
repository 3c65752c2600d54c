#!/usr/bin/env python3
"""Idle HTTP connections with the read-only password must not use up the connections that HTTP writes need.

520 readers each send one GET to a node, and keep their connection open, as a connection pool or a browser does. A
gateway then connects and sends a PUT, 20 times. Each must be acknowledged (promise P11). Run it from the project root.

--control  has 400 readers, which is below the default of http.max_connections.
--resp     does the same over RESP, with 60 readers and client.max_connections=50, for comparison.
--writers  has idle connections that have each written one key instead.
"""
import collections
import contextlib
import http.client
import sys
import time

from harness.clients_support import get_reply_code
from harness.guards_cluster import CLIENT_PASSWORD, READ_ONLY_PASSWORD, SecuredCluster
from harness.scenario import IS_CONTROL, build_put, log_message, require_precondition, run_main

USES_RESP = "--resp" in sys.argv
HAS_IDLE_WRITERS = "--writers" in sys.argv
READER_COUNT = 60 if USES_RESP else 400 if IS_CONTROL else 520
WRITE_COUNT = 20


def open_reader(cluster, connections):
    """Open a connection, read or write one key, and return the reply's code."""
    password = CLIENT_PASSWORD if HAS_IDLE_WRITERS else READ_ONLY_PASSWORD
    if USES_RESP:
        connection = connections.enter_context(cluster.open_connection("n0", password))
        command = build_put("idle", 1) if HAS_IDLE_WRITERS else ("KV.GET", "vehicle")
        return get_reply_code(connection.execute_command(*command))
    host, port = cluster.get_address("n0")
    connection = connections.enter_context(contextlib.closing(http.client.HTTPConnection(host, port + 1, timeout=15)))
    request = ("PUT", "/v1/kv/idle?writer=gateway&seq=1", b"x") if HAS_IDLE_WRITERS else ("GET", "/v1/kv/vehicle")
    connection.request(*request, headers={"Authorization": f"Bearer {password}"})
    response = connection.getresponse()
    response.read()
    return response.status


def write_report(cluster, sequence):
    if USES_RESP:
        return cluster.execute_command("n0", *build_put("vehicle", sequence))
    status, body = cluster.send_http(
        "n0", "PUT", f"/v1/kv/vehicle?writer=gateway&seq={sequence}", CLIENT_PASSWORD, b"x"
    )
    return "OK" if status == 200 else f"{status} {body.decode().strip()}"


def count_results(function, call_count):
    counts = collections.Counter()
    for index in range(call_count):
        try:
            counts[function(index)] += 1
        except OSError as error:
            counts[repr(error)] += 1
    return counts


def run_scenario():
    with SecuredCluster(["client.max_connections=50"] if USES_RESP else [], is_small=True) as cluster:
        cluster.form_cluster(3)
        require_precondition(write_report(cluster, 0) == "OK", "a write fails without readers")
        with contextlib.ExitStack() as connections:
            log_message(f"first: {dict(count_results(lambda _: open_reader(cluster, connections), READER_COUNT))}")
            time.sleep(15)
            counts = count_results(lambda index: write_report(cluster, index + 1), WRITE_COUNT)
            log_message(f"writes: {dict(counts)}")
    failure_count = WRITE_COUNT - counts["OK"] - counts["HINTED"]
    return [f"{failure_count} of {WRITE_COUNT} writes failed beside idle connections"] if failure_count else []


if __name__ == "__main__":
    run_main(run_scenario)
