#!/usr/bin/env python3
"""One client's flood must not delay another client's writes past 50 ms, or get them refused.

Connections of another process pipeline one kind of command for 8 s, after a warm-up, while a probe writes other keys one at a time.
The kind "wide-key" rewrites a key with 128 metadata entries. "none" and "plain" (writes to small keys) are the controls.
"""
import argparse
import multiprocessing
import socket
import statistics
import threading
import time

from harness.cluster import Cluster
from harness.resp import HOST, encode_command
from harness.scenario import build_keys, execute_commands, log_message, run_main, write_keys

KEYS = build_keys("k", 10_000)
COMMANDS_BY_KIND = {
    "none": [],
    "plain": [("KV.PUT", key, "v", "WRITER", "w", "SEQ", "#" * 9) for key in KEYS[:1000]],
    "wide-key": [("KV.PUT", "wide", "v", "WRITER", f"{0:0123}", "SEQ", "#" * 9 + f"{n:03}") for n in range(1000)],
    "mget": [("KV.MGET", *KEYS)] * 2,
    "slots": [("CLUSTER", "SLOTS")] * 1000,
}
CONNECTION_COUNT_BY_KIND = {"mget": 100, "slots": 200}


def send_flood(port, commands):
    template = b"".join(map(encode_command, [*commands, ("QUIT",)]))
    start_time = time.monotonic()
    while commands:
        requests = template.replace(b"#" * 9, b"%d" % (10**8 + 1000 * (time.monotonic() - start_time)))
        with socket.create_connection((HOST, port), 30) as connection:
            connection.sendall(requests)
            while connection.recv(1 << 20):
                pass


def run_flood(port, kind):
    for _ in range(CONNECTION_COUNT_BY_KIND.get(kind, 6)):
        threading.Thread(target=send_flood, args=(port, COMMANDS_BY_KIND[kind]), daemon=True).start()
    time.sleep(60)


def measure_writes(port, duration_s):
    """Return the latencies in milliseconds, and the number of errors."""
    latencies_ms, error_count = [], 0
    end_time = time.monotonic() + duration_s
    with socket.create_connection((HOST, port), 30) as connection, connection.makefile("rb") as replies:
        while (start_time := time.monotonic()) < end_time:
            connection.sendall(encode_command(("KV.PUT", f"probe{start_time}", "v")))
            error_count += replies.readline().startswith(b"-")
            latencies_ms.append((time.monotonic() - start_time) * 1000)
    return latencies_ms, error_count


def run_scenario():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kind", choices=COMMANDS_BY_KIND)
    kind = parser.parse_args().kind
    with Cluster() as cluster:
        cluster.use_default_configuration()
        cluster.form_cluster(3, 256)
        port = cluster.ports["n0"]
        write_keys(port, KEYS)
        execute_commands(port, [("KV.PUT", "wide", "v", "WRITER", f"{index:0123}", "SEQ", "1") for index in range(64)])
        flood = multiprocessing.Process(target=run_flood, args=(port, kind))
        flood.start()
        try:
            measure_writes(port, 12)
            latencies_ms, error_count = measure_writes(port, 8)
        finally:
            flood.kill()
            flood.join()
    p99_ms = sorted(latencies_ms)[len(latencies_ms) * 99 // 100]
    summary = f"median {statistics.median(latencies_ms):.0f} ms, p99 {p99_ms:.0f} ms, {error_count} errors"
    log_message(f"{len(latencies_ms)} writes: {summary}")
    return [summary] if error_count or p99_ms >= 50 else []


if __name__ == "__main__":
    run_main(run_scenario)
