#!/usr/bin/env python3
"""An EventSource must resume by itself after a temporary overload of its node (F9).

The clients follow the HTML standard: they reconnect with Last-Event-ID after a stream ends, and stop for good at a
status other than 200. 200 of them follow `cursor=NOW` on one default node, and each reads 2 Mbit/s. That node restarts,
and 10,000 records of 1 KB are written meanwhile. No client may get such a status. --control has 20 clients.
"""
import collections
import threading
import time

from harness.cluster import Cluster
from harness.reports_support import write_until_ok
from harness.resp import open_socket
from harness.scenario import IS_CONTROL, build_keys, build_put, log_message, require_precondition, run_main, wait_until

CLIENT_COUNT = 20 if IS_CONTROL else 200
BYTES_PER_SECOND = 250_000
KEY_COUNT = 10_000


class EventSource(threading.Thread):
    def __init__(self, port, cursor):
        super().__init__(daemon=True)
        self.port, self.cursor = port, cursor
        self.last_event_id, self.retry_s = None, 3
        self.final_status, self.entry_count, self.is_stopped = None, 0, False
        self.start()

    def run(self):
        while not self.is_stopped and self.final_status is None:
            try:
                self.read_stream()
            except OSError:
                pass
            time.sleep(self.retry_s)

    def read_stream(self):
        headers = "Host: localhost\r\nAccept: text/event-stream\r\n"
        headers += f"Last-Event-ID: {self.last_event_id}\r\n" if self.last_event_id else ""
        with open_socket(self.port, 60, 256 << 10) as connection, connection.makefile("rb") as stream:
            connection.sendall(f"GET /v1/changes?cursor={self.cursor} HTTP/1.0\r\n{headers}\r\n".encode())
            status_line = stream.readline()
            if not status_line:
                return
            while stream.readline().strip():
                pass
            if status_line.split()[1] != b"200":
                self.final_status = f"{status_line.split()[1].decode()} {stream.read(200).decode()}"
                return
            fields = {}
            while not self.is_stopped and (line := stream.readline()).endswith(b"\n"):
                time.sleep(len(line) / BYTES_PER_SECOND)
                if line != b"\n":
                    name, _, value = line.partition(b": ")
                    fields[name] = value
                    continue
                self.retry_s = int(fields.get(b"retry", self.retry_s * 1000)) / 1000
                if b"id" in fields:
                    self.last_event_id = fields[b"id"].strip().decode()
                    self.entry_count += fields[b"data"].count(b'"key"')
                fields = {}


def run_scenario():
    with Cluster() as cluster:
        cluster.use_default_configuration()
        cluster.form_cluster(3, timeout_s=90)
        commands = [build_put(key) for key in build_keys("vehicle", KEY_COUNT)]
        port = cluster.ports["n0"] + 1
        clients = [EventSource(port, "NOW") for _ in range(CLIENT_COUNT)]
        require_precondition(
            wait_until(lambda: all(client.last_event_id for client in clients), 60), "a client has no id"
        )
        cluster.stop_node("n0")
        write_until_ok(cluster, "n1", commands)
        cluster.start_nodes(["n0"])
        wait_until(
            lambda: any(client.final_status for client in clients)
            or all(client.entry_count >= KEY_COUNT for client in clients),
            150,
        )
        time.sleep(15 if any(client.final_status for client in clients) else 0)
        statuses = collections.Counter(client.final_status for client in clients if client.final_status)
        complete_count = sum(client.entry_count >= KEY_COUNT for client in clients)
        for client in clients:
            client.is_stopped = True
        log_message(f"complete_count={complete_count} of {CLIENT_COUNT}; final statuses: {dict(statuses)}")
        if statuses:
            return [
                f"{sum(statuses.values())} of {CLIENT_COUNT} clients got a status that ends an EventSource: {dict(statuses)}"
            ]
        require_precondition(all(client.entry_count for client in clients), "a client has no entry after 150 s")
        return []


run_main(run_scenario)
