#!/usr/bin/env python3
"""A restore must not return a replaced value that the cluster has had, and is safe to repeat (docs/backup.md).

Sequence 5 has no TTL and is backed up. All disks of the source are rolled back, and sequence 11 has a short TTL. Another
cluster restores both backups in order, and repeats the first restore after the grace period.
--control omits the rollback. --release uses 0.4.0.
"""
import shutil
import sys
import time

from lib.backup_support import compare_values, read_values, write_until_acknowledged
from lib.cluster import Cluster, delete_evidence
from lib.feed_support import require_health
from lib.harness import IS_CONTROL, LAUNCHER, build_keys, require_precondition, run_main
from lib.operator_tools import get_0_4_0_launcher

SETTINGS = ["tombstone.grace_ms=10000"]
KEYS = build_keys("vehicle", 100)
COLLECTION_DELAY_S = 30


def run_scenario():
    launcher = get_0_4_0_launcher() if "--release" in sys.argv else LAUNCHER
    with Cluster(SETTINGS, launcher=launcher) as source, Cluster(SETTINGS, 20, launcher) as target:
        nodes = source.form_cluster(3, 8, 90)
        earlier, later = source.directory / "earlier", source.directory / "later"
        source.stop_nodes(nodes)
        for node in nodes:
            shutil.copytree(source.get_data_directory(node), source.directory / f"{node}-snapshot")
        snapshot_s = time.monotonic()
        source.start_nodes(nodes)
        require_health(source)
        write_until_acknowledged(source, "n0", [("KV.PUT", key, "old", "WRITER", "w", "SEQ", 5) for key in KEYS])
        source.require_cli("n0", "backup", "--dir", earlier)
        rollback_s = time.monotonic() - snapshot_s
        source.stop_nodes(nodes)
        for node in [] if IS_CONTROL else nodes:
            shutil.rmtree(source.get_data_directory(node))
            (source.directory / f"{node}-snapshot").rename(source.get_data_directory(node))
            delete_evidence(source.get_data_directory(node))
        source.start_nodes(nodes)
        require_health(source)
        deadline = time.monotonic() + rollback_s + 3  # The stamp clock must pass the first backup again.
        target.form_cluster(3, 8, 90)
        target.require_cli("n0", "restore", "--dir", earlier)
        time.sleep(max(0, deadline - time.monotonic()))
        write_until_acknowledged(
            source, "n0", [("KV.PUT", key, "new", "WRITER", "w", "SEQ", 11, "TTL", 1) for key in KEYS]
        )
        source.require_cli("n0", "backup", "--dir", later)
        target.require_cli("n0", "restore", "--dir", later)
        time.sleep(COLLECTION_DELAY_S)
        expected = dict.fromkeys(KEYS, [])
        require_precondition(read_values(target, "n0", KEYS) == expected, "sequence 11 has not replaced sequence 5")
        target.require_cli("n0", "restore", "--dir", earlier)
        return compare_values("after the repeated restore", read_values(target, "n0", KEYS), expected)


run_main(run_scenario)
