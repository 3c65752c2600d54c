"""Concurrent clients that record every request and reply."""

import itertools
import random
import threading
import time

from history import ACKNOWLEDGED, Read, Write
from resp import Connection, ErrorReply

CLIENT_COUNT = 12
CLIENT_TIMEOUT_SECONDS = 3
ACTIVE_KEY_COUNT = 60

# A key is active for ACTIVE_KEY_COUNT times this, so that it lives through a fault.
KEY_ROTATION_SECONDS = 0.2


def parse_read(key, start, reply, node, is_converged=False):
    _, siblings, source = reply
    decoded = [
        (value.decode(errors="replace"), writer and writer.decode(), sequence and int(sequence))
        for value, writer, sequence, _ in siblings
    ]
    return Read(key, start, time.monotonic(), source.decode(), decoded, node, is_converged)


class Workload:
    """`members` is shared with the fault schedule, which changes it."""

    def __init__(self, cluster, members, seed):
        self.cluster = cluster
        self.members = members
        self.writes = []
        self.reads = []
        self.rings = set()
        self.unique_ids = itertools.count(1)
        self.start_time = time.monotonic()
        self.is_stopped = False
        self.writes_only_new_keys = False
        self.crashes = []
        targets = [Client(self, index, seed).run_step for index in range(CLIENT_COUNT)] + [self.record_ring]
        self.threads = [threading.Thread(target=self.repeat_step, args=(target,), daemon=True) for target in targets]
        for thread in self.threads:
            thread.start()

    def repeat_step(self, step):
        try:
            while not self.is_stopped:
                step()
                time.sleep(0.01)
        except Exception as error:
            self.crashes.append(error)
            raise

    def record_ring(self):
        try:
            ring = self.cluster.fetch_json(random.choice(self.members[:]), "/v1/ring", 0.5)
        except OSError:
            return
        if ring["epoch"] > 0:
            self.rings.add((ring["epoch"], tuple(tuple(partition["replicas"]) for partition in ring["partitions"])))

    def stop_clients(self):
        self.is_stopped = True
        for thread in self.threads:
            thread.join()
        if self.crashes:
            raise self.crashes[0]


class Client:
    def __init__(self, workload, index, seed):
        self.workload = workload
        self.writer = f"writer-{index}"
        self.random = random.Random(seed * CLIENT_COUNT + index)
        self.connections = {}
        # The others leave requests in paused nodes, which run them late.
        self.avoids_paused_nodes = index % 3 != 0

    def run_step(self):
        workload = self.workload
        if workload.writes_only_new_keys or self.random.random() < 0.1:
            self.run_write(f"history-{next(workload.unique_ids)}", ttl_seconds=self.random.choice([None, 3600]))
            return
        first_index = int((time.monotonic() - workload.start_time) / KEY_ROTATION_SECONDS)
        key = f"shared-{first_index + self.random.randrange(ACTIVE_KEY_COUNT)}"
        ttl_seconds = self.random.choice([None] * 5 + [5])
        kind = self.random.choices(["read", "old", "writer", "blind", "context"], [8, 2, 6, 2, 2])[0]
        if kind == "read":
            self.run_read(key)
        elif kind == "old" and workload.writes:
            self.run_read(self.random.choice(workload.writes).key)
        elif kind == "writer":
            self.run_write(key, self.random.random() < 0.15, True, ttl_seconds=ttl_seconds)
        elif kind == "blind":
            self.run_write(key, ttl_seconds=ttl_seconds)
        elif kind == "context" and (context := self.run_read(key)):
            self.run_write(key, self.random.random() < 0.15, self.random.random() < 0.3, context, ttl_seconds)

    def send_command(self, *arguments):
        """Returns the node and its reply, which is None after a network failure."""
        skipped_names = self.workload.cluster.paused_names if self.avoids_paused_nodes else ()
        node = self.random.choice([name for name in self.workload.members[:] if name not in skipped_names])
        try:
            if node not in self.connections:
                self.connections[node] = Connection(self.workload.cluster.get_port(node), CLIENT_TIMEOUT_SECONDS)
            return node, self.connections[node].run_command(*arguments)
        except OSError:
            if node in self.connections:
                self.connections.pop(node).close()
            return node, None

    def run_read(self, key):
        """Returns the context and the values that it has seen, or None after an error."""
        start = time.monotonic()
        node, reply = self.send_command("KV.GET", key, *self.random.choice([[], [], ["STALE"]]))
        if not isinstance(reply, list):
            return None
        read = parse_read(key, start, reply, node)
        self.workload.reads.append(read)
        return reply[0], [value for value, _, _ in read.siblings]

    def run_write(self, key, is_delete=False, has_writer=False, context=None, ttl_seconds=None):
        unique_id = next(self.workload.unique_ids)
        write = Write(key, None if is_delete else f"value-{unique_id}", time.monotonic())
        command = ["KV.DEL", key] if is_delete else ["KV.PUT", key, write.value]
        if has_writer:
            # Sequences are unique, and a tenth of them arrive out of order.
            is_late = context is None and self.random.random() < 0.1
            write.writer, write.sequence = self.writer, unique_id if is_late else unique_id + 2**60
            command += ["WRITER", write.writer, "SEQ", write.sequence]
        if context:
            write.seen_values = context[1]
            command += ["CONTEXT", context[0]]
        if ttl_seconds and not is_delete:
            write.ttl_seconds = ttl_seconds
            command += ["TTL", ttl_seconds]
        self.workload.writes.append(write)
        write.outcome = self.send_write(command)
        if has_writer and write.outcome in ("UNKNOWN", "UNAVAILABLE"):
            retry_outcome = self.send_write(command)
            if retry_outcome in ACKNOWLEDGED:
                write.outcome = retry_outcome
        write.end = time.monotonic()

    def send_write(self, command):
        _, reply = self.send_command(*command)
        return reply.code if isinstance(reply, ErrorReply) else reply or "UNKNOWN"
