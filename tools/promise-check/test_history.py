"""Shows that the checker reports each kind of violation, and accepts what the guarantees allow."""

import unittest

from history import Read, Write, check_history, check_rings


def create_write(value, start, outcome="OK", **options):
    return Write("key", value, start, start + 1, outcome, **options)


def list_violations(writes, values, source="QUORUM", start=10, is_converged=False):
    versions = {write.value: (write.writer, write.sequence) for write in writes}
    siblings = [(value, *versions.get(value, (None, None))) for value in values]
    read = Read("key", start, start + 1, source, siblings, is_converged=is_converged)
    return [violation.kind for violation in check_history(writes, [read])]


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

    def test_requires_restarted_sequence_after_grace_period(self):
        delete = create_write(None, 0, writer="w", sequence=9)
        writes = [delete, create_write("a", 2, writer="w", sequence=1, generation=1, hidden_until=20)]
        self.assertEqual(list_violations(writes, ["a"]), ["early collection"])
        self.assertEqual(list_violations(writes, ["a"], start=30), [])
        self.assertEqual(list_violations(writes, [], start=30), ["lost write"])

    def test_reports_two_owners(self):
        rings = [(1, (("a", "b", "c"),)), (2, (("a", "b", "d"),)), (2, (("a", "b", "e"),))]
        self.assertEqual(check_rings(rings[:2]), [])
        self.assertEqual([violation.kind for violation in check_rings(rings)], ["two owners"])
