"""The record of a change feed consumer, and the rules of docs/change-feed.md."""

import math
from dataclasses import dataclass, field, replace

from history import KeyHistory, Read, Violation

RETRYABLE_ERROR_CODES = {"UNAVAILABLE", "OVERLOADED", "MOVED", "UNSENT"}


@dataclass
class FeedPage:
    """`entries` has one read for each entry. Only HTTP replies can set `is_caught_up`."""

    start: float
    end: float
    entries: list
    is_caught_up: bool = False


@dataclass
class FeedLog:
    """`is_complete` means that the last page is caught up, and was requested after the replicas had converged.

    `redirecting_nodes` answered MOVED, which none of `final_members` may do.
    """

    name: str
    pages: list = field(default_factory=list)
    errors: list = field(default_factory=list)
    is_complete: bool = False
    redirecting_nodes: frozenset = frozenset()
    final_members: frozenset = frozenset()


def check_state(history, last_entry, key, page, is_converged):
    """The consumer's state of `key` must pass as a read during `page`, except that no entry reports an expiry."""
    state = last_entry or Read(key, 0, 0, "QUORUM", [], "no entry")
    source = "QUORUM" if is_converged else state.source
    read = replace(state, start=page.start, end=page.end, source=source, is_converged=is_converged)
    return (violation for violation in history.check_read(read) if violation.kind != "expired value")


def check_feed_log(log, histories, conditions):
    for error in log.errors:
        if error.code not in RETRYABLE_ERROR_CODES:
            yield Violation("refused cursor", f"{log.name}: {error}")
    for node in sorted(log.redirecting_nodes & log.final_members):
        yield Violation("refused cursor", f"{log.name}: MOVED from the member {node}")
    ok_writes = (write for history in histories.values() for write in history.writes if write.outcome == "OK")
    pending_writes = sorted(ok_writes, key=lambda write: write.end, reverse=True)
    last_entries = {}
    for page in log.pages:
        for entry in page.entries:
            yield from histories.get(entry.key, KeyHistory([], conditions)).check_read(entry)
            last_entries[entry.key] = entry
        delivered_time = page.start if page.is_caught_up else -math.inf
        while pending_writes and pending_writes[-1].end < delivered_time:
            key = pending_writes.pop().key
            for violation in check_state(histories[key], last_entries.get(key), key, page, False):
                yield Violation("gap", f"{log.name}: {violation.detail}")
    if not log.is_complete:
        yield Violation("incomplete feed", f"{log.name} did not catch up; its last errors were {log.errors[-3:]}")
        return
    for key, history in histories.items():
        for violation in check_state(history, last_entries.get(key), key, log.pages[-1], True):
            yield Violation("stale final state", f"{log.name}: {violation.detail}")
