#!/usr/bin/env python3
"""Checks the exit statuses by which run.py decides whether it repeats a case."""
import os
import signal
import subprocess
import unittest
from unittest import mock

from lib import harness


class ExitStatusTest(unittest.TestCase):
    def setUp(self):
        harness.FAULT_INJECTED.clear()

    def run_scenario(self, scenario):
        with mock.patch.object(harness, "build_product"), self.assertRaises(SystemExit) as raised:
            harness.run_main(scenario)
        return raised.exception.code

    def test_signal_during_cleanup_leaves_set_up_inconclusive(self):
        def fail_set_up():
            try:
                harness.require_precondition(False, "no cluster")
            finally:
                os.kill(os.getpid(), signal.SIGCONT)

        self.assertEqual(self.run_scenario(fail_set_up), 2)

    def test_precondition_after_signal_aborts(self):
        def fail_recovery():
            with subprocess.Popen(["sleep", "60"]) as process:
                process.kill()
            harness.require_precondition(False, "no recovery")

        self.assertEqual(self.run_scenario(fail_recovery), 4)


if __name__ == "__main__":
    unittest.main(buffer=True)
