#!/usr/bin/env python3
"""A cursor that has read every entry gets CURSOREXPIRED after the retention, although no key has changed since.

Promise: a cursor expires once two replicas lack entries that it has not read. changes.retention_ms is 10 s here
instead of an hour. --control pauses for less than that.
"""
import time

from lib.feed_support import Consumer, require_writes
from lib.cluster import Cluster
from lib.harness import IS_CONTROL, build_keys, build_put, require_precondition, run_main


def run_scenario():
    with Cluster(["changes.retention_ms=10000", "tombstone.grace_ms=5000"]) as cluster:
        cluster.form_cluster(3)
        consumer = Consumer(cluster, "n0", "START")
        require_writes(cluster, "n0", [build_put(key, value_bytes=50) for key in build_keys("vehicle", 100)])
        time.sleep(1)
        require_precondition(consumer.read_until_caught_up(), f"the consumer did not start: {consumer.error}")
        time.sleep(3 if IS_CONTROL else 45)
        return [] if consumer.read_until_caught_up() else [f"nothing was written, but the cursor got {consumer.error}"]


run_main(run_scenario)
