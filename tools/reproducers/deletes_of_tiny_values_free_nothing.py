#!/usr/bin/env python3
"""Deleting half of the keys on full disks must make room for new writes, also if the values have 16 bytes.

Three nodes have the default settings, each on a tmpfs of 64 MiB. --control uses values of 4,000 bytes.
"""
import sys
import time

from lib import volumes
from lib.cluster import Cluster
from lib.harness import build_keys, log_message, run_main, write_keys

RECLAIM_TIMEOUT_S = 60


def run_scenario():
    volumes.enter_mount_namespace()
    volumes.VOLUME_MIB = 64
    volumes.VALUE_BYTES = 4000 if "--control" in sys.argv else 16
    with Cluster() as cluster, volumes.mount_volumes(cluster):
        # A volume of this size is below the threshold of DISK_FULL from the start.
        cluster.is_healthy = lambda: set(cluster.get_failed_checks()) <= {"DISK_FULL"}
        cluster.form_cluster(len(volumes.NODE_NAMES))
        port = cluster.ports["n0"]
        deleted_keys = volumes.fill_volumes(port, "history", 400)[::2]
        log_message(f"deletes: {volumes.delete_keys(port, deleted_keys)}")
        time.sleep(RECLAIM_TIMEOUT_S)
        new_keys = build_keys("after", len(deleted_keys) // 2)
        counts = write_keys(port, new_keys, value_bytes=volumes.VALUE_BYTES)
        if counts.keys() <= {"OK", "HINTED"}:
            return []
        return [f"expected room for {len(new_keys)} keys after {len(deleted_keys)} deletes; replies={counts}"]


if __name__ == "__main__":
    run_main(run_scenario)
