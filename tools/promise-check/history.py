"""The record of what clients sent and received, and the rules of docs/guarantees.md and docs/data-model.md."""

import math
from collections import defaultdict
from dataclasses import dataclass, field

CLOCK_TOLERANCE_SECONDS = 2
PERIOD_ROUNDING_SECONDS = 5

# Under wrong wall clocks only a measured age hides a value, and that starts once a horizon has passed the write.
MEASURED_AGE_DELAY_SECONDS = 10

JAVA_CLIENT = "Java"
ACKNOWLEDGED = {"OK", "HINTED"}
NEVER_STORED = {"OVERLOADED", "TOOLARGE", "BADCONTEXT", "NOAUTH", "ERR", "MOVED", "UNSENT", "UNSUPPORTED"}


@dataclass(eq=False)
class Write:
    """`value` is unique, or None for a delete. `seen_values` are the siblings of the context's read.

    An attempt that got no reply may reach a node at any later time.
    """

    key: str
    value: str | None
    start: float
    end: float = math.inf
    outcome: str = "UNKNOWN"
    writer: str | None = None
    sequence: int | None = None
    seen_values: list[str] = field(default_factory=list)
    ttl_seconds: int | None = None
    epoch: int = 0
    has_context: bool = False
    has_unanswered_attempt: bool = False
    node: str = ""
    error_message: str = ""

    def is_permanent(self):
        return self.writer is not None if self.value is None else self.ttl_seconds is None


@dataclass(eq=False)
class Read:
    """A sibling is (value, writer, sequence). A converged read must also reflect `HINTED` writes."""

    key: str
    start: float
    end: float
    source: str
    siblings: list[tuple]
    node: str = ""
    is_converged: bool = False


@dataclass
class Violation:
    kind: str
    detail: str


@dataclass(frozen=True)
class Conditions:
    """`wrong_clock_windows` holds the (start, end) of each period in which most wall clocks were wrong."""

    grace_seconds: float
    wrong_clock_windows: tuple = ()


def has_lower_sequence(lower, higher):
    is_same_writer = lower.writer is not None and lower.writer == higher.writer
    return is_same_writer and (lower.epoch, lower.sequence) < (higher.epoch, higher.sequence)


