"""An open-loop RESP load that checks every quorum read, and records the outcome of every request."""
import asyncio
import collections
import random
import threading
import time

from .resp import HOST, encode_command
from .scenario import execute_commands

VEHICLE_COUNT = 500
ACKNOWLEDGED = ("OK", "HINTED")
READ_SOURCES = ("QUORUM", "STALE")
SUCCESSES = (*ACKNOWLEDGED, "SUPERSEDED", *READ_SOURCES)
REQUEST_RATES = {"put_writer": 100, "put_no_writer": 25, "put_writer_context": 10, "get": 50, "get_stale": 10}
REQUEST_TIMEOUT_S = 3
LONG_TTL_S = 3600

Request = collections.namedtuple("Request", "kind start_s outcome message")


async def read_async_reply(reader):
    """Return one RESP2 reply. Status and error replies are str, and bulk strings are bytes."""
    line = await reader.readuntil(b"\r\n")
    kind, payload = line[:1], line[1:-2]
    if kind == b"$":
        return None if int(payload) < 0 else (await reader.readexactly(int(payload) + 2))[:-2]
    if kind == b"*":
        return None if int(payload) < 0 else [await read_async_reply(reader) for _ in range(int(payload))]
    return int(payload) if kind == b":" else payload.decode(errors="replace")


def create_value(key, sequence):
    return (f"{sequence}|{key}|" * 200).encode()[:1000]


class CheckedLoad(threading.Thread):
    """Sends each request once. Every key has at most one writer, so its highest sequence replaces the others."""

    def __init__(self, name, port):
        super().__init__(name=name, daemon=True)
        self.port, self.random, self.stop_event = port, random.Random(name), threading.Event()
        self.idle_connections, self.requests, self.violations, self.sequence = [], [], [], 0
        self.sent_writes = collections.defaultdict(dict)
        self.ok_sequences, self.acknowledged_sequences = collections.Counter(), collections.Counter()
        self.contexts = {}

    def run(self):
        asyncio.run(self.send_requests())

    async def send_requests(self):
        start_s, request_count, rate = time.monotonic(), 0, sum(REQUEST_RATES.values())
        async with asyncio.TaskGroup() as tasks:
            while not self.stop_event.is_set():
                while request_count < (time.monotonic() - start_s) * rate:
                    request_count += 1
                    kind = self.random.choices(list(REQUEST_RATES), REQUEST_RATES.values())[0]
                    tasks.create_task(self.run_operation(kind))
                await asyncio.sleep(0.002)

    async def execute_command(self, arguments):
        """A connection has one request in flight, so that a slow reply delays no other request."""
        reader, writer = (
            self.idle_connections.pop() if self.idle_connections else await asyncio.open_connection(HOST, self.port)
        )
        try:
            async with asyncio.timeout(REQUEST_TIMEOUT_S):
                writer.write(encode_command(arguments))
                reply = await read_async_reply(reader)
        except (OSError, EOFError) as error:
            writer.close()
            return f"NO_REPLY {error!r}"
        self.idle_connections.append((reader, writer))
        return reply

    async def send_request(self, kind, *arguments):
        start_s = time.monotonic()
        reply = await self.execute_command(arguments)
        status = reply if isinstance(reply, str) else reply[2]
        status = status.decode() if isinstance(status, bytes) else status
        self.requests.append(Request(kind, start_s, status.split()[0], status))
        return status.split()[0], reply

    def check_siblings(self, description, key, siblings, required_sequence):
        """The siblings must show required_sequence, or a write that replaces it."""
        sequences = [int(value.split(b"|")[0]) for value, *_ in siblings]
        writes = self.sent_writes[key]
        if siblings:
            is_correct = (
                len(siblings) == 1
                and sequences[0] >= required_sequence
                and writes.get(sequences[0]) == "put"
                and siblings[0][0] == create_value(key, sequences[0])
            )
        else:
            deletes = [sequence for sequence, kind in writes.items() if kind == "delete"]
            is_correct = required_sequence <= max(deletes, default=0)
        if not is_correct:
            self.violations.append(f"{description} of {key} has sequences={sequences}, expected {required_sequence}")

    async def run_operation(self, kind):
        key = f"{self.name}:vehicle:{self.random.randrange(VEHICLE_COUNT)}"
        if kind in ("get", "get_stale"):
            required_sequence = self.ok_sequences[key]
            outcome, reply = await self.send_request(kind, "KV.GET", key, *(["STALE"] if kind == "get_stale" else []))
            if outcome == "QUORUM":
                self.contexts[key] = reply[0]
            if outcome in READ_SOURCES:
                self.check_siblings(f"{outcome} read", key, reply[1], required_sequence if outcome == "QUORUM" else 0)
        elif kind == "put_no_writer" or (kind == "put_writer" and self.random.random() < 0.5):
            await self.write_key(kind, f"{self.name}:history:{self.sequence}", is_delete=False)
        elif kind == "put_writer" or key in self.contexts:
            await self.write_key(kind, key, is_delete=self.random.random() < 0.1)

    async def write_key(self, kind, key, is_delete):
        self.sequence += 1
        sequence = self.sequence
        self.sent_writes[key][sequence] = "delete" if is_delete else "put"
        arguments = ["KV.DEL", key] if is_delete else ["KV.PUT", key, create_value(key, sequence)]
        arguments += [] if kind == "put_no_writer" else ["WRITER", "w", "SEQ", sequence]
        arguments += ["CONTEXT", self.contexts[key]] if kind == "put_writer_context" else []
        arguments += ["TTL", LONG_TTL_S] if not is_delete and self.random.random() < 0.5 else []
        outcome, _ = await self.send_request(kind, *arguments)
        if outcome in ACKNOWLEDGED:
            self.acknowledged_sequences[key] = max(self.acknowledged_sequences[key], sequence)
        if outcome == "OK":
            self.ok_sequences[key] = max(self.ok_sequences[key], sequence)
        if outcome == "SUPERSEDED" and sequence == max(self.sent_writes[key]):
            self.violations.append(f"the highest sequence={sequence} of {key} got SUPERSEDED")

    def read_back(self, ports_by_node):
        """Check a quorum read and the 3 local copies of every key against its highest acknowledged sequence."""
        keys, entry_port = list(self.sent_writes), next(iter(ports_by_node.values()))
        replicas = dict(zip(keys, execute_commands(entry_port, [("KV.REPLICAS", key) for key in keys])))
        reads = [("KV.GET", entry_port, keys)]
        for node, port in ports_by_node.items():
            reads.append(("KV.LOCAL", port, [key for key in keys if node.encode() in replicas[key]]))
        for command, port, selected in reads:
            for key, reply in zip(selected, execute_commands(port, [(command, key) for key in selected])):
                if isinstance(reply, str):
                    self.violations.append(f"{command} of {key} failed: {reply}")
                else:
                    self.check_siblings(command, key, reply[1], self.acknowledged_sequences[key])
        return len(keys)
