#!/usr/bin/env python3
"""The copies of a dead node must be restored although another node has a rare, transient read error (M10).

One of 6 nodes is dead. Once a minute, the disk reads of another node fail with EIO during one local read of a key.
node.absence_timeout_ms is 60 s instead of 10 minutes. --control omits the read errors.
"""
import errno
import random
import signal
import time

from harness.membership_support import NamedHostCluster
from harness.scenario import IS_CONTROL, build_keys, log_message, read_keys, require_precondition, run_main, write_keys
from harness.storage_faults import READ, FaultyDisk

ERROR_INTERVAL_S = 60
RESTORATION_TIMEOUT_S = 170


def run_scenario():
    with NamedHostCluster(["node.absence_timeout_ms=60000", "storage.value_cache_mib=1"]) as cluster:
        disk = FaultyDisk(cluster, "n4")
        cluster.form_cluster(6, timeout_s=90)
        port, keys = cluster.ports["n0"], build_keys("vehicle", 10_000)
        require_precondition(set(write_keys(port, keys)) <= {"OK", "HINTED"}, "not every write was acknowledged")
        cluster.require_cli("n0", "status", "--wait", "--timeout", 90)
        local_keys = [key for key, replicas in cluster.locate_replicas("n0", keys[:3000]).items() if "n4" in replicas]
        cluster.stop_node("n5", signal.SIGKILL)
        start_time, last_summary = time.monotonic(), None
        next_error_time = start_time + 20
        while time.monotonic() - start_time < RESTORATION_TIMEOUT_S:
            if not IS_CONTROL and time.monotonic() >= next_error_time:
                next_error_time += ERROR_INTERVAL_S
                hit_count = disk.get_hit_count()
                disk.set_fault(READ, errno.EIO)
                for key in random.sample(local_keys, 200):
                    if disk.get_hit_count() > hit_count:
                        break
                    cluster.execute_command("n4", "KV.LOCAL", key)
                disk.clear_fault()
                require_precondition(disk.get_hit_count() > hit_count, "no read of n4 failed")
                log_message(f"failed disk reads of n4 so far: {disk.get_hit_count()}")
            status = cluster.get_status()
            partition_count = next(row["partition_count"] for row in status["nodes"] if row["name"] == "n5")
            summary = [(it["node"], it["phase"], it.get("obstacle")) for it in status["absences"]]
            if summary != last_summary:
                log_message(last_summary := summary)
            if partition_count == 0:
                log_message(f"n5 is restored after {time.monotonic() - start_time:.0f} s")
                return []
            time.sleep(1)
        log_message(f"quorum reads: {read_keys(port, keys[:500])}")
        log_message(cluster.run_cli("n0", "status")[1])
        return [f"{RESTORATION_TIMEOUT_S} s after its death, n5 has {partition_count} partitions; absences: {summary}"]


run_main(run_scenario)
