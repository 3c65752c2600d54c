"""Shows that the checker reports each kind of violation, and accepts what the guarantees allow."""

import unittest

from history import Conditions, Read, Write, check_history, check_rings


def create_write(value, start, outcome="OK", **options):
    return Write("key", value, start, start + 1, outcome, **options)


def list_violations(writes, values, source="QUORUM", start=10, is_converged=False, **windows):
    versions = {write.value: (write.writer, write.sequence) for write in writes}
    siblings = [(value, *versions.get(value, (None, None))) for value in values]
    read = Read("key", start, start + 1, source, siblings, is_converged=is_converged)
    return [violation.kind for violation in check_history(writes, [read], Conditions(20, **windows))]


class HistoryTest(unittest.TestCase):
    def test_reports_lost_write(self):
        self.assertEqual(list_violations([create_write("a", 0)], []), ["lost write"])

    def test_reports_loss_behind_unacknowledged_replacement(self):
        writes = [create_write("a", 0), create_write("b", 2, "UNAVAILABLE", seen_values=["a"])]
        self.assertEqual(list_violations(writes, []), ["lost write"])
        self.assertEqual(list_violations(writes, ["a"]), [])
        self.assertEqual(list_violations(writes, ["b"]), [])

    def test_requires_hinted_write_only_after_convergence(self):
        writes = [create_write("a", 0, "HINTED")]
        self.assertEqual(list_violations(writes, []), [])
        self.assertEqual(list_violations(writes, [], "LOCAL", is_converged=True), ["lost write"])

    def test_reports_dropped_sibling(self):
        writes = [create_write("a", 0), create_write("b", 2), create_write("c", 4, seen_values=["a"])]
        self.assertEqual(list_violations(writes, ["c"]), ["dropped sibling"])
        self.assertEqual(list_violations(writes, ["c", "b"]), [])

    def test_reports_stale_read(self):
        writes = [create_write("a", 0, writer="w", sequence=1), create_write(None, 2, writer="w", sequence=2)]
        self.assertEqual(list_violations(writes, ["a"]), ["stale read"])
        self.assertEqual(list_violations(writes, ["a"], "STALE"), [])
        self.assertEqual(list_violations(writes, []), [])

    def test_reports_invented_value(self):
        for writes in ([], [create_write("a", 0, "OVERLOADED")], [create_write("a", 20)]):
            self.assertEqual(list_violations(writes, ["a"], "STALE"), ["invented value"])

    def test_reports_early_and_late_expiry(self):
        writes = [create_write("a", 0, ttl_seconds=20)]
        self.assertEqual(list_violations(writes, []), ["lost write"])
        self.assertEqual(list_violations(writes, ["a"], start=30), ["expired value"])
        self.assertEqual(list_violations(writes, [], start=30), [])

    def test_reports_false_superseded(self):
        writes = [create_write("a", 0, "SUPERSEDED", writer="w", sequence=1)]
        self.assertEqual(list_violations(writes, []), ["false SUPERSEDED"])

    def test_reports_value_that_got_superseded(self):
        refused = create_write("a", 30, "SUPERSEDED", writer="w", sequence=1, node="Java")
        writes = [create_write(None, 0, writer="w", sequence=9), refused]
        self.assertEqual(list_violations(writes, ["a"], start=40), ["superseded value"])
        self.assertEqual(list_violations(writes, ["a"], start=30), ["superseded value"])

    def test_allows_only_bounded_late_expiry_under_wrong_clocks(self):
        writes = [create_write("a", 0, ttl_seconds=20)]
        self.assertEqual(list_violations(writes, [], wrong_clock_windows=[(0, 99)]), ["lost write"])
        self.assertEqual(list_violations(writes, ["a"], start=33, wrong_clock_windows=[(0, 5)]), [])
        self.assertEqual(list_violations(writes, ["a"], start=34, wrong_clock_windows=[(0, 99)]), ["expired value"])
        self.assertEqual(list_violations(writes, ["a"], start=25, wrong_clock_windows=[(40, 50)]), ["expired value"])

    def test_allows_unanswered_attempt_to_extend_ttl_by_grace_period(self):
        writes = [create_write("a", 0, writer="w", sequence=1, ttl_seconds=5, has_unanswered_attempt=True)]
        self.assertEqual(list_violations(writes, ["a"], start=28), [])
        self.assertEqual(list_violations(writes, ["a"], start=29), ["expired value"])

    def test_reports_refusal_and_loss_after_period(self):
        high = create_write("high", 0, writer="w", sequence=9, ttl_seconds=1)
        for start, outcome, expected in (
            (28, "SUPERSEDED", []),
            (29, "SUPERSEDED", ["false SUPERSEDED"]),
            (28, "HINTED", []),
            (29, "HINTED", ["lost write"]),
        ):
            writes = [high, create_write("a", start, outcome, writer="w", sequence=1)]
            self.assertEqual(list_violations(writes, [], start=40, is_converged=True), expected)

    def test_allows_superseded_delete_only_beside_overlapping_context(self):
        delete = create_write(None, 2, "SUPERSEDED", writer="w", sequence=1)
        for start, expected in ((0, ["false SUPERSEDED"]), (2.5, []), (4, ["false SUPERSEDED"])):
            self.assertEqual(list_violations([delete, create_write("a", start, has_context=True)], ["a"]), expected)

    def test_reports_lower_sequence_that_arrived_within_grace_period(self):
        writes = [create_write(None, 0, writer="w", sequence=9), create_write("a", 2, "HINTED", writer="w", sequence=1)]
        self.assertEqual(list_violations(writes, ["a"], start=999), ["stale read"])
        self.assertEqual(list_violations(writes, [], start=999, is_converged=True), [])

    def test_allows_unanswered_attempt_to_arrive_after_grace_period(self):
        unanswered = create_write("a", 2, "UNKNOWN", writer="w", sequence=1, has_unanswered_attempt=True)
        writes = [create_write("high", 0, writer="w", sequence=9, ttl_seconds=1), unanswered]
        self.assertEqual(list_violations(writes, ["a"]), ["stale read"])
        self.assertEqual(list_violations(writes, ["a"], start=30), [])

    def test_requires_restarted_sequence_after_grace_period(self):
        writes = [
            create_write("high", 0, writer="w", sequence=9, ttl_seconds=1),
            create_write("a", 30, writer="w", sequence=1),
        ]
        self.assertEqual(list_violations(writes, ["a"], start=40), [])
        self.assertEqual(list_violations(writes, [], start=40), ["lost write"])
        writes.append(create_write("b", 35, "SUPERSEDED", writer="w", sequence=2))
        self.assertEqual(list_violations(writes, ["a"], start=40), ["false SUPERSEDED"])

    def test_reports_restart_that_an_expired_hint_removed(self):
        writes = [
            create_write("high", 0, "HINTED", writer="w", sequence=9, ttl_seconds=1),
            create_write("a", 30, writer="w", sequence=1),
        ]
        self.assertEqual(list_violations(writes, [], start=40), ["lost write"])

    def test_requires_permanent_marker_of_delete_with_writer(self):
        delete = create_write(None, 0, writer="w", sequence=9)
        for outcome in ("OK", "HINTED", "UNAVAILABLE"):
            writes = [delete, create_write("a", 500, outcome, writer="w", sequence=1)]
            self.assertEqual(list_violations(writes, ["a"], start=999), ["stale read"])
        for outcome in ("SUPERSEDED", "HINTED"):
            writes = [delete, create_write("a", 500, outcome, writer="w", sequence=1)]
            self.assertEqual(list_violations(writes, [], start=999, is_converged=True), [])

    def test_requires_restarted_sequence_after_delete_without_writer(self):
        writes = [
            create_write("high", 0, writer="w", sequence=9, ttl_seconds=5),
            create_write(None, 2, seen_values=["high"], has_context=True),
        ]
        early, late = (create_write("a", start, writer="w", sequence=1) for start in (10, 40))
        self.assertEqual(list_violations([*writes, early], ["a"], start=50), ["stale read"])
        self.assertEqual(list_violations([*writes, late], ["a"], start=50), [])
        self.assertEqual(list_violations([*writes, late], [], start=50), ["lost write"])

    def test_requires_permanent_marker_of_value_without_ttl(self):
        writes = [
            create_write("a", 0, writer="w", sequence=8),
            create_write("high", 2, writer="w", sequence=9, ttl_seconds=1),
            create_write("b", 500, writer="w", sequence=1),
        ]
        for value in "ab":
            self.assertEqual(list_violations(writes, [value], start=999), ["stale read"])

    def test_orders_by_epoch_before_sequence(self):
        old = create_write("a", 0, writer="w", sequence=9)
        writes = [old, create_write("b", 2, writer="w", sequence=1, epoch=1)]
        self.assertEqual(list_violations(writes, ["b"]), [])
        self.assertEqual(list_violations(writes, ["a", "b"]), ["stale read"])
        self.assertEqual(list_violations(writes, ["a"]), ["dropped sibling", "stale read"])
        writes[1].outcome = "SUPERSEDED"
        self.assertEqual(list_violations(writes, ["a"]), ["false SUPERSEDED"])

    def test_reports_two_owners(self):
        rings = [(1, (("a", "b", "c"),)), (2, (("a", "b", "d"),)), (2, (("a", "b", "e"),))]
        self.assertEqual(check_rings(rings[:2]), [])
        self.assertEqual([violation.kind for violation in check_rings(rings)], ["two owners"])
