"""Everything that a run recorded, and the verdict on each promise. Nothing here talks to a cluster."""

import math
from collections import Counter
from dataclasses import dataclass, field

from availability import check_failed_reads
from cluster import SLOT_COUNT, compute_slot
from feed import check_feed_log
from fleet import ERROR_DEADLINE_SECONDS, check_deadlines, check_liveness, check_observations, group_by_client
from history import Conditions, Violation, build_histories, check_history, check_rings
from ranges import check_pages, expand_ranges
from readback import CONVERGENCE_SECONDS

BACKUP_SLOT_COUNT = SLOT_COUNT // 4


@dataclass
class Readback:
    """`observations` has one entry per generator, and `reads` covers the keys of the recording clients."""

    cutoff_time: float
    observations: list
    reads: list


@dataclass
class TripleFault:
    """A sample is (trees rebuilt, keys repaired, hung transfers, state of the sick node)."""

    baseline_window: tuple
    fault_window: tuple
    samples: list


@dataclass
class Record:
    """`replicas` has the sequences of the generators' copies, and `replica_values` a later read of their bytes.

    `data_loss_reports` holds (situation, whether DATA_LOSS is expected, whether it was reported), and
    `unsafe_removals` (arguments, exit status, output) of each command that could have lost a write.
    """

    conditions: Conditions
    unix_offset_seconds: float = 0
    writes: list = field(default_factory=list)
    reads: list = field(default_factory=list)
    failed_reads: list = field(default_factory=list)
    outages: list = field(default_factory=list)
    ranges: list = field(default_factory=list)
    feeds: list = field(default_factory=list)
    rings: set = field(default_factory=set)
    logs: list = field(default_factory=list)
    replicas: Readback | None = None
    replica_values: list = field(default_factory=list)
    final: Readback | None = None
    restored: Readback | None = None
    backup_end_time: float = math.inf
    triple_fault: TripleFault | None = None
    isolated_outcomes: list = field(default_factory=list)
    isolated_seconds: float = 0
    data_loss_reports: list = field(default_factory=list)
    unsafe_removals: list = field(default_factory=list)


def is_backed_up(key):
    return compute_slot(key) < BACKUP_SLOT_COUNT


def find_backed_up_sequences(log, cutoff_time):
    required = log.find_required_sequences(cutoff_time, {"OK"})
    return {key_id: sequence for key_id, sequence in required.items() if is_backed_up(log.format_key(key_id))}


def check_reads(writes, reads, conditions):
    yield from (Violation("failed read", str(read)) for read in reads if read.source == "FAILED")
    yield from check_history(writes, [read for read in reads if read.source != "FAILED"], conditions)


def check_durability(record):
    if not any(read.source == "QUORUM" and read.siblings for read in record.reads):
        yield Violation("inconclusive", "no quorum read returned a value")
    yield from check_reads(record.writes, record.reads + record.final.reads, record.conditions)
    for log, observations in zip(record.logs, record.final.observations):
        required = log.find_required_sequences(math.inf)
        if not required:
            yield Violation("inconclusive", f"generator {log.generator} had no write acknowledged")
        yield from check_observations(log, required, observations, 1)


def check_convergence(record):
    healed_time, reads = record.replicas.cutoff_time, record.replicas.reads
    deadline = healed_time + CONVERGENCE_SECONDS
    yield from check_reads(record.writes, reads, record.conditions)
    yield from (Violation("late copy", str(read)) for read in reads if read.end > deadline)
    copy_counts = Counter(read.key for read in reads)
    for key in {write.key for write in record.writes if write.end < healed_time}:
        if copy_counts[key] != 3:
            yield Violation("unread copy", f"{copy_counts[key]} copies of {key} were read")
    for log, sequences, values in zip(record.logs, record.replicas.observations, record.replica_values, strict=True):
        required = log.find_required_sequences(healed_time)
        yield from check_observations(log, required, sequences, 3, deadline)
        yield from check_observations(log, required, values, 3)


