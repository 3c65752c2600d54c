#!/usr/bin/env python3
"""Deleting half of the keys on full disks must make room for new writes, also if the values have 16 bytes.

Three nodes have the default settings, each on a tmpfs of 64 MiB. --control uses values of 4,000 bytes.
The new keys are half as many as the values that a node has lost in all: repair also brings it refused writes that
another node has stored.
"""
import sys
import time

from harness import volumes
from harness.cluster import Cluster
from harness.scenario import build_keys, log_message, read_keys, require_precondition, run_main, write_keys

RECLAIM_TIMEOUT_S = 60


def count_local_values(cluster, keys):
    return [read_keys(cluster.ports[name], keys, "KV.LOCAL").get("present", 0) for name in volumes.NODE_NAMES]


def run_scenario():
    volumes.enter_mount_namespace()
    volumes.VOLUME_MIB = 64
    volumes.VALUE_BYTES = 4000 if "--control" in sys.argv else 16
    with Cluster() as cluster, volumes.mount_volumes(cluster):
        # A volume of this size is below the threshold of DISK_FULL from the start.
        cluster.is_healthy = lambda: set(cluster.get_failed_checks()) <= {"DISK_FULL"}
        cluster.form_cluster(len(volumes.NODE_NAMES))
        port = cluster.ports["n0"]
        refused_keys = []
        deleted_keys = volumes.fill_volumes(port, "history", 400, refused_keys)[::2]
        initial_counts = count_local_values(cluster, refused_keys)
        log_message(f"deletes: {volumes.delete_keys(port, deleted_keys)}")
        time.sleep(RECLAIM_TIMEOUT_S)
        final_counts = count_local_values(cluster, refused_keys)
        log_message(f"values of refused writes, by node: {initial_counts} before the deletes, {final_counts} after")
        freed_count = len(deleted_keys) - max(final - initial for initial, final in zip(initial_counts, final_counts))
        require_precondition(freed_count > len(deleted_keys) // 2, "refused writes took most of the freed space")
        new_keys = build_keys("after", freed_count // 2)
        counts = write_keys(port, new_keys, value_bytes=volumes.VALUE_BYTES)
        if counts.keys() <= {"OK", "HINTED"}:
            return []
        return [f"expected room for {len(new_keys)} keys after {len(deleted_keys)} deletes; replies={counts}"]


if __name__ == "__main__":
    run_main(run_scenario)
