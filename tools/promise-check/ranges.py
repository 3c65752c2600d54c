"""The record of range reads, and the rules of docs/range-reads.md."""

from collections import defaultdict
from dataclasses import dataclass, field

from cluster import get_hash_tag
from history import Read, Violation


@dataclass
class RangeRead:
    """One query, with a list of reads for each page. It is complete if its last page had no cursor."""

    lower_key: str
    upper_key: str
    is_descending: bool
    limit: int
    start: float
    end: float = 0
    pages: list = field(default_factory=list)
    is_complete: bool = False
    is_converged: bool = False
    error_code: str = ""

    def list_entries(self):
        return [read for page in self.pages for read in page]


def check_pages(range_read):
    entries = range_read.list_entries()
    keys = [read.key for read in entries]
    if keys != sorted(set(keys), reverse=range_read.is_descending):
        yield Violation("range order", str(range_read))
    if not all(range_read.lower_key <= read.key <= range_read.upper_key and read.siblings for read in entries):
        yield Violation("unselected key", str(range_read))
    if any(len(page) > range_read.limit for page in range_read.pages):
        yield Violation("range limit", str(range_read))


def expand_ranges(range_reads, writes):
    """Yields a quorum read of each key that a range returned, and an empty one of each written key that it skipped."""
    keys_by_tag = defaultdict(set)
    for write in writes:
        keys_by_tag[get_hash_tag(write.key)].add(write.key)
    for each in range_reads:
        entries = each.list_entries()
        yield from entries
        lower_key, upper_key = each.lower_key, each.upper_key
        if not each.is_complete:
            if not entries:
                continue
            lower_key, upper_key = (entries[-1].key, upper_key) if each.is_descending else (lower_key, entries[-1].key)
        for key in keys_by_tag[get_hash_tag(lower_key)] - {read.key for read in entries}:
            if lower_key <= key <= upper_key:
                yield Read(key, each.start, each.end, "QUORUM", [], "skipped by KV.RANGE", each.is_converged)
