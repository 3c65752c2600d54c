#!/usr/bin/env python3
"""One position that is not UTF-8 stops examples/python/geofence.py, and every restart stops at the same page.

Its client decodes each reply as UTF-8 before is_inside_fence can treat the value as "no position".

Promise: geofence.py resumes after a crash, and a value that is no position counts as outside. --control writes a
value that is no position but is valid UTF-8.
"""
import json
import subprocess
import time

from lib.feed_support import require_writes
from lib.cluster import Cluster
from lib.harness import IS_CONTROL, log_message, require_precondition, run_main

INSIDE_POSITION = json.dumps({"latitude": 52.52, "longitude": 13.40})


def run_geofence(cluster, duration_s=4):
    """Return the exit status, or None if it still ran after duration_s, and the output."""
    command = ["/usr/bin/python3", "-B", "examples/python/geofence.py", "%s:%d" % cluster.get_address("n0")]
    process = subprocess.Popen(
        [*command, cluster.directory / "geofence.db"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    )
    time.sleep(duration_s)
    exit_status = process.poll()
    process.kill()
    return exit_status, process.communicate()[0]


def run_scenario():
    with Cluster() as cluster:
        cluster.form_cluster(3)
        exit_status, output = run_geofence(cluster)
        require_precondition(exit_status is None, f"geofence.py does not start: {output[-300:]}")
        garbled_value = b'{"latitude": 52.' + (b"?" if IS_CONTROL else b"\xff")
        for vehicle_id, value in enumerate([garbled_value, INSIDE_POSITION]):
            require_writes(
                cluster, "n0", [("KV.PUT", f"vehicle:{{{vehicle_id}}}:position", value, "WRITER", "v", "SEQ", 1)]
            )
        results = [run_geofence(cluster) for _ in range(3)]
        for exit_status, output in results:
            log_message(f"exit status {exit_status}: {output.strip().splitlines()[-1:]}")
        if not any("vehicle:{1}:position entered" in output for _, output in results):
            return [f"3 starts ended with {[exit_status for exit_status, _ in results]}, and none reported vehicle 1"]
        return []


run_main(run_scenario)