class KeyHistory:
    """The writes of one key. `replaced_writes` maps each to all that it may have replaced."""

    def __init__(self, writes, conditions):
        self.conditions = conditions
        self.writes = [write for write in writes if write.outcome not in NEVER_STORED]
        self.writes_by_value = {write.value: write for write in self.writes}
        self.replaced_writes = {write: self.list_replaceable_writes(write) for write in self.writes}

    def get_period_seconds(self, write):
        """Returns the least time for which `write` replaces the lower sequences that follow it."""
        return math.inf if write.is_permanent() else (write.ttl_seconds or 0) + self.conditions.grace_seconds

    def list_replaceable_writes(self, later):
        seen_writes = [self.writes_by_value[value] for value in later.seen_values if value in self.writes_by_value]
        return seen_writes + [write for write in self.writes if self.may_replace_by_sequence(later, write)]

    def may_replace_by_sequence(self, later, write):
        """An OK for a lower sequence shows that the period has ended, even within its rounding."""
        arrival_time = math.inf if later.has_unanswered_attempt else later.end
        rounding_seconds = CLOCK_TOLERANCE_SECONDS if write.outcome == "OK" else PERIOD_ROUNDING_SECONDS
        period_end = arrival_time + self.get_period_seconds(later) * 17 / 16 + rounding_seconds
        return has_lower_sequence(write, later) and write.start <= period_end

    def must_replace(self, later, earlier, read):
        """Returns whether `earlier` was seen by `later`, or is a lower sequence that arrived during its period."""
        if earlier.value in later.seen_values:
            return True
        if not has_lower_sequence(earlier, later):
            return False
        arrival_time = math.inf if earlier.has_unanswered_attempt else earlier.end
        return min(arrival_time, read.end) < later.start + self.get_period_seconds(later) - CLOCK_TOLERANCE_SECONDS

    def must_have_expired(self, write, read):
        """Each attempt gets its whole TTL, and a node runs no request that has waited for the grace period."""
        arrival_time = write.end + (self.conditions.grace_seconds if write.has_unanswered_attempt else 0)
        has_wrong_clocks = any(
            start < read.end and write.start < end for start, end in self.conditions.wrong_clock_windows
        )
        delay_seconds = MEASURED_AGE_DELAY_SECONDS if has_wrong_clocks else 0
        return read.start > arrival_time + (write.ttl_seconds or math.inf) + delay_seconds + CLOCK_TOLERANCE_SECONDS

    def check_read(self, read):
        visible = set()
        for value, writer, sequence in read.siblings:
            write = self.writes_by_value.get(value)
            if write is None or write.start > read.end or (write.writer, write.sequence) != (writer, sequence):
                yield Violation("invented value", f"{read} returned {value}")
            elif write.outcome == "SUPERSEDED" and read.source == "QUORUM":
                yield Violation("superseded value", f"{read} returned {write}")
            elif write in visible:
                yield Violation("duplicate sibling", f"{read} returned {value} twice")
            else:
                visible.add(write)
        if read.source == "STALE":
            return
        required_outcomes = ACKNOWLEDGED if read.is_converged else {"OK"}
        explained = self.find_explained_writes(read, visible)
        for write in self.writes:
            if write.outcome not in required_outcomes or write.end >= read.start:
                continue
            if write not in explained:
                yield Violation("dropped sibling" if visible else "lost write", f"{read} lacks {write}")
            for earlier in visible:
                if self.must_replace(write, earlier, read):
                    yield Violation("stale read", f"{read} returned {earlier}, which {write} replaced")
            if write in visible and self.must_have_expired(write, read):
                yield Violation("expired value", f"{read} returned {write}")

    def find_explained_writes(self, read, visible):
        """Returns the writes that are visible, deletes or expired, and all that those replace transitively."""
        pending = [
            write
            for write in self.writes
            if write.start <= read.end
            and (
                write in visible
                or write.value is None
                or read.end > write.start + (write.ttl_seconds or math.inf) - CLOCK_TOLERANCE_SECONDS
            )
        ]
        explained = set()
        while pending:
            write = pending.pop()
            if write not in explained:
                explained.add(write)
                pending += self.replaced_writes[write]
        return explained

    def can_supersede(self, later, write):
        # A reply lists no deletes, so any context that was read after a delete began may cover it.
        may_cover_delete = write.value is None and later.has_context and write.start < later.start
        return later.start <= write.end and (may_cover_delete or write in self.replaced_writes[later])

    def check_refusals(self):
        for write in self.writes:
            if write.outcome == "SUPERSEDED" and not any(self.can_supersede(later, write) for later in self.writes):
                yield Violation("false SUPERSEDED", f"nothing replaces {write}")


def build_histories(writes, conditions):
    writes_by_key = defaultdict(list)
    for write in writes:
        writes_by_key[write.key].append(write)
    return {key: KeyHistory(key_writes, conditions) for key, key_writes in writes_by_key.items()}


def check_history(writes, reads, conditions):
    histories = build_histories(writes, conditions)
    violations = [violation for history in histories.values() for violation in history.check_refusals()]
    for read in reads:
        violations += histories.get(read.key, KeyHistory([], conditions)).check_read(read)
    return violations


def check_rings(rings):
    """`rings` holds (epoch, one tuple of replica names per partition), as any node reported them."""
    violations = []
    placements_by_epoch = {}
    for epoch, placements in rings:
        if placements_by_epoch.setdefault(epoch, placements) != placements:
            violations.append(Violation("two owners", f"two rings have epoch {epoch}"))
        if any(len(set(replicas)) != 3 for replicas in placements):
            violations.append(Violation("replica count", f"a partition of epoch {epoch} lacks 3 distinct replicas"))
    return violations
