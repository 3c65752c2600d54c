#!/usr/bin/env python3
"""Runs the cases in cases/*.txt, and exits with 1 unless each has its expected result."""
import argparse
import concurrent.futures
import fnmatch
import os
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path
from typing import NamedTuple

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
PROJECT_DIRECTORY = SCRIPT_DIRECTORY.parent.parent
RESULT_BY_EXIT_STATUS = {0: "pass", 1: "fail", 2: "inconclusive", 4: "aborted", 124: "timeout"}
EXPECTED_RESULTS = ("pass", "fail")
MAX_ATTEMPT_COUNT = 3
GROUPS = ("ci", "timing", "heavy", "release")
# Each case has its own network and mounts, and the end of its PID namespace ends every process that it started.
ISOLATION_COMMAND = "setpriv --pdeathsig KILL unshare --net --pid --mount-proc --kill-child bash -c".split()
SETUP_SCRIPT = "ip link set lo up && mount -t tmpfs tmpfs /dev/shm"
# In memory, one case's syncs cannot delay those of another.
TMPFS_SCRIPT = 'export TMPDIR=/mnt && mount -t tmpfs -o size=64g tmpfs "$TMPDIR"'
# A case uses most CPU time while its JVMs start.
START_INTERVAL_S = 1.5
START_LOCK = threading.Lock()


class Case(NamedTuple):
    bug_id: str
    expected_result: str
    group: str
    command: list[str]


def read_cases():
    cases = []
    for path in sorted(SCRIPT_DIRECTORY.glob("cases/*.txt")):
        for fields in filter(None, map(str.split, path.read_text().splitlines())):
            if len(fields) < 4 or fields[1] not in EXPECTED_RESULTS or fields[2] not in GROUPS:
                sys.exit(f"{path}: expected 'ID pass|fail {'|'.join(GROUPS)} SCRIPT [OPTION...]', got {fields}")
            if not os.access(SCRIPT_DIRECTORY / fields[3], os.X_OK):
                sys.exit(f"{path}: script={fields[3]} is not an executable file")
            cases.append(Case(*fields[:3], fields[3:]))
    return cases


def run_script(case, log_directory, timeout_s):
    """Return the result, and the CPU time in seconds of the script and the processes that it waited for."""
    setup_script = f"{SETUP_SCRIPT} && {TMPFS_SCRIPT}" if case.group == "ci" else SETUP_SCRIPT
    with open(log_directory / "output.log", "wb") as output:
        process = subprocess.Popen(
            [
                *ISOLATION_COMMAND,
                f'{setup_script} || exit 3; "$@"; exit $?',
                "bash",
                *("timeout", "--foreground", "--kill-after=20", str(timeout_s)),
                SCRIPT_DIRECTORY / case.command[0],
                *case.command[1:],
            ],
            cwd=PROJECT_DIRECTORY,
            env={**os.environ, "LOG_DIRECTORY": str(log_directory), "WEIR_NO_BUILD": "1"},
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=subprocess.STDOUT,
            # The kernel divides CPU time by session first, so one case's starting JVMs cannot starve another case.
            start_new_session=True,
        )
    _, wait_status, usage = os.wait4(process.pid, 0)
    process.returncode = os.waitstatus_to_exitcode(wait_status)
    return RESULT_BY_EXIT_STATUS.get(process.returncode, "error"), usage.ru_utime + usage.ru_stime


def run_attempt(case, log_directory, timeout_s):
    """Print the attempt's report, and return (result, report)."""
    log_directory.mkdir(parents=True, exist_ok=True)
    with START_LOCK:
        time.sleep(START_INTERVAL_S)
    start_time = time.monotonic()
    result, cpu_time_s = run_script(case, log_directory, timeout_s)
    is_expected = result == case.expected_result
    lines = [
        f"{'expected' if is_expected else 'UNEXPECTED'} {result}: {case.bug_id} {' '.join(case.command)}"
        f" ({time.monotonic() - start_time:.0f} s, {cpu_time_s:.0f} s of CPU time)"
    ]
    if not is_expected:
        output_lines = (log_directory / "output.log").read_text(errors="replace").splitlines()
        lines += [f"    {line[:300]}" for line in output_lines[-8:]]
    report = "\n".join(lines)
    print(report + "\n", end="", flush=True)
    return result, report


def run_case(case, output_directory, timeout_s):
    """Return the report of an unexpected result, or None. Only a scenario that could not be set up is repeated."""
    case_directory = output_directory / "_".join([case.bug_id, *case.command])
    for attempt in range(1, MAX_ATTEMPT_COUNT + 1):
        result, report = run_attempt(case, case_directory / str(attempt), timeout_s)
        if result != "inconclusive":
            break
    return None if result == case.expected_result else report


def parse_count(text):
    if int(text) < 1:
        raise argparse.ArgumentTypeError(f"expected at least 1, got {text}")
    return int(text)


def main():
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("patterns", nargs="*", default=["*"], help="bug ids or script names, such as ST-1 or 'VE-*'")
    parser.add_argument("--expected", choices=EXPECTED_RESULTS, help="only cases with this expected result")
    parser.add_argument("--group", choices=GROUPS, help="only cases of this group")
    parser.add_argument("--max-cases", type=parse_count, help="only this many cases, spread evenly over the selection")
    parser.add_argument("--jobs", type=parse_count, default=1, help="concurrent cases")
    parser.add_argument("--timeout-s", type=parse_count, default=900, help="the timeout of one case")
    parser.add_argument("--output-directory", type=Path, default=PROJECT_DIRECTORY / "target" / "reproducers")
    arguments = parser.parse_args()
    cases = [
        case
        for case in read_cases()
        if arguments.expected in (None, case.expected_result)
        and arguments.group in (None, case.group)
        and any(fnmatch.filter([case.bug_id, case.command[0]], pattern) for pattern in arguments.patterns)
    ]
    if not cases:
        parser.error(f"no case matches patterns={arguments.patterns}")
    if arguments.max_cases and arguments.max_cases < len(cases):
        print(f"running only {arguments.max_cases} of {len(cases)} cases", flush=True)
        cases = [cases[index * len(cases) // arguments.max_cases] for index in range(arguments.max_cases)]
    output_directory = arguments.output_directory.resolve()
    with concurrent.futures.ThreadPoolExecutor(arguments.jobs) as executor:
        reports = list(executor.map(lambda case: run_case(case, output_directory, arguments.timeout_s), cases))
    # A CI service may keep only the end of the output.
    for report in filter(None, reports):
        print(f"FAILED: {report}")
    print(f"{reports.count(None)} of {len(cases)} cases had the expected result; the logs are in {output_directory}")
    return 1 if any(reports) else 0


if __name__ == "__main__":
    sys.exit(main())
