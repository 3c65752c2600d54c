#!/usr/bin/env python3
"""A full backup copies deletes that are not durable. A crash undoes them, and every later chain lacks the acknowledged values.

The disks stall, so deletes stay in memory and get UNAVAILABLE. A full backup runs, and all nodes are then killed, as in a power
cut. No disk is lost, and the restarted cluster serves the acknowledged values. An increment follows. An empty cluster that
restores the chain must have those values. `weir fault disk-stall` only widens the time between a write and its sync.
--control takes the full backup before the deletes.
"""
import signal

from lib.backup_support import compare_values, execute_batches, read_values, run_weir, write_until_acknowledged
from lib.cluster import Cluster
from lib.harness import (
    IS_CONTROL,
    build_keys,
    count_reply_codes,
    log_message,
    require_precondition,
    run_main,
    wait_until,
)


def run_scenario():
    with Cluster(["fault_injection.enabled=true"]) as source, Cluster(port_offset=20) as target:
        nodes = source.form_cluster(3, 8, 90)
        keys = build_keys("vehicle", 200)
        write_until_acknowledged(source, "n0", [("KV.PUT", key, "report", "WRITER", "w", "SEQ", 1) for key in keys])
        full, increment = source.directory / "full", source.directory / "increment"
        backup_arguments = ("backup", "--dir", full, "--host", "%s:%d" % source.get_address("n0"))
        if IS_CONTROL:
            run_weir(*backup_arguments)
        for node in nodes:
            source.call_api(node, "/v1/faults/disk-stall", "POST")
        # These writes occupy the stalled sync, so the deletes do not reach the log files.
        execute_batches(
            source, "n0", [("KV.PUT", key, "x", "WRITER", "w", "SEQ", 1) for key in build_keys("other", 20)]
        )
        replies = execute_batches(source, "n0", [("KV.DEL", key, "WRITER", "w", "SEQ", 2) for key in keys])
        log_message(f"the deletes got {count_reply_codes(replies)}")
        if not IS_CONTROL:
            log_message(f"the full backup: {run_weir(*backup_arguments, timeout_s=20)}")
        source.stop_nodes(nodes, signal.SIGKILL)
        source.start_nodes(nodes)
        require_precondition(wait_until(source.is_healthy, 90), f"not HEALTHY: {source.get_failed_checks()}")
        expected = read_values(source, "n0", keys)
        require_precondition(any(expected.values()), "all deletes survived the crash")
        if not list(full.glob("*/manifest.json")):
            source.require_cli("n0", "backup", "--dir", full, "--resume")
        log_message(source.require_cli("n0", "backup", "--dir", increment, "--since", full))
        source.stop_nodes(nodes)
        target.form_cluster(3, 8, 90)
        target.require_cli("n0", "restore", "--dir", increment)
        return compare_values("restored cluster", read_values(target, "n0", keys), expected)


run_main(run_scenario)
