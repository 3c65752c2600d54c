"""Concurrent clients that record every request and reply."""

import collections
import http.client
import itertools
import random
import threading
import time

from history import ACKNOWLEDGED, CLOCK_TOLERANCE_SECONDS, Read, Write
from resp import ErrorReply

CLIENT_COUNT = 12
CLIENT_TIMEOUT_SECONDS = 3
ACTIVE_KEY_COUNT = 60
RESTARTING_CLIENT_COUNT = 2
RESTARTING_KEY_COUNT = 60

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
    def __init__(self, cluster, seed, grace_seconds):
        self.cluster = cluster
        self.members = cluster.members
        self.grace_seconds = grace_seconds
        self.writes = []
        self.reads = []
        self.rings = set()
        self.unique_ids = itertools.count(1)
        self.start_time = time.monotonic()
        self.is_stopped = False
        self.writes_only_new_keys = False
        self.crashes = []
        targets = [Client(self, index, seed).run_step for index in range(CLIENT_COUNT)] + [self.record_ring]
        targets += [
            RestartingClient(self, CLIENT_COUNT + index, seed).run_step for index in range(RESTARTING_CLIENT_COUNT)
        ]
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
        except (OSError, http.client.HTTPException):
            return
        time.sleep(0.05)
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
        self.retry_times = {}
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
        cluster = self.workload.cluster
        skipped_names = cluster.paused_names if self.avoids_paused_nodes else ()
        names = [name for name in self.workload.members[:] if name not in skipped_names]
        responsive_names = [name for name in names if self.retry_times.get(name, 0) < time.monotonic()]
        node = self.random.choice(responsive_names or names)
        try:
            if node not in self.connections:
                self.connections[node] = cluster.open_connection(cluster.addresses[node], CLIENT_TIMEOUT_SECONDS)
            return node, self.connections[node].run_command(*arguments)
        except OSError as error:
            if isinstance(error, TimeoutError) and self.avoids_paused_nodes:
                self.retry_times[node] = time.monotonic() + CLIENT_TIMEOUT_SECONDS
            if node in self.connections:
                self.connections.pop(node).close()
            return node, None

    def send_read(self, key, *options):
        """Returns the context and the recorded read, which are None after an error."""
        start = time.monotonic()
        node, reply = self.send_command("KV.GET", key, *options)
        if not isinstance(reply, list):
            return None, None
        read = parse_read(key, start, reply, node)
        self.workload.reads.append(read)
        return reply[0], read

    def run_read(self, key):
        """Returns the context and the values that it has seen, or None after an error."""
        context, read = self.send_read(key, *self.random.choice([[], [], ["STALE"]]))
        return read and (context, [value for value, _, _ in read.siblings])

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


class RestartingClient(Client):
    """Deletes or expires a high sequence, then writes low sequences until Weir has forgotten the high one."""

    def __init__(self, workload, index, seed):
        super().__init__(workload, index, seed)
        self.avoids_paused_nodes = True
        self.scripts = collections.deque(self.run_script() for _ in range(RESTARTING_KEY_COUNT))

    def run_step(self):
        if not self.workload.writes_only_new_keys:
            script = self.scripts.popleft()
            self.scripts.append(script if next(script, False) else self.run_script())

    def write_sequence(self, key, sequence, is_delete=False, writer=None, **fields):
        value = None if is_delete else f"value-{next(self.workload.unique_ids)}"
        write = Write(key, value, time.monotonic(), writer=writer or self.writer, sequence=sequence, **fields)
        command = ["KV.DEL", key] if is_delete else ["KV.PUT", key, value]
        command += ["WRITER", write.writer, "SEQ", sequence, *(["TTL", write.ttl_seconds] if write.ttl_seconds else [])]
        self.workload.writes.append(write)
        return write, self.send_write(command)

    def record_write(self, *arguments, **fields):
        write, outcome = self.write_sequence(*arguments, **fields)
        write.outcome, write.end = outcome, time.monotonic()
        return write

    def run_script(self):
        """The life of one key. Yields True between its steps."""
        key = f"restart-{next(self.workload.unique_ids)}"
        if self.random.random() < 0.5:
            self.record_write(key, 1, writer="other-writer")
        if self.random.random() < 0.5:
            removals = [self.record_write(key, 2**40), self.record_write(key, 2**40 + 1, True)]
        else:
            removals = [self.record_write(key, 2**40, ttl_seconds=1)]
        # A high sequence with an unknown outcome may arrive at any later time.
        if any(write.outcome != "OK" for write in removals):
            return
        hidden_until = removals[-1].start + self.workload.grace_seconds - CLOCK_TOLERANCE_SECONDS
        for sequence in itertools.count(1):
            for _ in range(self.random.randrange(1, 6)):
                yield True
            write, outcome = self.write_sequence(key, sequence, generation=1, hidden_until=hidden_until)
            # Until a quorum read shows that the high sequence is forgotten, it may have replaced this write.
            write.outcome = f"UNCONFIRMED {outcome}"
            _, read = self.send_read(key)
            if outcome == "OK" and read:
                if any(value == write.value for value, _, _ in read.siblings):
                    write.outcome, write.end = outcome, time.monotonic()
                    break
                # Only counted: after storage.lookup_timeout_ms, a superseded write may be acknowledged.
                write.outcome = "HIDDEN OK"
        for step in range(1, 9):
            yield True
            if self.random.random() < 0.2:
                self.record_write(key, sequence + step, generation=1)
            self.send_read(key)
