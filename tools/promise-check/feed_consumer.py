"""Consumers of the change feed that record every page."""

import threading
import time

from feed import FeedLog, FeedPage
from http_endpoint import HttpEndpoint
from workload import Client, parse_read

BLOCK_MILLISECONDS = 200
POLL_INTERVAL_SECONDS = 0.05


class FeedConsumer:
    """Reads the closed-loop keys from START, and sends each request through a random node and protocol.

    It sleeps for `idle_seconds` before the first page and whenever it has caught up.
    """

    def __init__(self, workload, seed, idle_seconds):
        self.log = FeedLog(f"consumer with idle_seconds={idle_seconds}")
        self.workload = workload
        self.idle_seconds = idle_seconds
        self.clients = [Client(workload, 1, seed, each) for each in (workload.cluster, HttpEndpoint(workload.cluster))]
        self.cursor = "START"
        self.stop_event = threading.Event()
        self.thread = threading.Thread(target=self.consume_feed, daemon=True)
        self.thread.start()

    def read_page(self):
        """Returns whether the page is caught up."""
        client, start = self.clients[0].random.choice(self.clients), time.monotonic()
        # The glob excludes the open-loop keys, which start with "fleet-".
        node, reply = client.send_command("KV.CHANGES", self.cursor, "MATCH", "[^f]*", "BLOCK", BLOCK_MILLISECONDS)
        if not isinstance(reply, list):
            if reply:
                self.log.errors.append(reply)
                if reply.code == "MOVED":
                    self.log.redirecting_nodes |= {node}
            return False
        self.cursor, entries, *caught_up = reply
        origin = f"{client.endpoint.client_name} KV.CHANGES on {node} at {start:.3f}"
        reads = [parse_read(key.decode(), start, result, origin, allows_stale=True) for key, result in entries]
        own_reads = [read for read in reads if self.workload.is_own_key(read.key)]
        self.log.pages.append(FeedPage(start, time.monotonic(), own_reads, any(caught_up)))
        return any(caught_up)

    def consume_feed(self):
        delay_seconds = self.idle_seconds
        while not self.stop_event.wait(delay_seconds + POLL_INTERVAL_SECONDS):
            delay_seconds = self.idle_seconds if self.read_page() else 0

    def drain_feed(self, deadline):
        self.stop_event.set()
        self.thread.join()
        self.log.final_members = frozenset(self.workload.cluster.members)
        while not self.log.is_complete and time.monotonic() < deadline:
            self.log.is_complete = self.read_page()
            time.sleep(POLL_INTERVAL_SECONDS)
