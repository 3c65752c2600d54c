#!/usr/bin/env python3
"""A temporary overload must not give a new event stream an error status, after which a browser never reconnects.

120 event streams with the read-only password stop reading, as suspended laptops do, while their pages have 1 MiB.
Another consumer then connects with its last id. It must get status 200 with a page or a `failure` event, so that its
EventSource resumes by itself (promise F9). The nodes have the default settings. Run it from the project root.

--control  opens 10 stalled streams.
"""
import contextlib
import time

from harness.guards_cluster import READ_ONLY_PASSWORD, SecuredCluster
from harness.guards_support import load_keys
from harness.resp import open_socket
from harness.scenario import IS_CONTROL, build_keys, log_message, run_main

STREAM_COUNT = 10 if IS_CONTROL else 120


def open_stream(cluster, cursor):
    """Return the socket and the HTTP status."""
    client = open_socket(cluster.ports["n0"] + 1, receive_buffer_bytes=4096)
    client.sendall(
        b"GET /v1/changes?cursor=NOW HTTP/1.1\r\nHost: localhost\r\nAccept: text/event-stream\r\n"
        b"Last-Event-ID: %s\r\nAuthorization: Bearer %s\r\n\r\n" % (cursor, READ_ONLY_PASSWORD.encode())
    )
    return client, int(client.recv(12)[-3:])


def run_scenario():
    with SecuredCluster() as cluster, contextlib.ExitStack() as sockets:
        cluster.form_cluster(3)
        cursor = cluster.execute_command("n0", "KV.CHANGES", "NOW")[0]
        for key in build_keys("image", 8):
            load_keys(cluster, "n0", [key], value_bytes=1 << 20)
        for _ in range(STREAM_COUNT):
            sockets.enter_context(open_stream(cluster, cursor)[0])
            time.sleep(0.05)
        time.sleep(5)
        client, status = open_stream(cluster, cursor)
        with client:
            log_message(f"the new stream got status {status}: {client.recv(4096)[-110:] if status != 200 else ''}")
        log_message(
            f"a plain read of 1 MiB got status {cluster.send_http('n0', 'GET', '/v1/kv/image:0', READ_ONLY_PASSWORD)[0]}"
        )
        return [] if status == 200 else [f"the new event stream got HTTP status {status} and no failure event"]


run_main(run_scenario)
