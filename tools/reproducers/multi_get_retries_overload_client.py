#!/usr/bin/env python3
"""A multiGet must fail neither its keys that have a quorum nor the writes of the same client (P4, P16).

Five default nodes. One client writes 2,000 records per second and reads --keys keys with one multiGet, with 1 s between rounds.
After a warm-up, two nodes are killed (--pause: paused). --control leaves them running.
"""
import argparse
import json
import signal
import subprocess
import time
from pathlib import Path
from lib.clients_java import find_class_path, find_java
from lib.cluster import Cluster
from lib.harness import HOST, log_message, run_main

parser = argparse.ArgumentParser()
parser.add_argument("--keys", default="100000")
parser.add_argument("--value-bytes", default="1000")
parser.add_argument("--control", action="store_true")
parser.add_argument("--pause", action="store_true")
options = parser.parse_args()


def run_rounds(load, round_count, label):
    print(round_count, file=load.stdin, flush=True)
    counts = json.loads(load.stdout.readline())
    log_message(f"{label}: {counts}")
    return counts


def run_scenario():
    with Cluster() as cluster:
        cluster.use_default_configuration()
        cluster.form_cluster(5)
        load = subprocess.Popen(
            [
                find_java(),
                "-Xmx2g",
                "-XX:-UsePerfData",
                "-cp",
                find_class_path(),
                Path(__file__).parent / "lib" / "MultiGetLoad.java",
                f"{HOST}:{cluster.ports['n0']}",
                options.keys,
                options.value_bytes,
            ],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            text=True,
        )
        try:
            load.stdout.readline()
            run_rounds(load, 6, "warm-up")
            counts = run_rounds(load, 6, "healthy")
            if not options.control:
                for name in ("n3", "n4"):
                    cluster.processes[name].send_signal(signal.SIGSTOP if options.pause else signal.SIGKILL)
                time.sleep(5)
                run_rounds(load, 3, "two nodes down, warm-up")
                counts = run_rounds(load, 6, "two nodes down")
        finally:
            load.kill()
        return [
            f"{count} x {name}"
            for name, count in counts.items()
            if name.startswith(
                ("write OVERLOADED", "write UNAVAILABLE", "read OVERLOADED", "read UNAVAILABLE no reply")
            )
        ]


if __name__ == "__main__":
    run_main(run_scenario)
