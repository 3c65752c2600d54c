"""The record of what clients sent and received, and the rules of docs/guarantees.md."""

import math
from collections import defaultdict
from dataclasses import dataclass, field

CLOCK_TOLERANCE_SECONDS = 2
ACKNOWLEDGED = {"OK", "HINTED"}
NEVER_STORED = {"OVERLOADED", "TOOLARGE", "BADCONTEXT", "NOAUTH", "ERR"}


@dataclass(eq=False)
class Write:
    """`value` is unique, or None for a delete. `seen_values` are the siblings of the context's read.

    A writer that restarts at a lower sequence has a new `generation`. Its write must stay superseded until `hidden_until`.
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
    generation: int = 0
    hidden_until: float = -math.inf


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


def is_replaced_by(earlier, later):
    if earlier.value is not None and earlier.value in later.seen_values:
        return True
    is_same_writer = earlier.writer is not None and earlier.writer == later.writer
    return is_same_writer and earlier.generation == later.generation and earlier.sequence < later.sequence


class KeyHistory:
    """The writes of one key."""

    def __init__(self, writes):
        self.writes = [write for write in writes if write.outcome not in NEVER_STORED]
        self.writes_by_value = {write.value: write for write in self.writes}
        self.replaced_writes = {
            later: [earlier for earlier in self.writes if is_replaced_by(earlier, later)] for later in self.writes
        }

    def check_read(self, read):
        visible = set()
        for value, writer, sequence in read.siblings:
            write = self.writes_by_value.get(value)
            if write is None or write.start > read.end or (write.writer, write.sequence) != (writer, sequence):
                yield Violation("invented value", f"{read} returned {value}")
            elif write in visible:
                yield Violation("duplicate sibling", f"{read} returned {value} twice")
            else:
                visible.add(write)
        if read.source == "STALE":
            return
        for write in visible:
            if read.source == "QUORUM" and read.end < write.hidden_until:
                yield Violation("early collection", f"{read} returned {write} within the grace period")
        required_outcomes = ACKNOWLEDGED if read.is_converged else {"OK"}
        explained = self.find_explained_writes(read, visible)
        for write in self.writes:
            if write.outcome not in required_outcomes or write.end >= read.start:
                continue
            if write not in explained:
                yield Violation("dropped sibling" if visible else "lost write", f"{read} lacks {write}")
            for replaced in visible.intersection(self.replaced_writes[write]):
                yield Violation("stale read", f"{read} returned {replaced.value}, which {write} replaced")
            if write in visible and read.start > write.end + (write.ttl_seconds or math.inf) + CLOCK_TOLERANCE_SECONDS:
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

    def check_refusals(self):
        for write in self.writes:
            if write.outcome == "SUPERSEDED" and not any(
                later.start <= write.end and write in replaced for later, replaced in self.replaced_writes.items()
            ):
                yield Violation("false SUPERSEDED", f"nothing replaces {write}")


def build_histories(writes):
    writes_by_key = defaultdict(list)
    for write in writes:
        writes_by_key[write.key].append(write)
    return {key: KeyHistory(key_writes) for key, key_writes in writes_by_key.items()}


def check_history(writes, reads):
    histories = build_histories(writes)
    violations = [violation for history in histories.values() for violation in history.check_refusals()]
    for read in reads:
        violations += histories.get(read.key, KeyHistory([])).check_read(read)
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
