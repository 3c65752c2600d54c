#!/usr/bin/env python3
"""The space of expired values must be freed without a restart, also after syncs failed for a while (S8).

100 MiB of values have a TTL of 30 s. n0's syncs fail with EIO from before their expiry until the other nodes have freed
them. 60 s after the fault ends, n0 must have freed them too. --control has no fault.
"""
import errno
import time

from harness import storage_faults
from harness.cluster import Cluster
from harness.scenario import IS_CONTROL, build_keys, log_message, require_precondition, run_main, wait_until, write_keys
from harness.storage_support import MIB


def get_value_mib(cluster, name):
    paths = (cluster.directory / name / "store/segments").iterdir()
    return sum(path.stat().st_size for path in paths if path.suffix != ".spare") // MIB


def run_scenario():
    with Cluster(["storage.segment_kib=4096", "storage.checkpoint_interval_ms=5000"]) as cluster:
        disk = storage_faults.FaultyDisk(cluster, "n0")
        names = cluster.form_cluster(3)
        log_message(write_keys(cluster.ports["n0"], build_keys("report", 6500), ttl_s=30, value_bytes=16000))
        time.sleep(15)
        log_message(f"segment MiB: {[get_value_mib(cluster, name) for name in names]}")
        if not IS_CONTROL:
            disk.set_fault(storage_faults.SYNC, errno.EIO)
        require_precondition(wait_until(lambda: get_value_mib(cluster, "n1") < 20, 180), "n1 freed nothing")
        time.sleep(5)
        disk.clear_fault()
        log_message("the fault has ended")
        is_freed = wait_until(lambda: get_value_mib(cluster, "n0") < 20, 60)
        log_message(
            f"segment MiB: {[get_value_mib(cluster, name) for name in names]}; checks: {cluster.get_failed_checks()}"
        )
        log_message(sorted(path.name for path in (cluster.directory / "n0/store/segments").iterdir())[:6])
        return [] if is_freed else [f"n0 keeps {get_value_mib(cluster, 'n0')} MiB of expired values"]


run_main(run_scenario)
