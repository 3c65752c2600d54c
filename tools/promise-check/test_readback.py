"""Runs the reader against loopback servers whose copies lag."""

import math
import socketserver
import threading
import time
import unittest

from cluster import SLOT_COUNT, Cluster
from readback import BATCH_SIZE, READ_COPY, RETRY_INTERVAL_SECONDS, read_copies
from harness.resp import read_reply


class ReplicaHandler(socketserver.StreamRequestHandler):
    def handle(self):
        while self.rfile.peek(1):
            command, argument = read_reply(self.rfile)
            reply = argument if command == b"ECHO" else self.server.read_value(argument.decode())
            self.wfile.write(b"$%d\r\n%s\r\n" % (len(reply), reply))


class ReadbackTest(unittest.TestCase):
    def start_replica(self, read_value):
        server = socketserver.ThreadingTCPServer(("127.0.0.1", 0), ReplicaHandler)
        server.read_value, server.daemon_threads = read_value, True
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        self.addCleanup(server.server_close)
        self.addCleanup(server.shutdown)
        return server.server_address

    def read_values(self, keys, replicas, deadline=math.inf):
        cluster = Cluster("weir", {}, {})
        cluster.fetch_slot_table = lambda: [list(replicas)] * SLOT_COUNT
        return read_copies(cluster, keys, READ_COPY, lambda *reply: reply[2], lambda _, v: v == b"new", deadline)

    def test_rereads_lagging_copy_during_first_pass(self):
        keys, read_keys = [str(index) for index in range(5 * BATCH_SIZE)], []

        def read_value(key):
            read_keys.append(key)
            if len(read_keys) % BATCH_SIZE == 0 and read_keys.count("0") == 1:
                time.sleep(RETRY_INTERVAL_SECONDS)
            return b"old" if len(read_keys) == 1 else b"new"

        address = self.start_replica(read_value)
        self.assertEqual(self.read_values(keys, [address]), {key: {address: b"new"} for key in keys})
        self.assertLess(read_keys.index("0", 1), read_keys.index(keys[-1]))

    def test_reads_new_replica_in_place_of_former_one(self):
        kept, added = (self.start_replica(lambda _: b"new") for _ in range(2))

        def leave_ring(_):
            replicas[1] = added
            return b"old"

        replicas = [kept, self.start_replica(leave_ring)]
        self.assertEqual(self.read_values(["key"], replicas), {"key": {kept: b"new", added: b"new"}})

    def test_reads_every_copy_once_after_deadline(self):
        address = self.start_replica(lambda _: b"old")
        self.assertEqual(self.read_values(["key"], [address], -math.inf), {"key": {address: b"old"}})
