"""The record of the open-loop fleet traffic, and the rules for promises 1 to 5 on it."""

import bisect
import hashlib
import math
from collections import Counter
from dataclasses import dataclass, field

from history import ACKNOWLEDGED, NEVER_STORED, Violation

OUTCOMES = ["PENDING", "OK", "HINTED", "UNAVAILABLE", "SUPERSEDED", "OVERLOADED", "DISCONNECTED", "UNSENT", "OTHER"]
ACKNOWLEDGED_CODES = {OUTCOMES.index(outcome) for outcome in ACKNOWLEDGED}
VALUE_BYTES = 1024
COMMON_BYTES = hashlib.shake_128(b"common").digest(VALUE_BYTES)
INCOMPRESSIBLE_INTERVAL = 7
WRITER = "vehicle"
HISTORY_INTERVAL = 4

# What a read returned, other than a sequence.
ABSENT, INVALID, FAILED = -1, -2, -3

ERROR_DEADLINE_SECONDS = 2
MINIMUM_THROUGHPUT_SHARE = 0.8
P99_LIMIT_SECONDS = 0.05
RECOVERED_P99_SECONDS = 0.15


@dataclass
class FleetLog:
    """One generator's writes. The index of a write is its sequence, and determines its key and value.

    `nodes` holds the index in `addresses` of the node that each write was sent to, and `stalls` the (start, end) of
    each period in which the generator itself did not run.
    """

    generator: int
    vehicle_count: int
    scheduled_times: list
    end_times: list
    outcomes: list
    nodes: list
    stalls: list = field(default_factory=list)
    addresses: list = field(default_factory=list)
    client_name: str = "RESP"

    def get_key_id(self, sequence):
        """`vehicle_count` is a multiple of HISTORY_INTERVAL, so new keys and overwritten keys have distinct ids."""
        return sequence if sequence % HISTORY_INTERVAL == 0 else sequence % self.vehicle_count

    def format_key(self, key_id):
        """The new keys of one vehicle share a hash tag."""
        if key_id % HISTORY_INTERVAL:
            return f"fleet-{self.generator}-{key_id}"
        return f"fleet-{{{self.generator}-{key_id % self.vehicle_count}}}-{key_id:010}"

    def compute_value(self, sequence):
        """Most values are compressible, so that the Java client sends them compressed and nodes log them so."""
        random_byte_count = VALUE_BYTES if sequence % INCOMPRESSIBLE_INTERVAL == 0 else VALUE_BYTES // 4
        random_bytes = hashlib.shake_128(b"%d %d" % (self.generator, sequence)).digest(random_byte_count)
        return random_bytes + COMMON_BYTES[random_byte_count:]

    def parse_sequence(self, reply):
        """Returns the sequence in a reply of KV.GET or KV.LOCAL, if it is the only sibling and its value is intact."""
        if not isinstance(reply, list):
            return FAILED
        if not reply[1]:
            return ABSENT
        (value, writer, sequence, _), *others = reply[1]
        is_intact = not others and writer == WRITER.encode() and value == self.compute_value(int(sequence))
        return int(sequence) if is_intact else INVALID

    def find_required_sequences(self, cutoff_time, outcomes=ACKNOWLEDGED):
        """Returns the highest sequence of each key id that had one of `outcomes` before `cutoff_time`."""
        codes = {OUTCOMES.index(outcome) for outcome in outcomes}
        return {
            self.get_key_id(sequence): sequence
            for sequence, (code, end) in enumerate(zip(self.outcomes, self.end_times))
            if code in codes and end < cutoff_time
        }

    def was_written(self, key_id, sequence, read_time):
        return (
            0 <= sequence < len(self.outcomes)
            and self.get_key_id(sequence) == key_id
            and self.scheduled_times[sequence] <= read_time
            and OUTCOMES[self.outcomes[sequence]] not in NEVER_STORED
        )


