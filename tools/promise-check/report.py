"""Prints a record's figures and verdicts."""

import statistics
from collections import Counter

from fleet import count_outcomes, group_by_client, list_degraded_periods, list_late_writes, measure_window
from generator import start_process
from record import list_checks
from workload import HIGH_SEQUENCE


def list_restart_delays(writes):
    """Returns the seconds from each OK expiring value to the first OK of a lower sequence."""
    removals, delays = {}, []
    for write in (write for write in writes if write.outcome == "OK"):
        if write.sequence == HIGH_SEQUENCE and not write.is_permanent():
            removals[write.key] = write
        elif write.key in removals and write.value:
            delays.append(write.end - removals.pop(write.key).start)
    return delays


def print_traffic(record):
    print(f"client writes: {dict(Counter(write.outcome for write in record.writes))}")
    print(f"client reads: {dict(Counter(read.source for read in record.reads))}; rings: {len(record.rings)}")
    print(f"failed reads: {dict(Counter(read.request for read in record.failed_reads))}")
    print(f"range pages: {sum(len(each.pages) for each in record.ranges)}")
    for log in record.feeds:
        entry_count, error_counts = sum(len(page.entries) for page in log.pages), Counter(
            each.code for each in log.errors
        )
        print(f"{log.name}: {entry_count} entries in {len(log.pages)} pages; errors: {dict(error_counts)}")
    print(f"writes with an epoch: {dict(Counter(write.outcome for write in record.writes if write.epoch))}")
    if delays := list_restart_delays(record.writes):
        least, median = min(delays), statistics.median(delays)
        print(f"restarts without an epoch: {len(delays)}, after at least {least:.0f} s, median {median:.0f} s")
    for name, logs in group_by_client(record.logs).items():
        print(f"{name} fleet writes: {count_outcomes(logs)}")
        excused_count = sum(is_excused for log in logs for _, is_excused in list_late_writes(log, record.outages))
        print(f"  waited over 2 s for an injected pause or for the generator: {excused_count}")
        offset = record.unix_offset_seconds
        periods = [f"{end - start} s until {end + offset:.1f}" for start, end in list_degraded_periods(logs)]
        print(f"  p99 of 150 ms or more, in Unix time: {', '.join(periods) or 'never'}", flush=True)


def print_measurements(record):
    if record.isolated_outcomes:
        print(f"2000 pipelined writes on an isolated node answered in {record.isolated_seconds:.2f} s")
    for title, readback in (("replica copies", record.replicas), ("restored keys", record.restored)):
        if readback:
            times = [read.end for read in readback.reads]
            times += [copy[1] for each in readback.observations for copies in each.values() for copy in copies]
            print(f"{title}: {len(times)} read, the last {max(times) - readback.cutoff_time:.1f} s after the cutoff")
    if fault := record.triple_fault:
        for name, logs in group_by_client(record.logs).items():
            for title, window in (("baseline", fault.baseline_window), ("triple fault", fault.fault_window)):
                rate, p99 = measure_window(logs, *window)
                print(f"{name} {title}: {rate:.0f} accepted writes/s, p99 {p99 * 1000:.1f} ms")
        print(f"trees rebuilt, keys repaired, hung transfers, sick node: {fault.samples}")


def print_verdicts(record):
    """Returns whether every check passed."""
    receivers = {
        title: start_process(lambda check=check: list(check(record))) for title, check in list_checks(record).items()
    }
    print_measurements(record)
    results = {title: receive() for title, receive in receivers.items()}
    for title, violations in results.items():
        kind_counts = dict(Counter(violation.kind for violation in violations))
        print(f"FAIL {title}: {kind_counts}" if violations else f"PASS {title}", flush=True)
        for kind in kind_counts:
            for violation in [each for each in violations if each.kind == kind][:3]:
                print(f"  {kind}: {violation.detail}")
    return not any(results.values())
