#!/usr/bin/env python3
"""An HTTP write that is sent alone, after the quorum has returned, must get its own timeout.

Two of three nodes are paused while a client pipelines two writes, which fail. The nodes resume. The client then sends
one write at a time for 1 s, alternately on that connection and on a second one. Run it from the project root.

--control  sends only one write during the pause.
"""
import collections
import signal
import socket
import sys
import time

from lib.cluster import Cluster
from lib.harness import HOST, log_message, require_precondition, run_main


class HttpConnection:
    def __init__(self, port):
        self.socket = socket.create_connection((HOST, port), 30)
        self.stream = self.socket.makefile("rb")

    def put_keys(self, keys):
        request = "PUT /v1/kv/{}?writer=gateway&seq=1 HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1\r\n\r\nv"
        self.socket.sendall("".join(map(request.format, keys)).encode())
        results = []
        for _ in keys:
            status = self.stream.readline().split()[1].decode()
            headers = dict(line.lower().split(b":", 1) for line in iter(self.stream.readline, b"\r\n"))
            body = self.stream.read(int(headers[b"content-length"]))
            results.append("success" if status == "200" else f"{status} {body[:51].decode()}")
        return results


def run_scenario():
    failures = []
    with Cluster() as cluster:
        cluster.form_cluster(3)
        for round_index in range(3):
            connections = {name: HttpConnection(cluster.ports["n0"] + 1) for name in ("other", "same")}
            warm_up = connections["same"].put_keys([f"warm:{round_index}:{index}" for index in range(200)])
            require_precondition(set(warm_up) == {"success"}, f"warm-up: {set(warm_up)}")
            for name in ("n1", "n2"):
                cluster.processes[name].send_signal(signal.SIGSTOP)
            time.sleep(0.05)
            keys = [f"paused:{round_index}:{index}" for index in range(1 if "--control" in sys.argv else 2)]
            log_message(f"during the pause: {connections['same'].put_keys(keys)}")
            for name in ("n1", "n2"):
                cluster.processes[name].send_signal(signal.SIGCONT)
            counts = collections.defaultdict(collections.Counter)
            deadline = time.monotonic() + 1
            while time.monotonic() < deadline:
                for name, connection in connections.items():
                    counts[name].update(connection.put_keys([f"{name}:{time.monotonic_ns()}"]))
            log_message({name: dict(count) for name, count in counts.items()})
            require_precondition(set(counts["other"]) == {"success"}, "the quorum had not returned")
            if set(counts["same"]) != {"success"}:
                failures.append(
                    f"round {round_index}: {counts['same'].total() - counts['same']['success']} writes failed on a healthy cluster"
                )
            time.sleep(2)
    return failures


if __name__ == "__main__":
    run_main(run_scenario)
