#!/usr/bin/env python3
"""The data commands must pass an argument's bytes on, or refuse it (B2, A10, A16).

The JVM decodes each byte that is not UTF-8 as U+FFFD, so the ISO 8859-1 names Müller and Möller are one key.
bin/weir forces LC_ALL=C.UTF-8, so this also happens to a caller whose locale is ISO 8859-1.

--control passes the same text as UTF-8.
"""
import subprocess
import sys

from lib.cluster import Cluster
from lib.harness import HOST, LAUNCHER, log_message, run_main

ENCODING = "utf-8" if "--control" in sys.argv else "iso-8859-1"


def run_scenario():
    with Cluster() as cluster:
        cluster.form_cluster(3)

        def run_command(*arguments):
            result = subprocess.run(
                [
                    LAUNCHER,
                    *(argument.encode(ENCODING) for argument in arguments),
                    "--host",
                    f"{HOST}:{cluster.ports['n0']}",
                ],
                stdin=subprocess.DEVNULL,
                capture_output=True,
            )
            log_message(f"{arguments}: exit status {result.returncode}, output {result.stdout}")
            return result.stdout.strip() if result.returncode == 0 else None

        failures = []
        if run_command("put", "city", "Köln") and (value := run_command("get", "city")) != "Köln".encode(ENCODING):
            failures.append(f"put printed OK, and get returned {value}, which was never written")
        if run_command("put", "driver:Müller", "parked"):
            if run_command("get", "driver:Möller"):
                failures.append("get returned the value of another key")
            run_command("delete", "driver:Möller")
            if run_command("get", "driver:Müller") != b"parked":
                failures.append("delete removed the value of another key")
        return failures


if __name__ == "__main__":
    run_main(run_scenario)
