#!/usr/bin/env python3
"""`replication wait` must not succeed for a standby whose disks have all returned to recent snapshots (Y2).

The snapshots precede 500 copied keys by 40 s, which is less than the grace period. `wait` must fail, or the standby must
have the keys. --stopped-link keeps the link stopped until the standby has run for 60 s. --control keeps the disks.
"""
import shutil
import sys
import time

from lib.backup_support import Link, compare_values, read_values, write_until_acknowledged
from lib.cluster import Cluster, delete_evidence
from lib.harness import IS_CONTROL, build_keys, log_message, require_precondition, run_main, wait_until

FIRST_WATERMARK_DELAY_S = 30
SNAPSHOT_AGE_S = 40


def run_scenario():
    with Cluster() as primary, Cluster(port_offset=20) as standby, Link(primary, standby) as link:
        primary.form_cluster(3, 8, 90)
        nodes = standby.form_cluster(3, 8, 90)
        link.start_process()
        link.require_wait()
        time.sleep(FIRST_WATERMARK_DELAY_S)
        standby.stop_nodes(nodes)
        for node in nodes:
            shutil.copytree(standby.get_data_directory(node), standby.directory / f"{node}-snapshot")
        standby.start_nodes(nodes)
        time.sleep(SNAPSHOT_AGE_S)
        keys = build_keys("vehicle", 500)
        write_until_acknowledged(primary, "n0", [("KV.PUT", key, "report", "WRITER", "w", "SEQ", 1) for key in keys])
        link.require_wait()
        is_link_stopped = "--stopped-link" in sys.argv
        if is_link_stopped:
            link.kill_process()
        standby.stop_nodes(nodes)
        for node in [] if IS_CONTROL else nodes:
            shutil.rmtree(standby.get_data_directory(node))
            (standby.directory / f"{node}-snapshot").rename(standby.get_data_directory(node))
            delete_evidence(standby.get_data_directory(node))
        standby.start_nodes(nodes)
        require_precondition(wait_until(standby.is_healthy, 90), f"not HEALTHY: {standby.get_failed_checks()}")
        if is_link_stopped:
            time.sleep(60)
            link.start_process()
        exit_status, output = link.run_wait(40)
        log_message(f"wait exited with {exit_status}: {output}")
        if exit_status != 0 and not IS_CONTROL:
            return []
        return compare_values("standby", read_values(standby, "n0", keys), {key: [b"report"] for key in keys})


run_main(run_scenario)
