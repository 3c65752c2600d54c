#!/usr/bin/env python3
"""Runs the cases in cases/*.txt, and exits with 1 unless each has its expected result."""
import argparse
import concurrent.futures
import fnmatch
import os
import subprocess
import sys
import time
from pathlib import Path
from typing import NamedTuple

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
PROJECT_DIRECTORY = SCRIPT_DIRECTORY.parent.parent
RESULT_BY_EXIT_STATUS = {0: "pass", 1: "fail"}
# Each case has its own network, and the end of its PID namespace ends every process that it started.
ISOLATION_COMMAND = [
    "unshare",
    "--net",
    "--pid",
    "--mount-proc",
    "--kill-child",
    "bash",
    "-c",
    'ip link set lo up; "$@"; exit $?',
    "bash",
]


class Case(NamedTuple):
    bug_id: str
    expected_result: str
    command: list[str]


def read_cases():
    cases = []
    for path in sorted(SCRIPT_DIRECTORY.glob("cases/*.txt")):
        for fields in filter(None, map(str.split, path.read_text().splitlines())):
            if len(fields) < 3 or fields[1] not in RESULT_BY_EXIT_STATUS.values():
                sys.exit(f"{path}: expected 'ID pass|fail SCRIPT [OPTION...]', got {fields}")
            if not os.access(SCRIPT_DIRECTORY / fields[2], os.X_OK):
                sys.exit(f"{path}: script={fields[2]} is not an executable file")
            cases.append(Case(fields[0], fields[1], fields[2:]))
    return cases


def run_case(case, output_directory, timeout_s):
    """Return whether the case had its expected result."""
    log_directory = output_directory / "_".join([case.bug_id, *case.command])
    log_directory.mkdir(parents=True, exist_ok=True)
    start_time = time.monotonic()
    with open(log_directory / "output.log", "wb") as output:
        try:
            process = subprocess.run(
                [*ISOLATION_COMMAND, SCRIPT_DIRECTORY / case.command[0], *case.command[1:]],
                cwd=PROJECT_DIRECTORY,
                env={**os.environ, "LOG_DIRECTORY": str(log_directory), "WEIR_NO_BUILD": "1"},
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=subprocess.STDOUT,
                timeout=timeout_s,
            )
            result = RESULT_BY_EXIT_STATUS.get(process.returncode, "inconclusive")
        except subprocess.TimeoutExpired:
            result = "timeout"
    is_expected = result == case.expected_result
    print(
        f"{'expected' if is_expected else 'UNEXPECTED'} {result}: {case.bug_id} {' '.join(case.command)}"
        f" ({time.monotonic() - start_time:.0f} s)",
        flush=True,
    )
    return is_expected


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("patterns", nargs="*", default=["*"], help="bug ids or script names, such as ST-1 or 'VE-*'")
    parser.add_argument(
        "--expected", choices=RESULT_BY_EXIT_STATUS.values(), help="only cases with this expected result"
    )
    parser.add_argument("--jobs", type=int, default=1, help="concurrent cases; each needs about 4 cores")
    parser.add_argument("--timeout-s", type=int, default=900, help="the timeout of one case")
    parser.add_argument("--output-directory", type=Path, default=PROJECT_DIRECTORY / "target" / "reproducers")
    arguments = parser.parse_args()
    cases = [
        case
        for case in read_cases()
        if arguments.expected in (None, case.expected_result)
        and any(fnmatch.filter([case.bug_id, case.command[0]], pattern) for pattern in arguments.patterns)
    ]
    if not cases:
        parser.error(f"no case matches patterns={arguments.patterns}")
    output_directory = arguments.output_directory.resolve()
    with concurrent.futures.ThreadPoolExecutor(arguments.jobs) as executor:
        results = list(executor.map(lambda case: run_case(case, output_directory, arguments.timeout_s), cases))
    print(f"{sum(results)} of {len(results)} cases had the expected result; the logs are in {output_directory}")
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
