"""Concurrent clients that record every request and reply."""

import collections
import http.client
import itertools
import random
import select
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from availability import FailedRead
from cluster import get_hash_tag
from history import ACKNOWLEDGED, JAVA_CLIENT, Read, Write
from http_endpoint import HttpEndpoint
from ranges import RangeRead
from harness.resp import ErrorReply

# A read without a quorum blocks its client, so many slow clients record more during a fault than a few fast ones.
CLIENT_COUNT = 48
STEP_INTERVAL_SECONDS = 0.04
CLIENT_TIMEOUT_SECONDS = 3
ACTIVE_KEY_COUNT = 60
RESTARTING_CLIENT_COUNT = 8
RESTARTING_KEY_COUNT = 15
ACTIVE_TAG_COUNT = 30
KEYS_PER_TAG = 8
HTTP_CLIENT_COUNT = 12
MULTI_GET_CLIENT_COUNT = 4
HIGH_SEQUENCE = 2**40

# The Java client sends KV.MGET only for more than 64 keys.
LARGE_MULTI_GET_KEY_COUNT = 80

# A key is active for ACTIVE_KEY_COUNT times this, so that it lives through a fault.
KEY_ROTATION_SECONDS = 0.2


def parse_read(key, start, reply, node, is_converged=False, allows_stale=False):
    """Without `allows_stale`, a reply with the source STALE must pass as a quorum read."""
    _, siblings, source = reply
    if source == b"STALE" and not allows_stale:
        source = b"QUORUM"
    decoded = [
        (value.decode(errors="replace"), writer and writer.decode(), sequence and int(sequence))
        for value, writer, sequence, _ in siblings
    ]
    return Read(key, start, time.monotonic(), source.decode(), decoded, node, is_converged)


def is_disconnected(connection):
    """`connection` has no request in flight, so any event on its socket is the end of the stream."""
    if connection.socket.fileno() < 0:
        return True
    poller = select.poll()
    poller.register(connection.socket, select.POLLIN)
    return bool(poller.poll(0))


