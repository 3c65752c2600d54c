#!/usr/bin/env python3
"""Requests that have a quorum must succeed behind reads that have none, in one RESP or HTTP pipeline.

Two of five nodes are paused. Each pipeline has reads of keys with both paused replicas, then 20 plain writes and
20 reads of keys whose three replicas all run. Run it from the project root.

--control  the first reads also use keys whose replicas run.
--kill     kills the two nodes instead.
--short-timeout  sets request.timeout_ms=1000.
--late     sends the pipelines 15 s after the fault.
--deadline instead requires 300 pipelined HTTP reads without a quorum to fail within 2 s.
"""
import collections
import signal
import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from lib.cluster import Cluster
from lib.harness import (
    HOST,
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

KEY_COUNT = 20


def run_resp_pipeline(port, commands):
    with socket.create_connection((HOST, port), 30) as connection, connection.makefile("rb") as stream:
        connection.sendall(b"".join(map(encode_command, commands)))
        replies = [read_reply(stream) for _ in commands]
    return [reply[:60] if isinstance(reply, str) and reply not in ("OK", "HINTED") else "success" for reply in replies]


def run_http_pipeline(port, requests):
    results = []
    with socket.create_connection((HOST, port + 1), 30) as connection, connection.makefile("rb") as stream:
        connection.sendall("".join(requests).encode())
        for _ in requests:
            status = stream.readline().split()[1].decode()
            headers = dict(line.lower().split(b":", 1) for line in iter(stream.readline, b"\r\n"))
            body = stream.read(int(headers[b"content-length"]))
            results.append("success" if status == "200" else f"{status} {body[:75].decode()}")
    return results


def build_http_get(key):
    return f"GET /v1/kv/{key} HTTP/1.1\r\nHost: localhost\r\n\r\n"


def build_http_put(key):
    return f"PUT /v1/kv/{key}?writer=gateway&seq=2 HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1\r\n\r\nv"


def run_scenario():
    with Cluster(["request.timeout_ms=1000"] if "--short-timeout" in sys.argv else []) as cluster:
        cluster.form_cluster(5, 128)
        port = cluster.ports["n0"]
        keys = build_keys("key", 6000)
        write_keys(port, keys, value_bytes=20)
        keys_by_paused_count = collections.defaultdict(list)
        for key, replicas in zip(keys, execute_commands(port, [("KV.REPLICAS", key) for key in keys])):
            keys_by_paused_count[len({b"n3", b"n4"} & set(replicas))].append(key)
        available = keys_by_paused_count[0]
        require_precondition(len(available) > 12 * KEY_COUNT, f"only {len(available)} available keys")
        first = available[-60:] if "--control" in sys.argv else keys_by_paused_count[2][:60]
        warm_up = run_http_pipeline(
            port, [build(key) for key in keys_by_paused_count[1][:200] for build in (build_http_put, build_http_get)]
        )
        require_precondition(set(warm_up) == {"success"}, f"warm-up: {set(warm_up)}")
        read = ("KV.GET", first[0])
        prefixes = {
            "http, 1 read": [build_http_get(first[0])],
            "http, 12 reads": [build_http_get(key) for key in first[:12]],
            "http, 60 reads": [build_http_get(key) for key in first],
            "resp, reads": [("KV.GET", key) for key in first] * 50,
            "resp, reads and HELLO": [command for key in first[:20] for command in (("KV.GET", key), ("HELLO", 2))],
            "resp, read and write of one key": [
                command for sequence in range(2, 32) for command in (read, build_put(first[0], sequence))
            ],
            "resp, KV.MGET": [("KV.MGET", *first[1:])],
            "resp, KV.RANGE": [("KV.RANGE", first[1])],
            "resp, read and KV.MGET": [read, ("KV.MGET", available[-5], available[-6])],
            "resp, read and KV.RANGE": [read, ("KV.RANGE", available[-5])],
        }

        def run_case(index, label):
            case_keys = available[index * KEY_COUNT : (index + 1) * KEY_COUNT]
            prefix, start_time = prefixes[label], time.monotonic()
            if label.startswith("http"):
                results = run_http_pipeline(
                    port, prefix + [*map(build_http_put, case_keys), *map(build_http_get, case_keys)]
                )
            else:
                results = run_resp_pipeline(
                    port,
                    prefix
                    + [build_put(key, 2, value_bytes=20) for key in case_keys]
                    + [("KV.GET", key) for key in case_keys],
                )
            counts = collections.Counter(results[len(prefix) :])
            log_message(
                f"{label}: {time.monotonic() - start_time:.2f} s, first={dict(collections.Counter(it[:11] for it in results[:len(prefix)]))}, then {dict(counts)}"
            )
            failure_count = 2 * KEY_COUNT - counts["success"]
            return (
                failure_count
                and f"{label}: {failure_count} of {2 * KEY_COUNT} requests with three running replicas failed"
            )

        for name in ("n3", "n4"):
            cluster.processes[name].send_signal(signal.SIGKILL if "--kill" in sys.argv else signal.SIGSTOP)
        time.sleep(15 if "--late" in sys.argv else 0.02)
        if "--deadline" in sys.argv:
            start_time = time.monotonic()
            run_http_pipeline(port, [build_http_get(key) for key in first] * 5)
            elapsed_s = time.monotonic() - start_time
            return [f"the pipeline took {elapsed_s:.2f} s"] if elapsed_s > 2 else []
        with ThreadPoolExecutor(len(prefixes)) as executor:
            return list(filter(None, executor.map(run_case, range(len(prefixes)), prefixes)))


if __name__ == "__main__":
    run_main(run_scenario)
