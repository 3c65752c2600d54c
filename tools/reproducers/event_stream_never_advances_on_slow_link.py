#!/usr/bin/env python3
"""An event stream that is being read without a pause must deliver its next event on a slow link (F1, F9).

A consumer resumes with a backlog of 1,500 records of 1 KB, over a link of 96 kbit/s. Its first event needs about 135 s.
An EventSource discards an incomplete event and requests it again, so the connection must deliver a complete event
with entries. --control has 512 kbit/s. Needs tc and a network namespace.
"""
import time

from harness.cluster import Cluster
from harness.reports_support import enter_network_namespace, limit_bandwidth, write_until_ok
from harness.resp import open_socket
from harness.scenario import IS_CONTROL, build_keys, build_put, log_message, require_precondition, run_main


def read_first_entries(port, last_event_id):
    """Return (entry count of the first complete event that has entries or else 0, received bytes, seconds)."""
    start, received_bytes, entry_count = time.monotonic(), 0, 0
    with open_socket(port, 30) as connection, connection.makefile("rb") as stream:
        headers = f"Host: localhost\r\nAccept: text/event-stream\r\nLast-Event-ID: {last_event_id}\r\n"
        connection.sendall(f"GET /v1/changes?cursor=NOW HTTP/1.0\r\n{headers}\r\n".encode())
        require_precondition(stream.readline().split()[1] == b"200", "the stream was refused")
        for line in stream:
            received_bytes += len(line)
            if line == b"\n" and entry_count:
                return entry_count, received_bytes, round(time.monotonic() - start)
            entry_count += line.count(b'"key"')
    return 0, received_bytes, round(time.monotonic() - start)


def run_scenario():
    with Cluster() as cluster:
        cluster.form_cluster(3, timeout_s=90)
        cursor = cluster.call_api("n0", "/v1/changes?cursor=NOW")["cursor"]
        write_until_ok(cluster, "n0", [build_put(key) for key in build_keys("vehicle", 1500)])
        port = cluster.ports["n0"] + 1
        limit_bandwidth("sport", [port], "512kbit" if IS_CONTROL else "96kbit")
        entry_count, received_bytes, duration_s = read_first_entries(port, cursor)
        log_message(f"entry_count={entry_count}, received_bytes={received_bytes}, duration_s={duration_s}")
        return (
            [] if entry_count else [f"the node closed the stream within its first event, after {received_bytes} bytes"]
        )


enter_network_namespace()
run_main(run_scenario)
