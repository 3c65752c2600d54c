#!/usr/bin/env python3
"""A disk whose reads fail intermittently for some seconds drops intact values, also their last copies.

n0 and n1 acknowledge writes while n2 is down. The disk of n1 is then destroyed. While n1 and n2 catch up, a random
share of the segment reads of n0 gets EIO for 15 s, and a client reads the keys with STALE. No byte on n0 is damaged,
so every value must be readable afterwards.

--control: all reads of n0 fail during that time.
--error-rate P: the probability that a read fails. The default is 0.7.
--keep-disks: no disk is destroyed. Reads fail on n0 and n1 while a client reads the keys, and n2 returns afterwards.
"""
import errno
import shutil
import sys
import time

from harness.cluster import Cluster
from harness.scenario import (
    IS_CONTROL,
    build_keys,
    execute_commands,
    log_message,
    read_keys,
    require_precondition,
    run_main,
    wait_until,
    write_keys,
)
from harness.storage_faults import READ, FaultyDisk
from harness.storage_support import get_option, list_exited_nodes

KEYS = build_keys("key", 3000)
FAULT_DURATION_S = 15
KEEPS_DISKS = "--keep-disks" in sys.argv


def run_scenario():
    # Like any node with 200 MB of data, these have at least 3 segments.
    with Cluster(["storage.segment_kib=4096"]) as cluster:
        disks = [FaultyDisk(cluster, name) for name in (["n0", "n1"] if KEEPS_DISKS else ["n0"])]
        cluster.form_cluster(3, 16)
        port = cluster.ports["n0"]
        cluster.stop_node("n2")
        require_precondition(wait_until(lambda: write_keys(port, KEYS) == {"OK": len(KEYS)}, 30), "a write failed")
        # These writes evict the values from the value cache.
        write_keys(port, build_keys("filler", 1500), value_bytes=16_000)
        if not KEEPS_DISKS:
            cluster.stop_node("n1")
            shutil.rmtree(cluster.directory / "n1")

        # Segments use O_DIRECT. The small index is in the page cache, so its reads would not reach the device.
        for disk in disks:
            disk.set_fault(READ, errno.EIO, 1.0 if IS_CONTROL else get_option("--error-rate", 0.7), "segments")
        if not KEEPS_DISKS:
            cluster.start_nodes(["n1", "n2"])
        deadline = time.monotonic() + FAULT_DURATION_S
        while time.monotonic() < deadline and not list_exited_nodes(cluster).keys() - {"n2"}:
            wait_until(lambda: execute_commands(port, [("KV.GET", key, "STALE") for key in KEYS]), 0)
            time.sleep(1)
        for disk in disks:
            disk.clear_fault()
            require_precondition(disk.get_hit_count() > 0, "no read failed")

        log_message(f"starting the stopped nodes: {list_exited_nodes(cluster)}")
        cluster.start_nodes(list(list_exited_nodes(cluster)))
        wait_until(lambda: cluster.get_failed_checks() in ([], ["DATA_LOSS"]), 90)
        results = read_keys(port, KEYS)
        log_message(f"failed checks: {cluster.get_failed_checks()}, quorum reads: {results}")
        return [] if results == {"present": len(KEYS)} else [f"{len(KEYS)} OK writes read as {results}"]


run_main(run_scenario)
