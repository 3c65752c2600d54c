#!/usr/bin/env python3
"""Plain RESP clients must keep the p99 of promise 4 in the triple fault of tools/promise-check."""
import subprocess

from lib.harness import log_message, require_precondition, run_main


def run_scenario():
    command = ["tools/promise-check/check.py", "--scenario", "triple-fault"]
    result = subprocess.run(command, stdout=subprocess.PIPE, text=True)
    log_message(result.stdout)
    failures = [line for line in result.stdout.splitlines() if line.startswith("FAIL")]
    require_precondition(
        result.returncode == 0 or (failures and all(line.startswith("FAIL promise 4") for line in failures)),
        f"the check exited with {result.returncode}: {failures}",
    )
    return failures


run_main(run_scenario)
