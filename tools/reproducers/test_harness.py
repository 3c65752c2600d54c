#!/usr/bin/env python3
"""Checks the exit statuses by which run.py decides whether it repeats a case, and the check of repeated writes."""
import os
import signal
import subprocess
import unittest
from unittest import mock

from harness import backup_support, scenario


class ExitStatusTest(unittest.TestCase):
    def setUp(self):
        scenario.FAULT_INJECTED.clear()

    def run_scenario(self, function):
        with mock.patch.object(scenario, "build_product"), self.assertRaises(SystemExit) as raised:
            scenario.run_main(function)
        return raised.exception.code

    def test_signal_during_cleanup_leaves_set_up_inconclusive(self):
        def fail_set_up():
            try:
                scenario.require_precondition(False, "no cluster")
            finally:
                os.kill(os.getpid(), signal.SIGCONT)

        self.assertEqual(self.run_scenario(fail_set_up), 2)

    def test_precondition_after_signal_aborts(self):
        def fail_recovery():
            with subprocess.Popen(["sleep", "60"]) as process:
                process.kill()
            scenario.require_precondition(False, "no recovery")

        self.assertEqual(self.run_scenario(fail_recovery), 4)


class RepeatedWriteTest(unittest.TestCase):
    def test_only_unavailable_write_without_writer_is_unknown(self):
        commands = [("KV.PUT", "a", "v"), ("KV.PUT", "b", "v"), ("KV.PUT", "c", "v", "WRITER", "w", "SEQ", 1)]
        replies = [["UNAVAILABLE", "OVERLOADED", "UNAVAILABLE"], ["OK"] * 3]
        with mock.patch.object(backup_support, "execute_batches", side_effect=replies):
            self.assertEqual(backup_support.write_until_acknowledged(None, "n0", commands), [("a", b"v")])

    def test_unknown_write_excuses_one_surplus_sibling_of_its_key(self):
        values = {"absent": [], "once": [b"v"], "twice": [b"v"] * 2, "thrice": [b"v"] * 3, "revived": [b"old", b"v"]}
        remaining = backup_support.omit_unknown_writes(
            values, dict.fromkeys(values, [b"v"]), [(key, b"v") for key in values]
        )
        self.assertEqual(remaining, {**values, "twice": [b"v"], "thrice": [b"v"] * 2})


if __name__ == "__main__":
    unittest.main(buffer=True)
