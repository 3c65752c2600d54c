#!/usr/bin/env python3
"""Pipelined writes with WRITER and CONTEXT must get their errors within 2 s when two of three nodes fail.

The argument is `stall` (disks) or `pause` (SIGSTOP). --control omits CONTEXT.
"""
import collections
import signal
import socket
import sys
import time
import urllib.parse
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from lib.cluster import Cluster
from lib.harness import (
    HOST,
    HTTP_OPENER,
    build_keys,
    build_put,
    encode_command,
    execute_commands,
    log_message,
    read_reply,
    require_precondition,
    run_main,
    write_keys,
)

DEPTH = 100 if "--deep" in sys.argv else 10


def run_resp_pipeline(port, commands):
    with socket.create_connection((HOST, port), 60) as connection, connection.makefile("rb") as stream:
        connection.sendall(b"".join(map(encode_command, commands)))
        return [str(read_reply(stream)).split()[0] for _ in commands]


def run_http_pipeline(port, commands):
    requests = "".join(
        f"PUT /v1/kv/{it[1]}?writer=gateway&seq={it[6]}"
        + (f"&context={urllib.parse.quote(it[8])}" if len(it) > 7 else "")
        + " HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1\r\n\r\nv"
        for it in commands
    )
    results = []
    with socket.create_connection((HOST, port + 1), 60) as connection, connection.makefile("rb") as stream:
        connection.sendall(requests.encode())
        for _ in commands:
            results.append(stream.readline().split()[1].decode())
            headers = dict(line.lower().split(b":", 1) for line in iter(stream.readline, b"\r\n"))
            stream.read(int(headers[b"content-length"]))
    return results


def run_scenario():
    with Cluster(["fault_injection.enabled=true"]) as cluster:
        cluster.form_cluster(3)
        port, keys = cluster.ports["n0"], build_keys("key", 800)
        write_keys(port, keys, value_bytes=20)
        contexts = {
            key: reply[0] for key, reply in zip(keys, execute_commands(port, [("KV.GET", key) for key in keys]))
        }

        def build_write(key, sequence=2):
            return build_put(key, sequence, value_bytes=20) + (
                () if "--control" in sys.argv else ("CONTEXT", contexts[key])
            )

        warm_up = run_http_pipeline(port, [build_write(keys.pop()) for _ in range(50)])
        require_precondition(set(warm_up) == {"200"}, f"warm-up: {set(warm_up)}")

        def run_case(case):
            run_pipeline, is_same_key = case
            key = keys.pop()
            commands = [build_write(key if is_same_key else keys.pop(), 2 + index) for index in range(DEPTH)]
            start_time = time.monotonic()
            replies = run_pipeline(port, commands)
            elapsed_s = time.monotonic() - start_time
            summary = f"{run_pipeline.__name__} is_same_key={is_same_key} elapsed_s={elapsed_s:.2f} {dict(collections.Counter(replies))}"
            log_message(summary)
            return [summary] if elapsed_s > 2.3 else []

        for name in ("n1", "n2"):
            if sys.argv[1] == "pause":
                cluster.processes[name].send_signal(signal.SIGSTOP)
            else:
                HTTP_OPENER.open(
                    urllib.request.Request(
                        f"http://{HOST}:{cluster.ports[name] + 1}/v1/faults/disk-stall", method="POST"
                    )
                )
        cases = [(run_http_pipeline, False), (run_resp_pipeline, False), (run_resp_pipeline, True)]
        failures = []
        for delay_s in (0, 10):
            time.sleep(delay_s)
            with ThreadPoolExecutor(len(cases)) as executor:
                failures += sum(executor.map(run_case, cases), [])
        return failures


run_main(run_scenario)