def check_observations(log, required, observations, copy_count, deadline=math.inf):
    """`observations` maps a key id to one (node, time, sequence) for each of its `copy_count` copies."""
    for key_id, expected in required.items():
        copies = observations.get(key_id, [])
        if len({node for node, _, _ in copies}) != copy_count:
            yield Violation("unread copy", f"{log.format_key(key_id)} has {copies}, expected {copy_count} copies")
        for node, read_time, sequence in copies:
            if sequence == FAILED:
                kind = "failed read"
            elif sequence != ABSENT and not log.was_written(key_id, sequence, read_time):
                kind = "invented value"
            elif sequence < expected:
                kind = "lost write"
            elif read_time > deadline:
                kind = "late copy"
            else:
                continue
            yield Violation(
                kind,
                f"{log.format_key(key_id)} on {node} has sequence {sequence} at {read_time:.3f}; {expected} was "
                f"{OUTCOMES[log.outcomes[expected]]} at {log.end_times[expected]:.3f}",
            )


def list_late_writes(log, outages):
    """Yields (sequence, whether it is excused) for each write without an answer within the deadline.

    The deadline restarts after an injected pause of the write's node, and excludes the generator's own stalls,
    up to the length of the deadline. A longer stall could hide a hang.
    """
    pauses = sorted((each.start, each.resume_time, each.address) for each in outages if each.start < each.resume_time)
    for sequence, (start, end) in enumerate(zip(log.scheduled_times, log.end_times)):
        if end - start > ERROR_DEADLINE_SECONDS:
            for pause_start, resume_time, address in pauses:
                if address == log.addresses[log.nodes[sequence]] and pause_start < start + ERROR_DEADLINE_SECONDS:
                    start = max(start, resume_time)
            stall_seconds = sum(max(0, min(end, last) - max(start, first)) for first, last in log.stalls)
            yield sequence, end - start - min(stall_seconds, ERROR_DEADLINE_SECONDS) <= ERROR_DEADLINE_SECONDS


def check_deadlines(log, outages):
    for sequence, is_excused in list_late_writes(log, outages):
        if not is_excused:
            start, outcome = log.scheduled_times[sequence], OUTCOMES[log.outcomes[sequence]]
            elapsed_seconds = log.end_times[sequence] - start
            detail = f"{outcome} after {elapsed_seconds:.2f} s for a {log.client_name} write at {start:.3f}"
            yield Violation("late answer", f"{detail} to {log.addresses[log.nodes[sequence]]}")


def measure_window(logs, start, end):
    """Returns the accepted writes per second and the p99 from the scheduled time. A miss has infinite latency."""
    latencies = []
    for log in logs:
        first, last = (bisect.bisect_left(log.scheduled_times, time) for time in (start, end))
        latencies += [
            log.end_times[index] - log.scheduled_times[index] if log.outcomes[index] in ACKNOWLEDGED_CODES else math.inf
            for index in range(first, last)
        ]
    latencies.sort()
    accepted_count = bisect.bisect_left(latencies, math.inf)
    return accepted_count / (end - start), latencies[len(latencies) * 99 // 100] if latencies else math.inf


def group_by_client(logs):
    names = sorted({log.client_name for log in logs})
    return {name: [log for log in logs if log.client_name == name] for name in names}


def list_degraded_periods(logs):
    """Returns the (start, end) of each series of seconds whose p99 is at least RECOVERED_P99_SECONDS."""
    periods = []
    for second in range(math.ceil(logs[0].scheduled_times[0]), math.floor(logs[0].scheduled_times[-1])):
        if measure_window(logs, second, second + 1)[1] >= RECOVERED_P99_SECONDS:
            start = periods.pop()[0] if periods and periods[-1][1] == second else second
            periods.append((start, second + 1))
    return periods


def check_liveness(logs, baseline_window, fault_window):
    baseline_rate, _ = measure_window(logs, *baseline_window)
    fault_rate, fault_p99 = measure_window(logs, *fault_window)
    if fault_rate < MINIMUM_THROUGHPUT_SHARE * baseline_rate:
        yield Violation("low throughput", f"{fault_rate:.0f} writes/s against a baseline of {baseline_rate:.0f}")
    if fault_p99 >= P99_LIMIT_SECONDS:
        yield Violation("high p99", f"{fault_p99 * 1000:.1f} ms with {logs[0].client_name}")


def count_outcomes(logs):
    return dict(sum((Counter(OUTCOMES[code] for code in log.outcomes) for log in logs), Counter()))
