"""Shows that the rules for range reads report each kind of violation."""

import unittest
from types import SimpleNamespace
from unittest.mock import patch

from history import Conditions, Read, Write, check_history
from ranges import RangeRead, check_pages, expand_ranges
from record import Record, check_ranges
from harness.resp import ErrorReply
from workload import Client, Workload


def list_violations(*pages, is_descending=False, is_complete=True):
    """Keys a to e exist. The query selects b to d, two at a time."""
    writes = [Write("{t}" + name, name, 0, 1, "OK") for name in "abcde"]
    reads = [[Read("{t}" + name, 2, 3, "QUORUM", [(name, None, None)]) for name in page] for page in pages]
    range_read = RangeRead("{t}b", "{t}d", is_descending, 2, 2, 3, reads, is_complete)
    key_violations = check_history(writes, expand_ranges([range_read], writes), Conditions(20))
    violations = [*check_pages(range_read), *key_violations]
    return [violation.kind for violation in violations]


def list_final_violations(second_reply, may_lack_commands=False):
    """Runs the final range read. Its first page has the only key and a cursor, and `second_reply` follows."""
    record = Record(Conditions(20), writes=[Write("shared-{t}-0", "a", -2, -1, "OK")])
    endpoint = SimpleNamespace(client_name="RESP", may_lack_commands=may_lack_commands)
    workload = SimpleNamespace(writes=record.writes, ranges=record.ranges, failed_reads=[], endpoints=[endpoint])
    first_reply = [b"cursor", [(b"shared-{t}-0", (b"context", [(b"a", None, None, None)], b"QUORUM"))]]
    with patch.object(Client, "send_command", side_effect=[("n0", first_reply), ("n0", second_reply)]):
        Workload.read_all_ranges(workload)
    return [violation.kind for violation in check_ranges(record)]


class RangeTest(unittest.TestCase):
    def test_accepts_short_and_empty_pages(self):
        self.assertEqual(list_violations("b", "", "cd"), [])
        self.assertEqual(list_violations("dc", "b", is_descending=True), [])

    def test_reports_skipped_key(self):
        for page in ("bc", "bd", "cd"):
            self.assertEqual(list_violations(page), ["lost write"])

    def test_checks_interrupted_range_up_to_its_last_key(self):
        self.assertEqual(list_violations("bc", is_complete=False), [])
        self.assertEqual(list_violations("dc", is_descending=True, is_complete=False), [])
        self.assertEqual(list_violations("c", is_complete=False), ["lost write"])

    def test_reports_incomplete_final_range_read(self):
        self.assertEqual(list_final_violations([None, []]), [])
        for reply in (None, *(ErrorReply(code) for code in ("UNAVAILABLE", "UNSENT", "UNSUPPORTED"))):
            self.assertIn("failed read", list_final_violations(reply), reply)
        self.assertNotIn("failed read", list_final_violations(ErrorReply("UNSUPPORTED"), may_lack_commands=True))

    def test_reports_wrong_order_bounds_and_limit(self):
        self.assertEqual(list_violations("cb", "d"), ["range order"])
        self.assertEqual(list_violations("bc", "cd"), ["range order"])
        self.assertEqual(list_violations("bc", "de"), ["unselected key"])
        self.assertEqual(list_violations("bcd"), ["range limit"])
