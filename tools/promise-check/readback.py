"""Reads every acknowledged write back: from each replica's own copy, or through a quorum."""

import asyncio
import io
import secrets
import time
from collections import Counter, deque

from cluster import compute_slot
from fleet import ABSENT, FAILED, INVALID
from history import Read, build_histories
from harness.resp import ErrorReply, encode_command, read_reply
from workload import parse_read

CONVERGENCE_SECONDS = 60
READ_TIMEOUT_SECONDS = 10
RETRY_INTERVAL_SECONDS = 0.5
BATCH_SIZE = 400
READ_SEQUENCE, READ_COPY, READ_QUORUM = b"KV.LOCALSEQ", b"KV.LOCAL", b"KV.GET"

# The part of a batch that repeated reads may take from a node's first pass.
RETRY_BATCH_SIZE = BATCH_SIZE // 8


class NodeReader:
    """One node's connection, and the keys that wait to be read from it."""

    def __init__(self, cluster, address, command):
        self.cluster = cluster
        self.address = address
        self.command = command
        self.template = b"*2\r\n$%d\r\n%s\r\n$%%d\r\n%%s\r\n" % (len(command), command)
        self.terminator = secrets.token_hex(16).encode()
        self.reader = self.writer = None
        self.unread_keys = deque()
        self.retry_keys = deque()

    def take_batch(self):
        retry_count = min(len(self.retry_keys), max(RETRY_BATCH_SIZE, BATCH_SIZE - len(self.unread_keys)))
        unread_count = min(len(self.unread_keys), BATCH_SIZE - retry_count)
        batch = [self.retry_keys.popleft() for _ in range(retry_count)]
        return batch + [self.unread_keys.popleft() for _ in range(unread_count)]

    async def fetch_replies(self, keys):
        """A closing ECHO delimits the replies, so that they are parsed from memory."""
        if self.writer is None:
            self.reader, self.writer = await self.cluster.open_stream(self.address)
        if self.command == READ_SEQUENCE:
            commands = [encode_command([self.command, *keys])]
        else:
            commands = [self.template % (len(key), key) for key in map(str.encode, keys)]
        self.writer.write(b"".join([*commands, encode_command(["ECHO", self.terminator])]))
        stream = io.BytesIO(await self.reader.readuntil(self.terminator + b"\r\n"))
        replies = [read_reply(stream) for _ in commands]
        if self.command == READ_SEQUENCE:
            return [reply or ABSENT for reply in replies[0]] if isinstance(replies[0], list) else replies * len(keys)
        return replies

    async def read_batch(self):
        """Returns (key, reply) pairs. A network failure is the error reply of every waiting key."""
        keys = self.take_batch()
        try:
            return zip(keys, await asyncio.wait_for(self.fetch_replies(keys), READ_TIMEOUT_SECONDS))
        except (OSError, EOFError, asyncio.TimeoutError) as error:
            self.close()
            keys += [*self.retry_keys, *self.unread_keys]
            self.retry_keys.clear()
            self.unread_keys.clear()
            reply = ErrorReply(f"DISCONNECTED {error!r}")
            return [(key, reply) for key in keys]

    def close(self):
        if self.writer:
            self.writer.transport.abort()
        self.reader = self.writer = None


