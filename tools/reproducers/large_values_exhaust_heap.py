#!/usr/bin/env python3
"""Clients that read and write values of 1 MiB must get results or OVERLOADED, and must not stop a node (P16, P17, D7).

There is no fault. The nodes have the default settings and heap, and each key has one sibling. Through one node, 8
clients read 60 keys per KV.MGET, and 140 clients each upload one value at a time at 6.5 Mbit/s, over RESP and HTTP.
Every client reads its replies at once.

--control uses values of 250,000 bytes. --large-regions keeps the values, and sets -XX:G1HeapRegionSize=8m.
"""
import collections
import os
import random
import socket
import sys
import threading
import time

from lib.cluster import Cluster
from lib.harness import HOST, build_keys, encode_command, execute_commands, log_message, require_precondition, run_main

VALUE = b"x" * (250_000 if "--control" in sys.argv else int(os.environ.get("VALUE_BYTES", 1 << 20)))
READER_COUNT, RESP_WRITER_COUNT, HTTP_WRITER_COUNT = map(int, os.environ.get("CLIENT_COUNTS", "8,80,60").split(","))
KEYS = build_keys("photo", 128)
DURATION_S = 25


def read_values(port):
    reply = execute_commands(port, [("KV.MGET", *random.sample(KEYS, 60))])[0]
    return [
        item.split()[0] if isinstance(item, str) else "OK" for item in ([reply] if isinstance(reply, str) else reply)
    ]


def upload_request(port, request):
    with socket.create_connection((HOST, port), 15) as connection:
        for offset in range(0, len(request), 65536):
            connection.sendall(request[offset : offset + 65536])
            time.sleep(0.08)
        reply = connection.recv(200)[:12].decode().strip()
    time.sleep(1)
    return [reply]


def put_with_resp(port):
    return upload_request(
        port, encode_command(("KV.PUT", random.choice(KEYS), VALUE, "WRITER", "w", "SEQ", time.time_ns()))
    )


def put_with_http(port):
    header = (
        f"PUT /v1/kv/{random.choice(KEYS)}?writer=w&seq={time.time_ns()} HTTP/1.1\r\nHost: localhost\r\n"
        f"Content-Length: {len(VALUE)}\r\n\r\n"
    )
    return upload_request(port + 1, header.encode() + VALUE)


def run_client(operation, port, stop_event, counts):
    while not stop_event.is_set():
        try:
            results = operation(port)
        except OSError as error:
            results = [type(error).__name__]
            time.sleep(0.5)
        counts.update(f"{operation.__name__} {result}" for result in results)


def run_scenario():
    with Cluster() as cluster:
        cluster.use_default_configuration()
        if "--large-regions" in sys.argv:
            cluster.environments["n0"]["WEIR_JAVA_OPTS"] = "-XX:G1HeapRegionSize=8m"
        cluster.form_cluster(3)
        port = cluster.ports["n0"]
        replies = execute_commands(port, [("KV.PUT", key, VALUE, "WRITER", "w", "SEQ", 1) for key in KEYS], 1)
        require_precondition(set(replies) <= {"OK", "HINTED"}, f"the initial writes got {set(replies)}")
        stop_event, counts = threading.Event(), collections.Counter()
        operations = (
            [read_values] * READER_COUNT + [put_with_resp] * RESP_WRITER_COUNT + [put_with_http] * HTTP_WRITER_COUNT
        )
        threads = [
            threading.Thread(target=run_client, args=(operation, port, stop_event, counts), daemon=True)
            for operation in operations
        ]
        start_time = time.monotonic()
        for thread in threads:
            thread.start()
        exited_names = []
        while not exited_names and time.monotonic() - start_time < DURATION_S:
            time.sleep(0.1)
            exited_names = [name for name, process in cluster.processes.items() if process.poll() is not None]
        elapsed_s = time.monotonic() - start_time
        stop_event.set()
        for thread in threads:
            thread.join()
        log_message(f"results: {dict(counts)}")
        return [
            f"{name} exited after {elapsed_s:.1f} s: {cluster.read_log(name).splitlines()[-1]}" for name in exited_names
        ]


if __name__ == "__main__":
    run_main(run_scenario)
