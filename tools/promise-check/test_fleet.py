"""Shows that the rules for fleet traffic report each kind of violation, and accept what the guarantees allow."""

import unittest

from cluster import Outage
from fleet import (
    ABSENT,
    FAILED,
    INVALID,
    OUTCOMES,
    FleetLog,
    check_deadlines,
    check_liveness,
    check_observations,
    list_degraded_periods,
)


def create_log():
    """200 writes, one a second, each answered OK after 10 ms. Sequences 1, 5, 9... overwrite key 1."""
    times = [float(index) for index in range(200)]
    return FleetLog(0, 4, times, [time + 0.01 for time in times], [OUTCOMES.index("OK")] * 200, [0] * 200)


def list_kinds(violations):
    return [violation.kind for violation in violations]


def check_copy(log, sequence, read_time=20):
    return list_kinds(check_observations(log, {1: 5}, {1: [("n0", read_time, sequence)]}, 1, 60))


class FleetTest(unittest.TestCase):
    def test_accepts_required_or_later_sequence(self):
        self.assertEqual(check_copy(create_log(), 5) + check_copy(create_log(), 9), [])

    def test_reports_lost_write(self):
        for sequence in (1, ABSENT):
            self.assertEqual(check_copy(create_log(), sequence), ["lost write"])

    def test_reports_damaged_foreign_future_and_refused_values(self):
        log = create_log()
        log.outcomes[9] = OUTCOMES.index("OVERLOADED")
        for sequence in (INVALID, 6, 21, 9):
            self.assertEqual(check_copy(log, sequence), ["invented value"])

    def test_reports_late_and_failed_reads(self):
        self.assertEqual(check_copy(create_log(), 5, 61), ["late copy"])
        self.assertEqual(check_copy(create_log(), FAILED), ["failed read"])

    def test_compares_every_byte_of_value(self):
        log = create_log()
        sibling = [log.compute_value(5), b"vehicle", b"5", 0]
        self.assertEqual(log.parse_sequence([b"", [sibling], b"LOCAL"]), 5)
        self.assertEqual(log.parse_sequence([b"", [sibling, sibling], b"LOCAL"]), INVALID)
        self.assertEqual(log.parse_sequence([b"", [[sibling[0][:-1], *sibling[1:]]], b"LOCAL"]), INVALID)

    def test_excuses_late_answer_only_by_injected_pause_of_its_node(self):
        log = create_log()
        log.addresses, log.end_times[10] = ["a"], 15
        for address, start, resume_time, expected in (
            ("a", 11, 14, []),
            ("b", 11, 14, ["late answer"]),
            ("a", 5, 9, ["late answer"]),
            ("a", 11, 12, ["late answer"]),
            ("a", 13, 14, ["late answer"]),
        ):
            self.assertEqual(list_kinds(check_deadlines(log, [Outage("n0", address, start, resume_time)])), expected)

    def test_subtracts_only_the_duration_of_generator_stall(self):
        log = create_log()
        log.addresses, log.end_times[10] = ["a"], 12.5
        for stall, expected in (((11, 11.6), []), ((11, 11.4), ["late answer"]), ((5, 9), ["late answer"])):
            log.stalls = [stall]
            self.assertEqual(list_kinds(check_deadlines(log, [])), expected)

    def test_long_generator_stall_excuses_no_hang(self):
        log = create_log()
        log.addresses, log.end_times[10], log.stalls = ["a"], 20, [(10.1, 20)]
        self.assertEqual(list_kinds(check_deadlines(log, [])), ["late answer"])

    def test_counts_refusals_as_misses(self):
        log = create_log()
        self.assertEqual(list_kinds(check_liveness([log], (0, 100), (100, 200))), [])
        log.outcomes[100:102] = [OUTCOMES.index("OVERLOADED")] * 2
        self.assertEqual(list_kinds(check_liveness([log], (0, 100), (100, 200))), ["high p99"])
        log.outcomes[100:121] = [OUTCOMES.index("OVERLOADED")] * 21
        self.assertEqual(list_kinds(check_liveness([log], (0, 100), (100, 200))), ["low throughput", "high p99"])

    def test_merges_consecutive_degraded_seconds(self):
        log = create_log()
        log.outcomes[10], log.end_times[11], log.end_times[20] = OUTCOMES.index("UNSENT"), 11.2, 20.2
        self.assertEqual(list_degraded_periods([log]), [(10, 12), (20, 21)])
