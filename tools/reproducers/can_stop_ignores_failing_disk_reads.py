#!/usr/bin/env python3
"""`weir host can-stop` exits with 0 although the disk of a remaining replica cannot be read, so the stop fails reads.

Three hosts run `weir host run`. Every disk read of n2 fails with EIO, and `weir status` shows DISK_ERROR. If can-stop
permits the stop of n1, the script stops it, and every quorum read must still succeed.

--blocked blocks the reads of n2 instead. --control leaves the fault out. Needs gcc.
"""
import errno
import sys

from harness.scenario import IS_CONTROL, build_keys, log_message, read_keys, require_precondition, run_main, write_keys
from harness.storage_faults import BLOCK, READ, FaultyDisk
from harness.upgrade_support import HostCluster, stop_host_if_permitted, wait_for_check


def run_scenario():
    with HostCluster() as cluster:
        disk = FaultyDisk(cluster, "n2")
        cluster.form_cluster(3)
        port = cluster.ports["n0"]
        keys = build_keys("vehicle", 20_000)  # 20 MB, so the first keys leave the value cache.
        require_precondition(write_keys(port, keys) == {"OK": len(keys)}, "not every write got OK")
        cluster.require_cli("n0", "status", "--wait")
        if not IS_CONTROL:
            disk.set_fault(READ, BLOCK if "--blocked" in sys.argv else errno.EIO, path_part="segments")
            log_message(f"reads with all hosts: {read_keys(port, keys[:200])}")
            wait_for_check(cluster, "DISK_ERROR", 60)
        if not stop_host_if_permitted(cluster, "n1"):
            require_precondition(not IS_CONTROL, "can-stop refused without a fault")
            return []
        counts = read_keys(port, keys[200:1200])
        log_message(f"reads after the stop: {counts}")
        return [] if counts == {"present": 1000} else [f"can-stop exited with 0, and reads then returned {counts}"]


run_main(run_scenario)
