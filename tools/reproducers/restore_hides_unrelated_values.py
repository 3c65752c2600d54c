#!/usr/bin/env python3
"""A restore must not hide live values that are not in its backup (T1, T3).

The backup has one key without a TTL. Clients then write 300 other keys with a TTL of 30 minutes while the hosts' wall
clocks are an hour slow. The clocks are corrected, and the values stay readable, as T3 promises. They must still be
readable after the restore. --control leaves out the restore.
--fast writes under correct clocks, which then step forward.
"""
import sys
import time

from lib.backup_support import compare_values, read_values, write_until_acknowledged
from lib.cluster import Cluster
from lib.harness import IS_CONTROL, build_keys, build_put, build_value, log_message, require_precondition, run_main
from lib.storage_clocks import install_clock_offsets, set_clock_offset

NODES = ["n0", "n1", "n2"]
WRITE_OFFSET_S, READ_OFFSET_S = (0, 3600) if "--fast" in sys.argv else (-3600, 0)


def run_scenario():
    with Cluster() as cluster:
        install_clock_offsets(cluster, NODES)
        cluster.form_cluster(3)
        write_until_acknowledged(cluster, "n0", [build_put("unrelated")])
        cluster.require_cli("n0", "backup", "--dir", cluster.directory / "backup")
        set_clock_offset(cluster, NODES, WRITE_OFFSET_S)
        time.sleep(5)
        keys = build_keys("vehicle", 300)
        expected = {key: [build_value(key, value_bytes=20)] for key in keys}
        write_until_acknowledged(cluster, "n0", [build_put(key, ttl_s=1800, value_bytes=20) for key in keys])
        set_clock_offset(cluster, NODES, READ_OFFSET_S)
        time.sleep(10)
        require_precondition(
            not compare_values("before the restore", read_values(cluster, "n0", keys), expected),
            "the clock step alone hid the values",
        )
        if not IS_CONTROL:
            log_message(cluster.require_cli("n0", "restore", "--dir", cluster.directory / "backup").splitlines()[-1])
        time.sleep(15)
        log_message(f"failed checks: {cluster.get_failed_checks()}")
        return [
            failure
            for node in NODES
            for failure in compare_values(f"reads of {node}", read_values(cluster, node, keys), expected)
        ]


run_main(run_scenario)