class CopyReader:
    """Reads each node at its own pace. In `results`, None marks a copy that waits in a node's queue."""

    def __init__(self, cluster, command, parse_reply, is_final):
        self.cluster = cluster
        self.command, self.copy_limit = command, 1 if command == READ_QUORUM else None
        self.parse_reply = parse_reply
        self.is_final = is_final
        self.results = {}
        self.lagging_keys = {}
        self.nodes = {}
        self.tasks = {}
        self.error_counts = Counter()

    def queue_keys(self, keys, slot_table):
        """Queues each copy in `slot_table` that has no final result, and forgets those of former replicas."""
        for key in keys:
            earlier = self.results.get(key, {})
            copies = self.results[key] = {}
            for address in slot_table[compute_slot(key)][: self.copy_limit]:
                if address in earlier and (earlier[address] is None or self.is_final(key, earlier[address])):
                    copies[address] = earlier[address]
                    continue
                copies[address] = None
                if address not in self.nodes:
                    self.nodes[address] = NodeReader(self.cluster, address, self.command)
                (self.nodes[address].retry_keys if earlier else self.nodes[address].unread_keys).append(key)
        for address, node in self.nodes.items():
            if address not in self.tasks:
                self.tasks[address] = asyncio.create_task(self.drain_queues(node))

    async def drain_queues(self, node):
        while node.unread_keys or node.retry_keys:
            start = time.monotonic()
            for key, reply in await node.read_batch():
                if isinstance(reply, ErrorReply):
                    self.error_counts[node.address, str(reply)] += 1
                copies = self.results[key]
                if node.address in copies and copies[node.address] is None:
                    result = copies[node.address] = self.parse_reply(key, start, reply)
                    if not self.is_final(key, result):
                        self.lagging_keys[key] = True

    async def read_all(self, keys, deadline):
        self.queue_keys(keys, self.cluster.fetch_slot_table())
        while self.tasks:
            await asyncio.sleep(RETRY_INTERVAL_SECONDS)
            is_retrying = self.lagging_keys and time.monotonic() <= deadline
            slot_table = await asyncio.to_thread(self.cluster.fetch_slot_table) if is_retrying else None
            for address in [address for address, task in self.tasks.items() if task.done()]:
                self.tasks.pop(address).result()
            if slot_table:
                lagging_keys, self.lagging_keys = self.lagging_keys, {}
                self.queue_keys(lagging_keys, slot_table)
        for node in self.nodes.values():
            node.close()
        if self.error_counts:
            print(f"most frequent errors of {self.command.decode()}: {self.error_counts.most_common(2)}", flush=True)
        return self.results


def read_copies(cluster, keys, command, parse_reply, is_final, deadline):
    """Returns the last `parse_reply(key, start time, reply)` by address for each key, read in the order of `keys`.

    READ_QUORUM reads one quorum. The other commands read every replica of the current ring, without read repair.
    Every copy is read once, and again until `is_final(key, result)` or `deadline`.
    """
    return asyncio.run(CopyReader(cluster, command, parse_reply, is_final).read_all(keys, deadline))


def read_fleet(cluster, log, required, command, deadline):
    """Returns the observations for `check_observations`. A wrong answer or a quorum read is never repeated."""
    # The oldest writes come first, because they are the most likely to have converged.
    key_ids = {log.format_key(key_id): key_id for key_id in sorted(required, key=required.get)}

    def is_final(key, result):
        _, sequence = result
        return command == READ_QUORUM or sequence == INVALID or sequence >= required[key_ids[key]]

    def parse_reply(_key, _start, reply):
        if command == READ_SEQUENCE:
            return time.monotonic(), int(reply) if isinstance(reply, (bytes, int)) else FAILED
        return time.monotonic(), log.parse_sequence(reply)

    results = read_copies(cluster, key_ids, command, parse_reply, is_final, deadline)
    return {key_ids[key]: [(address, *result) for address, result in copies.items()] for key, copies in results.items()}


def read_shared_keys(cluster, writes, conditions, is_local, deadline):
    """Returns reads that must reflect every acknowledged write. A failed one has the source FAILED."""
    histories = build_histories(writes, conditions) if is_local else {}

    def parse_reply(key, start, reply):
        if isinstance(reply, list):
            return parse_read(key, start, reply, "", True)
        return Read(key, start, time.monotonic(), "FAILED", [], str(reply))

    def is_final(key, read):
        if read.source == "FAILED":
            return not is_local
        kinds = {violation.kind for violation in histories[key].check_read(read)} if is_local else set()
        return not kinds or "invented value" in kinds

    command = READ_COPY if is_local else READ_QUORUM
    results = read_copies(cluster, {write.key for write in writes}, command, parse_reply, is_final, deadline)
    for copies in results.values():
        for (host, port), read in copies.items():
            read.node = f"{host}:{port} {read.node}".strip()
    return [read for copies in results.values() for read in copies.values()]
