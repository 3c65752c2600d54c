#!/usr/bin/env python3
"""HTTP writes that are sent after the quorum has returned must succeed, at any pipeline depth. --control pauses no node. --resp uses RESP."""
import collections
import signal
import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from lib.cluster import Cluster
from lib.harness import HOST, build_put, encode_command, log_message, read_reply, run_main

IS_RESP = "--resp" in sys.argv


def run_scenario():
    with Cluster() as cluster:
        cluster.form_cluster(3)

        def run_load(depth, value_bytes, is_batched, end_time):
            records, send_times = [], collections.deque()
            with socket.create_connection(
                (HOST, cluster.ports["n0"] + (0 if IS_RESP else 1)), 30
            ) as connection, connection.makefile("rb") as stream:
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                while send_times or time.monotonic() < end_time:
                    if time.monotonic() < end_time and not (is_batched and send_times):
                        count = depth - len(send_times)
                        send_times.extend([time.monotonic()] * count)
                        connection.sendall(
                            b"".join(
                                encode_command(build_put(f"k{time.monotonic_ns()}", value_bytes=value_bytes))
                                for _ in range(count)
                            )
                            if IS_RESP
                            else "".join(
                                f"PUT /v1/kv/k{time.monotonic_ns()}?writer=g&seq=1 HTTP/1.1\r\nHost: localhost\r\nContent-Length: {value_bytes}\r\n\r\n"
                                + "v" * value_bytes
                                for _ in range(count)
                            ).encode()
                        )
                    if IS_RESP:
                        reply = read_reply(stream)
                        records.append(
                            (
                                send_times.popleft(),
                                time.monotonic(),
                                "200" if reply in ("OK", "HINTED") else "error",
                                reply[:50],
                            )
                        )
                        continue
                    status = stream.readline().split()[1].decode()
                    headers = dict(line.lower().split(b":", 1) for line in iter(stream.readline, b"\r\n"))
                    body = stream.read(int(headers[b"content-length"]))
                    records.append((send_times.popleft(), time.monotonic(), status, body[:50]))
            return records

        cases = [
            (1, 1000, True),
            (2, 1000, False),
            (6, 1000, False),
            (8, 1000, True),
            (32, 1000, True),
            (32, 1000, False),
            (2, 20000, True),
            (1, 8100, True),
            (1, 100000, True),
        ]
        failures = []
        for pause_s in (0, 1.7, 4):
            with ThreadPoolExecutor(len(cases)) as executor:
                end_time = time.monotonic() + pause_s + 5
                futures = [executor.submit(run_load, *case, end_time) for case in cases]
                time.sleep(1)
                for signal_number, delay_s in (
                    ((signal.SIGSTOP, pause_s), (signal.SIGCONT, 0)) if "--control" not in sys.argv else ()
                ):
                    for name in ("n1", "n2"):
                        cluster.processes[name].send_signal(signal_number)
                    time.sleep(delay_s)
                resume_time = time.monotonic()
                for case, future in zip(cases, futures):
                    records = future.result()
                    failed = [it for it in records if it[0] > resume_time + 0.2 and it[2] != "200"]
                    summary = f"pause_s={pause_s} {case}: count={len(records)} max_latency_s={max(it[1] - it[0] for it in records):.2f} failed_after_recovery={len(failed)}"
                    log_message(
                        summary + (f" last_sent_s={failed[-1][0] - resume_time:.2f} {failed[-1][3]}" if failed else "")
                    )
                    failures += [summary] if failed else []
        return failures


run_main(run_scenario)