def check_ranges(record):
    if not any(each.is_complete and each.list_entries() for each in record.ranges):
        yield Violation("inconclusive", "no range read returned a key")
    for each in record.ranges:
        yield from check_pages(each)
        if each.is_converged and not each.is_complete:
            yield Violation("failed read", str(each))
    violations = check_history(record.writes, expand_ranges(record.ranges, record.writes), record.conditions)
    yield from (violation for violation in violations if violation.kind != "false SUPERSEDED")


def check_change_feed(record):
    histories = build_histories(record.writes, record.conditions)
    for log in record.feeds:
        yield from check_feed_log(log, histories, record.conditions)


def check_read_availability(record):
    yield from check_failed_reads(record.failed_reads, record.outages, record.rings)


def check_triple_fault(record):
    fault = record.triple_fault
    for logs in group_by_client(record.logs).values():
        yield from check_liveness(logs, fault.baseline_window, fault.fault_window)
    trees, keys, hung_counts, states = zip(*fault.samples)
    if any(later <= earlier for earlier, later in zip(trees, trees[1:])) or keys[-1] == keys[0]:
        yield Violation("inconclusive", f"repair did not progress throughout: trees {trees}, keys {keys}")
    if not all(hung_counts) or "slow" not in states:
        yield Violation("inconclusive", f"a fault was missing: hung transfers {hung_counts}, sick node {states}")


def check_no_hangs(record):
    for log in record.logs:
        yield from check_deadlines(log, record.outages)
    yield from (Violation("single copy", each) for each in record.isolated_outcomes if each in ("OK", "HINTED"))
    if record.isolated_seconds > ERROR_DEADLINE_SECONDS:
        yield Violation("late answer", f"an isolated node's last reply took {record.isolated_seconds:.2f} s")


def check_one_owner(record):
    if not record.rings:
        yield Violation("inconclusive", "no ring was recorded")
    yield from check_rings(record.rings)


def check_backup(record):
    """A restored key must pass as a quorum read that began with the backup."""
    restored = record.restored
    writes = [write for write in record.writes if write.start < record.backup_end_time and is_backed_up(write.key)]
    violations = check_reads(writes, restored.reads, record.conditions)
    yield from (violation for violation in violations if violation.kind != "false SUPERSEDED")
    for log, observations in zip(record.logs, restored.observations):
        yield from check_observations(log, find_backed_up_sequences(log, restored.cutoff_time), observations, 1)


def check_data_loss_reports(record):
    for situation, is_expected, is_reported in record.data_loss_reports:
        if is_expected != is_reported:
            yield Violation("missing DATA_LOSS" if is_expected else "false DATA_LOSS", situation)


def check_unsafe_removals(record):
    for arguments, exit_status, output in record.unsafe_removals:
        if exit_status == 0 or "--accept-data-loss" not in output:
            yield Violation("unguarded removal", f"{arguments} exited with {exit_status}: {output}")


def list_checks(record):
    """Returns the checks for which `record` has evidence, by title."""
    checks = [
        ("promises 1, 2: no lost, dropped, stale or invented value", check_durability, record.final),
        ("promise 3: convergence", check_convergence, record.replicas),
        ("promise 4: writes keep flowing", check_triple_fault, record.triple_fault),
        ("promise 5: no hangs", check_no_hangs, record.logs),
        ("promise 6: one owner", check_one_owner, record.final),
        ("read availability", check_read_availability, record.final),
        ("range reads", check_ranges, record.final),
        ("change feed", check_change_feed, record.feeds),
        ("guarded removals", check_unsafe_removals, record.unsafe_removals),
        ("backup and restore", check_backup, record.restored),
        ("DATA_LOSS", check_data_loss_reports, record.data_loss_reports),
    ]
    return {title: check for title, check, evidence in checks if evidence}
