#!/usr/bin/env python3
"""Plain writes with three running replicas must succeed behind writes with WRITER and CONTEXT that lack a read quorum.

Two of five nodes are paused. --control omits CONTEXT from the leading writes. --kill kills the two nodes.
"""
import collections, signal, socket, sys, time, urllib.parse
from concurrent.futures import ThreadPoolExecutor
from lib.cluster import Cluster
from lib.harness import (
    HOST,
    build_keys,
    build_put,
    execute_commands,
    log_message,
    require_precondition,
    run_main,
    write_keys,
)


def run_resp_pipeline(port, commands):
    return [
        reply[:90] if isinstance(reply, str) and reply not in ("OK", "HINTED") else "success"
        for reply in execute_commands(port, commands, 10000)
    ]


def run_http_pipeline(port, commands):
    requests = "".join(
        f"PUT /v1/kv/{it[1]}?writer=gateway&seq={it[6]}"
        + (f"&context={urllib.parse.quote(it[8])}" if len(it) > 7 else "")
        + " HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1\r\n\r\nv"
        for it in commands
    )
    results = []
    with socket.create_connection((HOST, port + 1), 30) as connection, connection.makefile("rb") as stream:
        connection.sendall(requests.encode())
        for _ in commands:
            status = stream.readline().split()[1].decode()
            headers = dict(line.lower().split(b":", 1) for line in iter(stream.readline, b"\r\n"))
            body = stream.read(int(headers[b"content-length"]))
            results.append("success" if status == "200" else f"{status} {body[:62].decode()}")
    return results


def run_scenario():
    with Cluster() as cluster:
        cluster.form_cluster(5, 128)
        port = cluster.ports["n0"]
        keys = build_keys("key", 4000)
        write_keys(port, keys, value_bytes=20)
        groups = collections.defaultdict(list)
        for key, replicas in zip(keys, execute_commands(port, [("KV.REPLICAS", key) for key in keys])):
            groups[len({b"n3", b"n4"} & set(replicas))].append(key)
        contexts = {
            key: reply[0]
            for key, reply in zip(groups[2], execute_commands(port, [("KV.GET", key) for key in groups[2]]))
        }

        def build_leading_write(key, sequence=2):
            return build_put(key, sequence, value_bytes=20) + (
                () if "--control" in sys.argv else ("CONTEXT", contexts[key])
            )

        warm_up = run_http_pipeline(port, [build_leading_write(groups[2].pop()) for _ in range(50)])
        require_precondition(set(warm_up) == {"success"}, f"warm-up: {set(warm_up)}")

        def run_case(case):
            protocol, leading_count, is_same_key = case
            key = groups[2].pop()
            leading = [
                build_leading_write(key if is_same_key else groups[2].pop(), 2 + index)
                for index in range(leading_count)
            ]
            start_time = time.monotonic()
            results = (run_http_pipeline if protocol == "http" else run_resp_pipeline)(
                port, leading + [build_put(groups[0].pop(), 2, value_bytes=20) for _ in range(10)]
            )
            counts = collections.Counter(results[leading_count:])
            log_message(
                f"{case}: {time.monotonic() - start_time:.2f} s, leading={dict(collections.Counter(it[:30] for it in results[:leading_count]))}, plain={dict(counts)}"
            )
            return (
                counts["success"] < 10
                and f"{case}: {10 - counts['success']} of 10 plain writes with three running replicas failed"
            )

        cases = [
            ("http", 1, False),
            ("http", 2, False),
            ("http", 12, False),
            ("resp", 12, False),
            ("resp", 4, True),
            ("resp", 30, True),
            ("http", 3, False),
            ("http", 4, False),
        ]
        for name in ("n3", "n4"):
            cluster.processes[name].send_signal(signal.SIGKILL if "--kill" in sys.argv else signal.SIGSTOP)
        failures = []
        for delay_s in (0.02, 5):
            time.sleep(delay_s)
            log_message(f"delay_s={delay_s}")
            with ThreadPoolExecutor(len(cases)) as executor:
                failures += [f"delay_s={delay_s} {failure}" for failure in executor.map(run_case, cases) if failure]
        return failures


run_main(run_scenario)