class Workload:
    """Clients alternate between `cluster` and `java_bridge`, apart from those that use HTTP."""

    def __init__(self, cluster, java_bridge, instance, seed, grace_seconds):
        self.cluster = cluster
        self.endpoints = (cluster, java_bridge)
        self.instance = instance
        self.grace_seconds = grace_seconds
        self.ranges = []
        self.writes = []
        self.reads = []
        self.failed_reads = []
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
        indexes = itertools.count(CLIENT_COUNT + RESTARTING_CLIENT_COUNT)
        targets += [MultiGetClient(self, next(indexes), seed).run_step for _ in range(MULTI_GET_CLIENT_COUNT)]
        targets += [Client(self, next(indexes), seed, HttpEndpoint(cluster)).run_step for _ in range(HTTP_CLIENT_COUNT)]
        self.threads = [threading.Thread(target=self.repeat_step, args=(target,), daemon=True) for target in targets]
        for thread in self.threads:
            thread.start()

    def format_shared_key(self, index):
        tag = f"{self.instance}-{index // (ACTIVE_TAG_COUNT * KEYS_PER_TAG)}-{index % ACTIVE_TAG_COUNT}"
        return f"shared-{{{tag}}}-{index // ACTIVE_TAG_COUNT % KEYS_PER_TAG}"

    def create_unique_key(self, prefix):
        return f"{prefix}-{self.instance}-{next(self.unique_ids)}"

    def is_own_key(self, key):
        return key.startswith(tuple(f"{prefix}{self.instance}-" for prefix in ("shared-{", "history-", "restart-")))

    def read_all_ranges(self):
        """Reads every tag of the shared keys through each endpoint, after convergence."""
        prefixes = list({write.key[:-1] for write in self.writes if write.key.startswith("shared-")})
        shard_count = CLIENT_COUNT // len(self.endpoints)

        def read_shard(index):
            client = Client(self, index, 0)
            for prefix in prefixes[index // len(self.endpoints) :: shard_count]:
                range_read = client.read_range(prefix, 0, KEYS_PER_TAG)
                range_read.is_converged = (
                    range_read.error_code != "UNSUPPORTED" or not client.endpoint.may_lack_commands
                )

        with ThreadPoolExecutor(CLIENT_COUNT) as executor:
            list(executor.map(read_shard, range(CLIENT_COUNT)))

    def repeat_step(self, step):
        try:
            while not self.is_stopped:
                step()
                time.sleep(STEP_INTERVAL_SECONDS)
        except Exception as error:
            self.crashes.append(error)
            raise

    def record_ring(self):
        try:
            ring = self.cluster.fetch_json(random.choice(self.cluster.members[:]), "/v1/ring", timeout_s=0.5)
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
    def __init__(self, workload, index, seed, endpoint=None):
        self.workload = workload
        self.endpoint = endpoint or workload.endpoints[index % len(workload.endpoints)]
        self.writer = f"writer-{index}"
        self.random = random.Random(seed * CLIENT_COUNT + index)
        self.connections = {}
        self.retry_times = {}
        # The others leave requests in paused nodes, which run them late.
        self.avoids_paused_nodes = index % 3 != 0

    def select_active_key(self):
        first_index = int((time.monotonic() - self.workload.start_time) / KEY_ROTATION_SECONDS)
        return self.workload.format_shared_key(first_index + self.random.randrange(ACTIVE_KEY_COUNT))

    def run_step(self):
        workload = self.workload
        if workload.writes_only_new_keys or self.random.random() < 0.1:
            self.run_write(workload.create_unique_key("history"), ttl_seconds=self.random.choice([None, 3600]))
            return
        key = self.select_active_key()
        ttl_seconds = self.random.choice([None] * 5 + [5])
        kind = self.random.choices(["read", "old", "writer", "blind", "context", "range"], [8, 2, 6, 2, 2, 1])[0]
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
        elif kind == "range":
            self.read_range(key[:-1], *sorted(self.random.choices(range(KEYS_PER_TAG), k=2)), overwritten_key=key)

    def send_command(self, *arguments):
        """Returns the node and its reply, which is None if the connection failed after the command was sent."""
        cluster = self.endpoint
        skipped_names = cluster.paused_names if self.avoids_paused_nodes else ()
        names = [name for name in cluster.members[:] if name not in skipped_names]
        responsive_names = [name for name in names if self.retry_times.get(name, 0) < time.monotonic()]
        node = self.random.choice(responsive_names or names)
        if node in self.connections and is_disconnected(self.connections[node]):
            self.connections.pop(node).close()
        try:
            if node not in self.connections:
                self.connections[node] = cluster.open_connection(node, timeout_s=CLIENT_TIMEOUT_SECONDS)
            return node, self.connections[node].execute_command(*arguments)
        except OSError as error:
            if isinstance(error, TimeoutError) and self.avoids_paused_nodes:
                self.retry_times[node] = time.monotonic() + CLIENT_TIMEOUT_SECONDS
            if node not in self.connections:
                return node, ErrorReply(f"UNSENT {error}")
            self.connections.pop(node).close()
            return node, None

    def record_failed_read(self, command, key, start, node, reply, allows_stale=False):
        if reply and reply.code == "UNSUPPORTED":
            return
        request, error = f"{self.endpoint.client_name} {command}", str(reply) if reply else "no reply"
        self.workload.failed_reads.append(FailedRead(key, start, time.monotonic(), node, request, error, allows_stale))

    def send_read(self, key, *options):
        """Returns the context and the recorded read, which are None after an error."""
        start = time.monotonic()
        allows_stale = "STALE" in options
        node, reply = self.send_command("KV.GET", key, *options)
        if not isinstance(reply, list):
            self.record_failed_read("KV.GET", key, start, node, reply, allows_stale)
            return None, None
        read = parse_read(key, start, reply, f"{self.endpoint.client_name} KV.GET on {node}", allows_stale=allows_stale)
        self.workload.reads.append(read)
        return reply[0], read

    def run_read(self, key):
        """Returns the context and the values that it has seen, or None after an error."""
        context, read = self.send_read(key, *self.random.choice([[], [], ["STALE"]]))
        return read and (context, [value for value, _, _ in read.siblings])

    def read_range(self, prefix, lower_index, upper_index, overwritten_key=None):
        """Reads each page through another node. If `overwritten_key` is returned, writes it with its context."""
        order, limit = self.random.choice(["ASC", "DESC"]), self.random.choice([1, 3, 100])
        lower_key, upper_key = f"{prefix}{lower_index}", f"{prefix}{upper_index}"
        range_read = RangeRead(lower_key, upper_key, order == "DESC", limit, time.monotonic())
        query = ["KV.RANGE", get_hash_tag(prefix), "FROM", lower_key, "TO", upper_key, "ORDER", order, "LIMIT", limit]
        cursor = None
        while not range_read.is_complete:
            start = time.monotonic()
            node, reply = self.send_command(*query, *(["CURSOR", cursor] if cursor else []))
            if not isinstance(reply, list):
                self.record_failed_read("KV.RANGE", lower_key, start, node, reply)
                range_read.error_code = reply.code if reply else "UNKNOWN"
                break
            cursor, entries = reply
            page = [parse_read(key.decode(), start, result, f"KV.RANGE on {node}") for key, result in entries]
            range_read.pages.append(page)
            range_read.end, range_read.is_complete = time.monotonic(), cursor is None
            for read, (_, (context, _, _)) in zip(page, entries):
                if read.key == overwritten_key:
                    self.run_write(read.key, context=(context, [value for value, _, _ in read.siblings]))
        self.workload.ranges.append(range_read)
        return range_read

    def run_write(self, key, is_delete=False, has_writer=False, context=None, ttl_seconds=None):
        fields = {}
        if has_writer:
            # Sequences are unique, and a tenth of them arrive out of order.
            is_late = context is None and self.random.random() < 0.1
            fields = {"writer": self.writer, "sequence": next(self.workload.unique_ids) + (0 if is_late else 2**60)}
        self.record_write(key, is_delete, context, ttl_seconds=None if is_delete else ttl_seconds, **fields)

    def record_write(self, key, is_delete=False, context=None, **fields):
        """Returns the write and its command. A write with a writer and an unknown outcome is retried once."""
        write = Write(key, None if is_delete else f"value-{next(self.workload.unique_ids)}", time.monotonic(), **fields)
        command = ["KV.DEL", key] if is_delete else ["KV.PUT", key, write.value]
        command += ["WRITER", write.writer, "SEQ", write.sequence] if write.writer else []
        command += ["EPOCH", write.epoch] if write.epoch else []
        command += ["TTL", write.ttl_seconds] if write.ttl_seconds else []
        if context:
            write.has_context, write.seen_values = True, context[1]
            command += ["CONTEXT", context[0]]
        self.workload.writes.append(write)
        write.outcome = self.send_attempt(write, command)
        if write.writer and write.outcome in ("UNKNOWN", "UNAVAILABLE"):
            retry_outcome = self.send_attempt(write, command)
            if retry_outcome in ACKNOWLEDGED:
                write.outcome = retry_outcome
        write.end = time.monotonic()
        return write, command

    def send_attempt(self, write, command):
        write.node, reply = self.send_command(*command)
        outcome = reply or "UNKNOWN"
        if isinstance(reply, ErrorReply):
            outcome, write.error_message = reply.code, str(reply)
        # The Java client reports its own timeout as UNAVAILABLE.
        write.has_unanswered_attempt |= outcome == "UNKNOWN" or (outcome, write.node) == ("UNAVAILABLE", JAVA_CLIENT)
        return outcome


class MultiGetClient(Client):
    """Reads active and old keys with KV.MGET, and records each element as a quorum read."""

    def run_step(self):
        workload = self.workload
        if workload.writes_only_new_keys or not workload.writes:
            return
        key_count = LARGE_MULTI_GET_KEY_COUNT if self.random.random() < 0.05 else 4
        keys = [
            self.select_active_key() if index % 2 else self.random.choice(workload.writes).key
            for index in range(key_count)
        ]
        start = time.monotonic()
        node, reply = self.send_command("KV.MGET", *keys)
        for key, element in zip(keys, reply if isinstance(reply, list) else [reply] * key_count, strict=True):
            if isinstance(element, list):
                workload.reads.append(parse_read(key, start, element, f"KV.MGET on {node}"))
            else:
                self.record_failed_read("KV.MGET", key, start, node, element)


class RestartingClient(Client):
    """A writer that loses its counter: it removes a high sequence, and then sends low ones."""

    def __init__(self, workload, index, seed):
        super().__init__(workload, index, seed)
        self.avoids_paused_nodes = True
        self.scripts = collections.deque(self.run_script() for _ in range(RESTARTING_KEY_COUNT))

    def run_step(self):
        if not self.workload.writes_only_new_keys:
            script = self.scripts.popleft()
            self.scripts.append(script if next(script, False) else self.run_script())

    def write_sequence(self, key, sequence, is_delete=False, **fields):
        return self.record_write(key, is_delete, writer=self.writer, sequence=sequence, **fields)

    def run_script(self):
        """The life of one key. Yields True between its steps."""
        key = self.workload.create_unique_key("restart")
        if self.random.random() < 0.5:
            self.record_write(key, writer="other-writer", sequence=1)
        restart = self.random.choice([self.restart_after_period, self.restart_after_delete, self.restart_with_epoch])
        epoch, sequence = yield from restart(key)
        for step in range(1, 9):
            self.send_read(key)
            yield True
            if self.random.random() < 0.3:
                self.write_sequence(key, sequence + step, epoch=epoch)
            elif epoch:
                self.write_sequence(key, HIGH_SEQUENCE + 1 + step)

    def restart_after_period(self, key):
        """Sends low sequences until the key forgets a value with a TTL. Returns the epoch and sequence."""
        is_deleted = self.random.random() < 0.5
        self.write_sequence(key, HIGH_SEQUENCE, ttl_seconds=5 if is_deleted else 1)
        if is_deleted and (context := self.run_read(key)):
            self.record_write(key, True, context)
        for sequence in itertools.count(1):
            yield from [True] * self.random.randrange(1, 6)
            if self.write_sequence(key, sequence)[0].outcome == "OK":
                return 0, sequence
            self.send_read(key)

    def restart_after_delete(self, key):
        """Only the delete's marker refuses the low sequences. A retry would renew it, and hide that it can end."""
        delete, _ = self.write_sequence(key, HIGH_SEQUENCE, True)
        return (yield from self.raise_epoch_after_low_sequences(key, delete))

    def restart_with_epoch(self, key):
        """Deletes a value without a TTL, whose marker must refuse its retries and low sequences."""
        original, command = self.write_sequence(key, HIGH_SEQUENCE)
        if self.random.random() < 0.5 and (context := self.run_read(key)):
            self.record_write(key, True, context)
        else:
            self.write_sequence(key, HIGH_SEQUENCE + 1, True)
        return (yield from self.raise_epoch_after_low_sequences(key, original, command))

    def raise_epoch_after_low_sequences(self, key, original, retry_command=None):
        """Sends `retry_command` and low sequences for up to 5 grace periods, and then raises the epoch."""
        end, sequences = time.monotonic() + self.random.uniform(0, 5) * self.workload.grace_seconds, itertools.count(2)
        while original.outcome in ACKNOWLEDGED and time.monotonic() < end:
            yield from [True] * self.random.randrange(1, 12)
            if retry_command and self.random.random() < 0.5:
                self.send_command(*retry_command)
            else:
                self.write_sequence(key, next(sequences))
            self.send_read(key)
        self.write_sequence(key, 1, epoch=1)
        return 1, 1
