"""Compares the server CPU time of two ways to keep a map of the fleet: the change feed, and polling every key."""

import itertools
import os
import re
import socket
import statistics
import time
from contextlib import ExitStack
from functools import partial

from .cluster import HOST, REQUEST_TIMEOUT_SECONDS
from .fixture import PLAIN_WRITE_ARGUMENTS
from .load import parse_latency
from .processes import BenchmarkError, run_in_background

SLOT_COUNT = 16_384
POLL_BATCH_KEY_COUNT = 500
RECEIVE_BYTES = 1 << 20
# The first round only warms the nodes.
ROUND_COUNT = 4
MODES = ("base", "feed", "poll")
CURSOR_PATTERN = re.compile(rb"\*2\r\n\$\d+\r\n([^\r]+)")
KEY_PATTERN = re.compile(rb"\n(bench:[^\r]*:latest)\r")


def send_command(connection, *arguments):
    """Returns the unparsed reply, whose end a PING marks."""
    encoded = [each if isinstance(each, bytes) else str(each).encode() for each in arguments]
    request = b"".join(b"$%d\r\n%s\r\n" % (len(each), each) for each in encoded)
    connection.sendall(b"*%d\r\n%s*1\r\n$4\r\nPING\r\n" % (len(encoded), request))
    reply = bytearray()
    while not reply.endswith(b"+PONG\r\n"):
        chunk = connection.recv(RECEIVE_BYTES)
        if not chunk:
            raise BenchmarkError(f"the node closed the connection during {arguments[0]}")
        reply += chunk
    if reply.startswith(b"-"):
        raise BenchmarkError(f"{arguments[0]} failed: {reply.decode(errors='replace')}")
    return bytes(reply)


def list_keys(connection):
    keys, options = [], []
    while True:
        reply = send_command(connection, "KV.SCAN", "LIMIT", 1000, *options)
        keys += KEY_PATTERN.findall(reply)
        cursor = CURSOR_PATTERN.match(reply)
        if not cursor:
            return sorted(keys)
        options = ["CURSOR", cursor[1]]


def follow_feed(connection, slots, stop_event):
    cursor = "NOW"
    while not stop_event.is_set():
        cursor = CURSOR_PATTERN.match(send_command(connection, "KV.CHANGES", cursor, "SLOTS", *slots, "BLOCK", 500))[1]


def poll_keys(connection, keys, keys_per_second, stop_event):
    due_time, remaining_keys = time.monotonic(), itertools.cycle(keys)
    while not stop_event.wait(max(0, due_time - time.monotonic())):
        send_command(connection, "KV.MGET", *itertools.islice(remaining_keys, POLL_BATCH_KEY_COUNT))
        due_time += POLL_BATCH_KEY_COUNT / keys_per_second


def measure_feed_cpu(fixture):
    """Server CPU per write that feed consumers add, and that polling adds with one key read per write."""
    fixture.start_cluster()
    load, count = fixture.load, fixture.options.consumers
    os.sched_setaffinity(0, load.generator_cpus[0])
    phases = [fixture.create_phase(f"{mode}{index}", 15) for index in range(ROUND_COUNT) for mode in MODES]
    warmup = [fixture.create_phase("warmup", 60), fixture.create_phase("scan", 15)]
    fixture.start_load(warmup + phases, *PLAIN_WRITE_ARGUMENTS)
    load.wait_for_start("scan")
    connections = [
        fixture.enter_context(socket.create_connection((HOST, node.port), REQUEST_TIMEOUT_SECONDS))
        for node in itertools.islice(itertools.cycle(fixture.cluster.members), count)
    ]
    keys = list_keys(connections[0])
    actions = {mode: [] for mode in MODES}
    for index, connection in enumerate(connections):
        slots = SLOT_COUNT * index // count, SLOT_COUNT * (index + 1) // count - 1
        actions["feed"].append(partial(follow_feed, connection, slots))
        actions["poll"].append(partial(poll_keys, connection, keys[index::count], fixture.fleet_rate / count))
    for phase, mode in zip(phases, itertools.cycle(MODES)):
        load.wait_for_start(phase.name)
        with ExitStack() as stack:
            for action in actions[mode]:
                stack.enter_context(run_in_background(action))
            load.wait_for_end(phase.name)
    fixture.finish_load()
    add_mode_figures(fixture)


def get_cpu_us(fixture, phase_name):
    """Leaves out the compilers, whose share falls throughout a run."""
    seconds = fixture.threads.get_cpu_seconds(*fixture.load.intervals[phase_name])
    return 1e6 * (sum(seconds.values()) - seconds["compiler"]) / fixture.report.get_acknowledged_count(phase_name)


def add_mode_figures(fixture):
    figures, load = fixture.figures, fixture.load
    figures["steal_percent"] = fixture.steal.get_steal_percent(load.get_start_time("base1"), time.time())
    for mode in MODES:
        names = [f"{mode}{index}" for index in range(1, ROUND_COUNT)]
        p99s_ms = [parse_latency(fixture.report.phases[name]["writes"]["p99_ms"]) for name in names]
        figures[f"{mode}_write_p99_ms"] = statistics.median(p99s_ms)
        figures[f"{mode}_cpu_us"] = statistics.median(get_cpu_us(fixture, name) for name in names)
    for mode in ("feed", "poll"):
        figures[f"{mode}_added_cpu_us"] = figures[f"{mode}_cpu_us"] - figures["base_cpu_us"]
    figures["feed_to_poll_cpu_ratio"] = figures["feed_added_cpu_us"] / figures["poll_added_cpu_us"]
