#!/usr/bin/env python3
"""A restore drops a live value with a TTL if its source had restored it too, and the target has a late report.

Sequence 2 with a TTL of 90 s is restored into a second cluster when it is 55 s old. That cluster's backup is restored into a
third, which has already accepted the delayed sequence 1. Each key must then have sequence 2.

--control restores the first cluster's backup into the third.
"""
import time

from lib.cluster import Cluster
from lib.harness import IS_CONTROL, build_keys, build_put, log_message, read_keys, require_precondition, run_main
from lib.operator_tools import require_ok

SETTINGS = ["tombstone.grace_ms=5000"]
TTL_S = 90


def run_scenario():
    with Cluster(SETTINGS) as first, Cluster(SETTINGS, 12) as second, Cluster(SETTINGS, 24) as third:
        names = first.form_cluster(3)
        keys = build_keys("vehicle", 100)
        write_time_s = time.monotonic()
        require_ok(first.ports["n0"], [build_put(key, 2, ttl_s=TTL_S) for key in keys])
        first.require_cli("n0", "backup", "--dir", first.directory / "backup")
        first.stop_nodes(names)
        second.form_cluster(3)
        third.form_cluster(3)
        time.sleep(max(0, write_time_s + 55 - time.monotonic()))
        second.require_cli("n0", "restore", "--dir", first.directory / "backup")
        second.require_cli("n0", "backup", "--dir", second.directory / "backup")
        require_ok(third.ports["n0"], [build_put(key, 1, ttl_s=TTL_S) for key in keys])
        third.require_cli("n0", "restore", "--dir", (first if IS_CONTROL else second).directory / "backup")
        counts = read_keys(third.ports["n0"], keys, sequence=2)
        log_message(f"reads of sequence 2: {counts}")
        require_precondition(
            read_keys(second.ports["n0"], keys, sequence=2) == {"present": len(keys)}, "the values have expired"
        )
        require_precondition(set(counts) <= {"present", "absent", "mismatch"}, f"reads failed: {counts}")
        return (
            [] if counts == {"present": len(keys)} else [f"live sequence 2 of the backup after its restore: {counts}"]
        )


run_main(run_scenario)
