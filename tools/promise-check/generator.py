"""Open-loop fleet traffic: writes leave on schedule, whatever the earlier ones are doing."""

import asyncio
import itertools
import math
import mmap
import multiprocessing
import time
from array import array

from cluster import compute_slot
from fleet import HISTORY_INTERVAL, OUTCOMES, WRITER, FleetLog
from harness.resp import encode_command

MAXIMUM_RUN_SECONDS = 7200
REPORT_INTERVAL_SECONDS = 10
TOPOLOGY_REFRESH_SECONDS = 5
PING_INTERVAL_SECONDS = 0.1
TIMEOUT_SECONDS = 4

# A process that does not run for this long cannot answer within 2 s after a timeout of 1.5 s.
STALL_SECONDS = 0.5
GENERATOR_STALL_SECONDS = 0.1

CODES = {outcome.encode(): code for code, outcome in enumerate(OUTCOMES)}
PROCESSES = multiprocessing.get_context("fork")


def start_process(function):
    """Runs `function` in a child process. Returns a function that waits for its result."""
    receiver, sender = PROCESSES.Pipe(False)
    PROCESSES.Process(target=lambda: sender.send(function()), daemon=True).start()
    sender.close()
    return receiver.recv


def allocate_shared_array(type_code, length):
    return memoryview(mmap.mmap(-1, length * array(type_code).itemsize)).cast(type_code)


class NodeConnection:
    """An unordered connection that reconnects. It takes no writes while its PING is overdue."""

    def __init__(self, generator, address, node_id):
        self.generator = generator
        self.node_id = node_id
        self.writer = None
        self.pending = {}
        self.ping_time = None
        self.indexes = itertools.count()
        self.output = []
        self.task = asyncio.create_task(self.maintain_connection(address))

    def is_usable(self, now):
        return self.writer is not None and (self.ping_time is None or now - self.ping_time < STALL_SECONDS)

    def queue_command(self, sequence, *command):
        self.pending[next(self.indexes)] = sequence
        self.output.append(encode_command(command))

    def flush_output(self, now, is_ping_due):
        if self.writer is None:
            return
        if is_ping_due and self.ping_time is None:
            self.ping_time = now
            self.queue_command(None, "PING")
        if self.output and not self.writer.is_closing():
            self.writer.write(b"".join(self.output))
        self.output.clear()
        if self.ping_time is not None and now - self.ping_time > TIMEOUT_SECONDS:
            self.writer.transport.abort()

    def finish_command(self, sequence, code):
        log, now = self.generator.log, time.monotonic()
        if sequence is not None:
            log.end_times[sequence], log.outcomes[sequence] = now, code
            return
        self.ping_time = None

    async def maintain_connection(self, address):
        while True:
            try:
                opening = self.generator.cluster.open_stream(address, ("KV.UNORDERED",))
                reader, self.writer = await asyncio.wait_for(opening, TIMEOUT_SECONDS)
                while True:
                    _, index, reply = [await reader.readuntil(b"\r\n") for _ in range(3)]
                    code = CODES.get(reply[1:].split()[0], CODES[b"OTHER"])
                    self.finish_command(self.pending.pop(int(index[1:])), code)
            except (OSError, EOFError, asyncio.TimeoutError):
                if self.writer:
                    self.writer.transport.abort()
                for sequence in self.pending.values():
                    self.finish_command(sequence, CODES[b"DISCONNECTED"])
                self.writer, self.pending, self.output, self.indexes = None, {}, [], itertools.count()
            await asyncio.sleep(0.2)


class Generator:
    """Runs in its own process, and logs into memory that it shares with the parent."""

    def __init__(self, cluster, index, rate, ramp_seconds):
        self.cluster = cluster
        self.rate = rate
        self.ramp_seconds = ramp_seconds
        vehicle_count = math.ceil(rate * REPORT_INTERVAL_SECONDS / HISTORY_INTERVAL) * HISTORY_INTERVAL
        columns = [allocate_shared_array(type_code, math.ceil(rate) * MAXIMUM_RUN_SECONDS) for type_code in "ddBH"]
        self.log = FleetLog(index, vehicle_count, *columns)
        self.write_count = PROCESSES.RawValue("q")
        self.is_stopped = PROCESSES.RawValue("b")
        self.connections = {}
        self.slot_table = cluster.fetch_slot_table()
        self.receive_result = start_process(lambda: asyncio.run(self.send_writes()))

    def copy_log(self):
        log, count = self.log, self.write_count.value
        columns = (log.scheduled_times, log.end_times, log.outcomes, log.nodes)
        copies = [array(column.format, column[:count].tobytes()) for column in columns]
        return FleetLog(log.generator, log.vehicle_count, *copies, log.stalls, log.addresses, self.cluster.client_name)

    def request_stop(self):
        self.is_stopped.value = True

    def wait_for_log(self):
        self.log.stalls, self.log.addresses = self.receive_result()
        return self.copy_log()

    async def refresh_topology(self):
        while True:
            for address in set(itertools.chain.from_iterable(self.slot_table)) - set(self.connections):
                self.connections[address] = NodeConnection(self, address, len(self.connections))
            await asyncio.sleep(TOPOLOGY_REFRESH_SECONDS)
            try:
                self.slot_table = await asyncio.to_thread(self.cluster.fetch_slot_table)
            except ConnectionError:
                continue

    def send_write(self, scheduled_time, now):
        log, sequence = self.log, self.write_count.value
        key = log.format_key(log.get_key_id(sequence))
        log.scheduled_times[sequence], log.end_times[sequence] = scheduled_time, math.inf
        self.write_count.value += 1
        for address in itertools.chain(self.slot_table[compute_slot(key)], self.connections):
            if (connection := self.connections.get(address)) and connection.is_usable(now):
                ttl = ("TTL", 86400) if sequence % HISTORY_INTERVAL == 0 else ()
                value = log.compute_value(sequence)
                connection.queue_command(sequence, "KV.PUT", key, value, "WRITER", WRITER, "SEQ", sequence, *ttl)
                log.nodes[sequence] = connection.node_id
                return
        log.end_times[sequence], log.outcomes[sequence] = scheduled_time, CODES[b"UNSENT"]

    async def send_writes(self):
        refresh_task = asyncio.create_task(self.refresh_topology())
        await asyncio.sleep(1)
        start = scheduled_time = ping_time = time.monotonic()
        drain_deadline = math.inf
        while (now := time.monotonic()) < drain_deadline:
            if self.is_stopped.value:
                drain_deadline = min(drain_deadline, now + TIMEOUT_SECONDS + 1)
            while scheduled_time <= now and drain_deadline == math.inf:
                self.send_write(scheduled_time, now)
                scheduled_time += 1 / (self.rate * min(1, 0.1 + (scheduled_time - start) / self.ramp_seconds))
            if is_ping_due := now >= ping_time:
                ping_time = now + PING_INTERVAL_SECONDS
            for connection in self.connections.values():
                connection.flush_output(now, is_ping_due)
            await asyncio.sleep(0.001)
            if (wake_time := time.monotonic()) - now > GENERATOR_STALL_SECONDS:
                self.log.stalls.append((now, wake_time))
        for task in [refresh_task, *(connection.task for connection in self.connections.values())]:
            if task.done():
                task.result()
        return self.log.stalls, list(self.connections)
