#!/usr/bin/env python3
"""With one of three nodes down, `weir changes --until-caught-up` never ends, although it has printed every write.

The cursor was taken while n2 was restarting, so it records a gap in that node's log. The gap ends only in a poll that
all owners answer, and no node with a gap counts for caught_up. Once n1 is down, no page has caught_up again.

Promise: the feed needs only a quorum for each slot, and --until-caught-up stops once all earlier writes are printed.
Default settings. --control takes the cursor while all three nodes run.
"""
import subprocess
import time

from lib.feed_support import Consumer, require_health, require_writes
from lib.cluster import Cluster
from lib.harness import IS_CONTROL, build_keys, build_put, log_message, read_keys, require_precondition, run_main

KEY_COUNT = 500
TIMEOUT_S = 45


def run_changes(cluster):
    """Return the exit status, or None after TIMEOUT_S, and the count of printed lines."""
    output_path = cluster.directory / "changes.jsonl"
    command = [cluster.launcher, "changes", "--cursor", "START", "--cursor-file", cluster.directory / "fleet.cursor"]
    command += ["--until-caught-up", "--host", "%s:%d" % cluster.get_address("n0")]
    with open(output_path, "wb") as output, subprocess.Popen(command, stdout=output) as process:
        try:
            exit_status = process.wait(TIMEOUT_S)
        except subprocess.TimeoutExpired:
            exit_status = None
            process.kill()
    return exit_status, len(set(output_path.read_bytes().splitlines()))


def run_scenario():
    with Cluster() as cluster:
        cluster.form_cluster(3)
        if not IS_CONTROL:
            cluster.stop_node("n2")
        require_precondition(run_changes(cluster) == (0, 0), "the first run did not end")
        if not IS_CONTROL:
            cluster.start_nodes(["n2"])
        require_health(cluster)
        require_precondition(run_changes(cluster) == (0, 0), "the run on the healthy cluster did not end")
        cluster.stop_node("n1")
        time.sleep(2)
        keys = build_keys("vehicle", KEY_COUNT)
        require_writes(cluster, "n0", [build_put(key, value_bytes=50) for key in keys])
        require_precondition(read_keys(cluster.ports["n0"], keys) == {"present": KEY_COUNT}, "quorum reads fail")
        exit_status, line_count = run_changes(cluster)
        log_message(f"weir changes printed {line_count} of {KEY_COUNT} keys, exit status {exit_status}")
        if exit_status == 0 and line_count >= KEY_COUNT:
            return []
        consumer = Consumer(cluster, "n0", (cluster.directory / "fleet.cursor").read_text().strip())
        is_caught_up = consumer.read_until_caught_up(3)
        return [
            f"--until-caught-up printed {line_count} of {KEY_COUNT} keys and had exit status {exit_status} after"
            f" {TIMEOUT_S} s; {consumer.page_count} further HTTP pages ended with caught_up={is_caught_up}"
        ]


run_main(run_scenario)
