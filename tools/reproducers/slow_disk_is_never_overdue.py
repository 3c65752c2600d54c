#!/usr/bin/env python3
"""A node whose slow disk cannot keep up must be restored elsewhere, so that the watermark advances, and must get a
share again once its disk is fast.

This is slow_disk_stops_collection_on_all_nodes.py at a low rate: a sync takes 2 s, and the values are large.
tombstone.grace_ms and node.absence_timeout_ms are 10 s.
"""
import itertools
import os
import time


from harness.liveness_cluster import LoadedCluster
from harness.liveness_support import set_sync_delay
from harness.scenario import build_keys, log_message, run_main, wait_until

SETTINGS = [
    "tombstone.grace_ms=10000",
    "node.absence_timeout_ms=10000",
    "scheduler.floor_bytes_per_second=65536",
]


def run_scenario():
    with LoadedCluster(SETTINGS, is_small=True) as cluster:
        cluster.form_cluster(4)
        set_sync_delay(cluster, "n2", 2000)
        value, batch_indexes = os.urandom(20_000), itertools.count()

        def write_and_count_partitions():
            keys = build_keys(f"batch{next(batch_indexes)}-", 50)
            cluster.execute_pipeline("n0", [("KV.PUT", key, value, "WRITER", "w", "SEQ", 1) for key in keys])
            return next(row["partition_count"] for row in cluster.get_status()["nodes"] if row["name"] == "n2")

        if not wait_until(lambda: write_and_count_partitions() == 0, 120, 0.5):
            return [f"n2 keeps its partitions after 120 s; absences: {cluster.get_status()['absences']}"]
        log_message("n2 has no partitions")
        time.sleep(40)
        lag_s = cluster.get_metric("n0", "weir_watermark_lag_seconds")
        log_message(f"{lag_s=}; absences: {cluster.get_status()['absences']}; checks: {cluster.get_failed_checks()}")
        if lag_s > 40 or write_and_count_partitions() > 0:
            return [f"40 s after the restoration, n2 is readmitted or the watermark has not passed it: {lag_s=}"]
        set_sync_delay(cluster, "n2", 0)
        return [] if wait_until(lambda: write_and_count_partitions() > 0, 60, 1) else ["n2 is not readmitted"]


run_main(run_scenario)
