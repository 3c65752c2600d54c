#!/usr/bin/env python3
"""After all nodes return to disk snapshots, `weir backup --since` exits with 0 and omits the new acknowledged writes.

The stopped cluster is copied, restarts, and takes a full backup. It then returns to the copies, becomes HEALTHY, and
acknowledges new keys and deletes. An increment must hold them, or fail so that the operator takes a full backup.
The chain is restored into an empty cluster. --control restarts the nodes without the rollback.
tombstone.grace_ms=5000 only shortens the watermark's lag; --default-grace leaves it out.
"""
import shutil
import subprocess
import sys
import time

from lib.backup_support import compare_values, read_values, write_until_acknowledged
from lib.cluster import Cluster, delete_evidence
from lib.harness import IS_CONTROL, build_keys, log_message, require_precondition, run_main, wait_until

SETTINGS = [] if "--default-grace" in sys.argv else ["tombstone.grace_ms=5000"]
SNAPSHOT_AGE_S = 60


def start_cluster(cluster, nodes):
    cluster.start_nodes(nodes)
    require_precondition(wait_until(cluster.is_healthy, 90), f"not HEALTHY: {cluster.get_failed_checks()}")


def run_scenario():
    with Cluster(SETTINGS) as source, Cluster(port_offset=20) as target:
        nodes = source.form_cluster(3, 8, 90)
        old_keys, new_keys = build_keys("old", 200), build_keys("new", 500)
        write_until_acknowledged(source, "n0", [("KV.PUT", key, "old", "WRITER", "w", "SEQ", 1) for key in old_keys])
        source.stop_nodes(nodes)
        for node in nodes:
            subprocess.run(
                ["cp", "-a", source.get_data_directory(node), source.directory / f"{node}.snapshot"], check=True
            )
        start_cluster(source, nodes)
        start_ms = time.time() * 1000
        require_precondition(
            wait_until(lambda: min(source.get_watermarks_ms().values()) > start_ms + SNAPSHOT_AGE_S * 1000, 420),
            "the watermark did not advance",
        )
        source.require_cli("n0", "backup", "--dir", source.directory / "full")
        source.stop_nodes(nodes)
        if not IS_CONTROL:
            for node in nodes:
                shutil.rmtree(source.get_data_directory(node))
                (source.directory / f"{node}.snapshot").rename(source.get_data_directory(node))
                delete_evidence(source.get_data_directory(node))
        start_cluster(source, nodes)
        write_until_acknowledged(source, "n0", [("KV.PUT", key, "new", "WRITER", "w", "SEQ", 1) for key in new_keys])
        write_until_acknowledged(source, "n0", [("KV.DEL", key, "WRITER", "w", "SEQ", 2) for key in old_keys])
        time.sleep(1)
        directory = source.directory / "increment"
        exit_status, output = source.run_cli("n0", "backup", "--dir", directory, "--since", source.directory / "full")
        log_message(f"the increment exited with {exit_status}: {output}")
        if exit_status != 0:
            directory = source.directory / "second-full"
            source.require_cli("n0", "backup", "--dir", directory)
        expected = read_values(source, "n0", old_keys + new_keys)
        source.stop_nodes(nodes)
        target.form_cluster(3, 8, 90)
        target.require_cli("n0", "restore", "--dir", directory)
        actual = read_values(target, "n0", old_keys + new_keys)
        return compare_values("written keys", actual, {key: expected[key] for key in new_keys}) + compare_values(
            "deleted keys", actual, {key: expected[key] for key in old_keys}
        )


run_main(run_scenario)
