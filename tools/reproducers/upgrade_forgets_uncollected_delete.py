#!/usr/bin/env python3
"""A value that 0.1.0 deleted just before the upgrade, and had not collected, must stay deleted after a restore.

0.1.0 runs with the default tombstone.grace_ms, so it collects nothing. The upgrade lowers it only to shorten the wait.
--control deletes after the upgrade.
"""
import time

from lib.harness import IS_CONTROL, build_keys, build_put, require_precondition, run_main
from lib.operator_tools import ReleaseCluster, get_old_launcher, read_values, require_ok


def run_scenario():
    with ReleaseCluster([], launcher=get_old_launcher()) as cluster:
        names = cluster.form_cluster(3, 8)
        port = cluster.ports["n0"]
        keys = build_keys("vehicle", 200)
        deletes = [("KV.DEL", key, "WRITER", "gateway", "SEQ", 2) for key in keys]
        require_ok(port, [build_put(key) for key in keys])
        cluster.require_cli("n0", "backup", "--dir", cluster.directory / "backup")
        if not IS_CONTROL:
            require_ok(port, deletes)
        cluster.settings = [*cluster.settings, "tombstone.grace_ms=5000"]
        cluster.upgrade_nodes(names)
        if IS_CONTROL:
            require_ok(port, deletes)
        time.sleep(40)
        require_precondition(read_values(port, keys) == [[]] * len(keys), "a deleted key is present before the restore")
        cluster.require_cli("n0", "restore", "--dir", cluster.directory / "backup")
        present_count = sum(values != [] for values in read_values(port, keys))
        return [f"{present_count} of {len(keys)} deleted values returned"] if present_count else []


run_main(run_scenario)
