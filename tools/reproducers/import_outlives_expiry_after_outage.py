#!/usr/bin/env python3
"""A restored value keeps its absolute expiry time, with either value of ttl.count_downtime (docs/backup.md).

Values with a TTL of 40 s are restored. All hosts of the target then reboot, until after that expiry time.
--control keeps the default ttl.count_downtime=true. --release uses 0.4.0.
"""
import sys
import time

from lib.backup_support import read_values, write_until_acknowledged
from lib.cluster import Cluster, delete_evidence
from lib.harness import IS_CONTROL, LAUNCHER, build_keys, require_precondition, run_main, wait_until
from lib.operator_tools import get_0_4_0_launcher

TTL_S = 40


def run_scenario():
    launcher = get_0_4_0_launcher() if "--release" in sys.argv else LAUNCHER
    settings = [] if IS_CONTROL else ["ttl.count_downtime=false"]
    with Cluster(launcher=launcher) as source, Cluster(settings, 20, launcher) as target:
        source_nodes = source.form_cluster(3, 8, 90)
        nodes = target.form_cluster(3, 8, 90)
        keys = build_keys("vehicle", 300)
        commands = [("KV.PUT", key, "report", "WRITER", "w", "SEQ", 1, "TTL", TTL_S) for key in keys]
        write_until_acknowledged(source, "n0", commands)
        expiry_s = time.monotonic() + TTL_S
        source.require_cli("n0", "backup", "--dir", source.directory / "backup")
        source.stop_nodes(source_nodes)
        target.require_cli("n0", "restore", "--dir", source.directory / "backup")
        require_precondition(all(read_values(target, "n0", keys).values()), "the restore omitted values")
        target.stop_nodes(nodes)
        for node in nodes:
            delete_evidence(target.get_data_directory(node))
        time.sleep(max(0, expiry_s + 3 - time.monotonic()))
        target.start_nodes(nodes)
        require_precondition(wait_until(target.is_healthy, 60), "not HEALTHY after the reboot")
        shown_count = sum(map(bool, read_values(target, "n0", keys).values()))
        overdue_s = time.monotonic() - expiry_s
        return (
            [f"{shown_count} of {len(keys)} values are shown {overdue_s:.0f} s after their expiry"]
            if shown_count
            else []
        )


run_main(run_scenario)
