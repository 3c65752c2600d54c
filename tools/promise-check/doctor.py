"""Edits a real record in ways that break one promise each, to show that the check of that promise fails."""

import math
from functools import partial

from availability import FailedRead
from fleet import ABSENT, INVALID, OUTCOMES
from generator import start_process
from history import ACKNOWLEDGED, build_histories
from readback import CONVERGENCE_SECONDS
from record import (
    check_backup,
    check_change_feed,
    check_convergence,
    check_data_loss_reports,
    check_durability,
    check_no_hangs,
    check_one_owner,
    check_ranges,
    check_read_availability,
    check_triple_fault,
    check_unsafe_removals,
    list_checks,
)
from workload import HIGH_SEQUENCE


def edit_copy(observations, sequence=None, delay_seconds=0):
    copies = next(iter(observations[0].values()))
    node, read_time, read_sequence = copies[0]
    copies[0] = (node, read_time + delay_seconds, read_sequence if sequence is None else sequence)


def drop_sibling(record):
    """Removes the last write of a key, which nothing can have replaced, from the final read."""
    last_writes = {write.key: write for write in record.writes}
    for read in record.final.reads:
        write = last_writes[read.key]
        others = [sibling for sibling in read.siblings if sibling[0] != write.value]
        if write.outcome in ACKNOWLEDGED and not write.ttl_seconds and 0 < len(others) < len(read.siblings):
            read.siblings = others
            return


def add_replaced_value(record):
    histories = build_histories(record.writes[:2000], record.conditions)
    for read in record.final.reads:
        for later, replaced in histories[read.key].replaced_writes.items() if read.key in histories else ():
            if later.outcome == "OK" and replaced and replaced[0].value and replaced[0].outcome == "OK":
                read.siblings.append((replaced[0].value, replaced[0].writer, replaced[0].sequence))
                return


def edit_final_reads(record, is_selected, is_shown):
    """Adds the selected values to the final reads, or removes them."""
    writes = {write.key: write for write in record.writes if write.value and is_selected(write)}
    for read in record.final.reads:
        if write := writes.get(read.key):
            read.siblings = [sibling for sibling in read.siblings if sibling[0] != write.value]
            read.siblings += [(write.value, write.writer, write.sequence)] if is_shown else []


def lose_restarted_sequence(record, epoch):
    def is_restarted(write):
        is_low = write.key.startswith("restart-") and write.writer != "other-writer" and write.sequence < HIGH_SEQUENCE
        return is_low and write.outcome == "OK" and write.epoch == epoch

    edit_final_reads(record, is_restarted, False)


def revive_deleted_value(record):
    edit_final_reads(record, lambda write: write.sequence == HIGH_SEQUENCE and write.is_permanent(), True)


def forget_delete(record):
    """Acknowledges and shows a low sequence that was sent 2 grace periods after a delete of HIGH_SEQUENCE."""
    deletes = (write for write in record.writes if write.value is None and write.sequence == HIGH_SEQUENCE)
    restarted_keys = {write.key for write in record.writes if write.epoch}
    end_times = {write.key: write.end + 2 * record.conditions.grace_seconds for write in deletes}

    def is_after_grace_period(write):
        return write.key not in restarted_keys and write.start > end_times.get(write.key, math.inf)

    for write in filter(is_after_grace_period, record.writes):
        write.outcome = "OK"
    edit_final_reads(record, is_after_grace_period, True)


def interrupt_final_range(record):
    next(each for each in record.ranges if each.is_converged).is_complete = False


def find_page(record):
    return next(page for each in record.ranges if each.is_converged for page in each.pages if len(page) > 3)


def drop_feed_entries(record):
    for page in record.feeds[0].pages[:100]:
        page.entries.clear()


def repeat_old_feed_entries(record):
    pages = record.feeds[0].pages
    pages[-1].entries += [entry for page in pages[:100] for entry in page.entries][::-1]


def accept_unsafe_removal(record):
    record.unsafe_removals.append((record.unsafe_removals[0][0], 0, ""))


