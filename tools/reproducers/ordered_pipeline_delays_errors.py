#!/usr/bin/env python3
"""Without two healthy nodes, every write of one RESP or HTTP pipeline must get its error within 2 s of its send.

Each pipeline runs on a new cluster: first as a control, then with two of three disks stalled. Arguments select pipelines.
--pause also stops the client's node for 3 s.
"""
import re
import signal
import socket
import sys
import threading
import time
from collections import Counter

from harness.liveness_cluster import LoadedCluster
from harness.resp import HOST
from harness.scenario import log_message, require_precondition, run_main

MAX_WAIT_S = 10


def encode_put(index, value_bytes=1):
    return b"*3\r\n$6\r\nKV.PUT\r\n$8\r\n%08d\r\n$%d\r\n%b\r\n" % (index, value_bytes, b"v" * value_bytes)


def encode_http_put(index):
    return b"PUT /v1/kv/k%d HTTP/1.1\r\nContent-Length: 1024\r\n\r\n%b" % (index, b"v" * 1024)


def list_pipelines():
    """Yield the label, the port offset and the bytes of each pipeline. Its last request closes the connection."""
    for label, commands in {
        "large": (encode_put(index, 1 << 20) for index in range(100)),
        "long": (encode_put(index, 1024) for index in range(50_000)),
        "ping": (encode_put(index) + b"PING\r\n" for index in range(50_000)),
        "hello": (encode_put(index) + b"HELLO 2\r\n" for index in range(10)),
        "one-key": (b"KV.PUT k v WRITER w SEQ %d\r\nKV.GET k\r\n" % index for index in range(2000)),
    }.items():
        yield label, 0, b"".join(commands) + b"QUIT\r\n"
    for count in (3, 200):
        yield f"http-{count}", 1, b"".join(map(encode_http_put, range(count))) + b"GET /healthz HTTP/1.0\r\n\r\n"


def measure_pipeline(port, requests):
    """Return the seconds until the node has closed the connection, and the error counts of each half second."""
    error_counts = Counter()
    with socket.create_connection((HOST, port), MAX_WAIT_S) as connection:
        start_time = time.monotonic()
        threading.Thread(target=connection.sendall, args=(requests,), daemon=True).start()
        while (replies := connection.recv(1 << 20)) and time.monotonic() - start_time < MAX_WAIT_S:
            offset_s = (time.monotonic() - start_time) // 0.5 / 2
            for error, count in Counter(re.findall(rb"(?:UNAVAILABLE|OVERLOADED)[ a-z]{0,16}", replies)).items():
                error_counts[offset_s, error.decode()] += count
        return time.monotonic() - start_time, dict(error_counts)


def run_scenario():
    failures = []
    for label, port_offset, requests in list_pipelines():
        if set(sys.argv[1:]) - {"--pause"} and label not in sys.argv:
            continue
        with LoadedCluster() as cluster:
            names = cluster.form_cluster(3)
            port = cluster.ports["n0"] + port_offset
            control = measure_pipeline(port, requests.replace(b"WRITER w", b"WRITER c"))
            log_message(f"{label}, control: {control}")
            for name in names[1:]:
                cluster.post_http(name, "/v1/faults/disk-stall")
            if "--pause" in sys.argv:
                cluster.processes["n0"].send_signal(signal.SIGSTOP)
                threading.Timer(3, cluster.processes["n0"].send_signal, [signal.SIGCONT]).start()
            duration_s, error_counts = measure_pipeline(port, requests)
            log_message(f"{label}: {duration_s:.2f} s, {error_counts}")
            require_precondition(error_counts, "no write failed, so the disks did not stall")
            if duration_s >= 2:
                failures.append(f"{label}: the last reply took at least {duration_s:.2f} s")
    return failures


if __name__ == "__main__":
    run_main(run_scenario)
