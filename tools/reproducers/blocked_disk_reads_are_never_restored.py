#!/usr/bin/env python3
"""A node whose disk reads all block is never overdue, so its copies are never restored on other nodes (M10).

`weir status` reports DISK_ERROR for it, but it answers the metadata leader's poll as working. The control stalls its
syncs instead. node.absence_timeout_ms is 15 s instead of 10 minutes.
"""
from harness.membership_support import NamedHostCluster
from harness.scenario import (
    IS_CONTROL,
    build_keys,
    log_message,
    read_keys,
    require_precondition,
    run_main,
    wait_until,
    write_keys,
)
from harness.storage_faults import BLOCK, READ, SYNC, FaultyDisk

RESTORATION_TIMEOUT_S = 90


def run_scenario():
    with NamedHostCluster(["node.absence_timeout_ms=15000"]) as cluster:
        disk = FaultyDisk(cluster, "n3")
        cluster.form_cluster(4, timeout_s=90)
        port = cluster.ports["n0"]
        keys = build_keys("vehicle", 30_000)  # 30 MB, so the first keys leave the value cache of 8 MiB.
        require_precondition(set(write_keys(port, keys)) <= {"OK", "HINTED"}, "not every write was acknowledged")
        cluster.require_cli("n0", "status", "--wait", "--timeout", 90)
        disk.set_fault(SYNC if IS_CONTROL else READ, BLOCK)

        def get_node_row():
            return next(row for row in cluster.get_status()["nodes"] if row["name"] == "n3")

        def is_restored():
            read_keys(port, keys[:100])
            write_keys(port, build_keys("report", 10))
            return get_node_row()["partition_count"] == 0

        has_restored = wait_until(is_restored, RESTORATION_TIMEOUT_S, 1)
        require_precondition(disk.get_hit_count(), "no disk call of n3 was blocked")
        row, status = get_node_row(), cluster.get_status()
        summary = (
            f"n3 is {row['state']} with {row['partition_count']} partitions; absences {status['absences']};"
            f" checks {cluster.get_failed_checks()}"
        )
        log_message(summary)
        return [] if has_restored else [f"{RESTORATION_TIMEOUT_S} s after its disk failed, {summary}"]


run_main(run_scenario)