def edit_fault_window(record, interval, delay_seconds=0, outcome="OK"):
    start, end = record.triple_fault.fault_window
    for log in record.logs:
        for index in range(0, len(log.outcomes), interval):
            if start <= log.scheduled_times[index] < end:
                log.end_times[index] += delay_seconds
                log.outcomes[index] = OUTCOMES.index(outcome)


def stop_repair(record):
    record.triple_fault.samples.append(record.triple_fault.samples[-1])


def hang_write(record):
    record.logs[0].end_times[0] = math.inf


def fail_read(record):
    read = record.reads[0]
    record.failed_reads.append(FailedRead(read.key, read.start, read.end, read.node, "KV.GET", "UNAVAILABLE"))


def add_second_owner(record):
    epoch, placements = next(iter(record.rings))
    record.rings.add((epoch, (("x", "y", "z"), *placements[1:])))


def invert_data_loss_reports(record):
    record.data_loss_reports = [(situation, each, not each) for situation, each, _ in record.data_loss_reports]


EDITS = [
    (check_durability, "lost write", lambda record: edit_copy(record.final.observations, ABSENT)),
    (check_durability, "invented value", lambda record: edit_copy(record.final.observations, INVALID)),
    (check_durability, "dropped sibling", drop_sibling),
    (check_durability, "stale read", add_replaced_value),
    (check_durability, "lost write", partial(lose_restarted_sequence, epoch=0)),
    (check_durability, "dropped sibling", partial(lose_restarted_sequence, epoch=1)),
    (check_durability, "stale read", revive_deleted_value),
    (check_durability, "stale read", forget_delete),
    (check_read_availability, "unavailable read", fail_read),
    (check_ranges, "lost write", lambda record: find_page(record).clear()),
    (check_ranges, "range order", lambda record: find_page(record).reverse()),
    (check_ranges, "failed read", interrupt_final_range),
    (check_change_feed, "gap", drop_feed_entries),
    (check_change_feed, "stale final state", repeat_old_feed_entries),
    (check_unsafe_removals, "unguarded removal", accept_unsafe_removal),
    (check_convergence, "invented value", lambda record: edit_copy(record.replica_values, INVALID)),
    (check_convergence, "lost write", lambda record: edit_copy(record.replicas.observations, ABSENT)),
    (check_convergence, "late copy", lambda record: edit_copy(record.replicas.observations, None, CONVERGENCE_SECONDS)),
    (check_convergence, "unread copy", lambda record: record.replicas.observations[0].popitem()),
    (check_triple_fault, "high p99", lambda record: edit_fault_window(record, 50, delay_seconds=0.05)),
    (check_triple_fault, "low throughput", lambda record: edit_fault_window(record, 4, outcome="OVERLOADED")),
    (check_triple_fault, "inconclusive", stop_repair),
    (check_no_hangs, "late answer", hang_write),
    (check_no_hangs, "single copy", lambda record: record.isolated_outcomes.append("HINTED")),
    (check_one_owner, "two owners", add_second_owner),
    (check_backup, "lost write", lambda record: edit_copy(record.restored.observations, ABSENT)),
    (check_data_loss_reports, "false DATA_LOSS", invert_data_loss_reports),
]


def list_undetected_edits(record):
    """An edit is detected if its check reports a violation of the expected kind that the unedited record lacks."""

    def list_details(check, kind, edit):
        edit(record)
        return {violation.detail for violation in check(record) if violation.kind == kind}

    undetected = []
    for check, kind, edit in EDITS:
        if check in list_checks(record).values():
            # Each child process edits its own copy of the record.
            receivers = [start_process(partial(list_details, check, kind, each)) for each in (lambda _: None, edit)]
            before, after = (receive() for receive in receivers)
            print(f"{'detected' if after - before else 'UNDETECTED'}: {kind} by {check.__name__}", flush=True)
            undetected += [] if after - before else [edit]
    return undetected
