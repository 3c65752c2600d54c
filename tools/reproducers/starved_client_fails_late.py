#!/usr/bin/env python3
"""A Java client that is short of CPU time must get its results within 2 s, and recover when its load falls.

`weir bench` has one core, and is stopped for 20 ms of each 40. It offers several times the writes that it can send,
and then a low rate, of which none may fail after 10 s.

--benchmark  checks promise 5 in `benchmarks/fleet local` instead, which needs 32 idle cores.
--control    offers the low rate throughout.
"""
import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import time

from harness.liveness_cluster import LoadedCluster
from harness.scenario import IS_CONTROL, log_message, require_precondition, run_main

PAUSE_S = 0.02
LOW_RATE = 1000
HIGH_RATE = LOW_RATE if IS_CONTROL else 100_000
PHASES = f"warmup:15:{LOW_RATE},overload:30:{HIGH_RATE},falling:10:{LOW_RATE},recovered:10:{LOW_RATE}"


def run_benchmark():
    with tempfile.TemporaryDirectory() as directory:
        command = [*"benchmarks/fleet local --skip-floor --duration-factor 0.5 --output-directory".split(), directory]
        output = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True).stdout
    log_message(output)
    verdict = re.search(r"Promise 5: (PASS|FAIL): .*", output)
    require_precondition(verdict, "the benchmark gave no verdict on promise 5")
    return [] if verdict[1] == "PASS" else [verdict[0]]


def run_scenario():
    with LoadedCluster() as cluster:
        cluster.form_cluster(3)
        os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
        output_directory = cluster.directory / "results"
        generator = cluster.start_generator(
            "--phase", PHASES, "--read-rate", 100, "--output-directory", output_directory
        )
        time.sleep(15)
        end_time = time.monotonic() + 55
        while generator.poll() is None and time.monotonic() < end_time:
            for signal_number in (signal.SIGSTOP, signal.SIGCONT):
                generator.send_signal(signal_number)
                time.sleep(PAUSE_S)
        generator.wait()
        phases = json.loads((output_directory / "summary.json").read_text())["phases"]
    slowest_ms = max(phase[kind]["slowest_reply_ms"] for phase in phases for kind in ("writes", "reads"))
    overload_errors, final_errors = phases[1]["writes"]["errors"], phases[-1]["writes"]["errors"]
    log_message(f"slowest_ms={slowest_ms}, overload_errors={overload_errors}, final_errors={final_errors}")
    require_precondition(IS_CONTROL or "OVERLOADED" in overload_errors, "the client was not overloaded")
    failures = [f"a result took {slowest_ms} ms"] if slowest_ms > 2000 else []
    return failures + ([f"writes still fail at the low rate: {final_errors}"] if final_errors else [])


if __name__ == "__main__":
    run_main(run_benchmark if "--benchmark" in sys.argv else run_scenario)
