"""Shows that the rules for the change feed report each kind of violation."""

import unittest

from feed import FeedLog, FeedPage
from history import Conditions, Read, Write
from record import Record, check_change_feed
from harness.resp import ErrorReply


def create_write(sequence, outcome="OK", is_delete=False, ttl_seconds=None):
    """The write takes from second 10 * `sequence` to the next second."""
    value = None if is_delete else f"value-{sequence}"
    return Write("key", value, 10 * sequence, 10 * sequence + 1, outcome, "writer", sequence, ttl_seconds=ttl_seconds)


def create_page(start, *states, is_caught_up=False, source="QUORUM"):
    """Each of `states` lists the sequences of one entry."""
    siblings = [[(f"value-{sequence}", "writer", sequence) for sequence in state] for state in states]
    return FeedPage(start, start + 1, [Read("key", start, start + 1, source, each) for each in siblings], is_caught_up)


def list_violations(writes, *pages, errors=(), is_complete=True, **nodes):
    log = FeedLog("consumer", [*pages, create_page(100, is_caught_up=True)], list(errors), is_complete, **nodes)
    return [violation.kind for violation in check_change_feed(Record(Conditions(20), writes=writes, feeds=[log]))]


class FeedTest(unittest.TestCase):
    def test_accepts_coalesced_and_repeated_entries(self):
        writes = [create_write(1), create_write(2)]
        self.assertEqual(list_violations(writes, create_page(15), create_page(25, [2]), create_page(30, [2])), [])

    def test_reports_gap_that_a_later_entry_hides(self):
        writes = [create_write(1), create_write(2)]
        self.assertEqual(list_violations(writes, create_page(15, is_caught_up=True), create_page(25, [2])), ["gap"])

    def test_accepts_caught_up_page_that_overlaps_the_write(self):
        pages = [create_page(10.5, is_caught_up=True), create_page(15, [1])]
        self.assertEqual(list_violations([create_write(1)], *pages), [])

    def test_reports_missing_write_and_missing_delete(self):
        for is_delete in (False, True):
            writes = [create_write(1), create_write(2, is_delete=is_delete)]
            self.assertEqual(list_violations(writes, create_page(15, [1]))[0], "gap")

    def test_reports_stale_final_state_after_hinted_write(self):
        writes, pages = [create_write(1), create_write(2, "HINTED")], [create_page(25, [2]), create_page(30, [1])]
        self.assertEqual(set(list_violations(writes, *pages)), {"stale final state"})
        self.assertEqual(list_violations(writes, *pages, create_page(35, [2])), [])

    def test_reports_stale_final_state_with_stale_source(self):
        violations = list_violations([create_write(1), create_write(2)], create_page(25, [1], source="STALE"))
        self.assertEqual(set(violations), {"stale final state"})

    def test_reports_stale_and_invented_entries(self):
        writes = [create_write(1), create_write(2)]
        self.assertIn("stale read", list_violations(writes, create_page(25, [1]), create_page(30, [2])))
        self.assertIn("invented value", list_violations(writes, create_page(25, [2, 3]), create_page(30, [2])))

    def test_accepts_expiry_without_an_entry(self):
        self.assertEqual(list_violations([create_write(1, ttl_seconds=5)], create_page(12, [1])), [])

    def test_reports_refused_cursor_and_incomplete_feed(self):
        arguments = [create_write(1)], create_page(15, [1])
        self.assertEqual(list_violations(*arguments, errors=[ErrorReply("UNAVAILABLE")]), [])
        self.assertEqual(list_violations(*arguments, errors=[ErrorReply("CURSOREXPIRED")]), ["refused cursor"])
        self.assertEqual(list_violations(*arguments, is_complete=False), ["incomplete feed"])

    def test_accepts_moved_only_from_a_removed_node(self):
        options = {"errors": [ErrorReply("MOVED")], "redirecting_nodes": {"n1"}}
        self.assertEqual(list_violations([], **options, final_members={"n0"}), [])
        self.assertEqual(list_violations([], **options, final_members={"n0", "n1"}), ["refused cursor"])
