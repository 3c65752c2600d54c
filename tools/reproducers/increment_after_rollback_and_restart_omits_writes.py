#!/usr/bin/env python3
"""After a rollback of all disks and one more restart, `weir backup --since` exits with 0 and omits acknowledged writes.

The steps are those of increment_after_rollback_omits_writes.py. After the new writes, the cluster is also stopped for
SNAPSHOT_AGE_S + 15 s, so the stamp clock passes the cursor's resolved stamp during that downtime. The increment must
hold the writes, or fail. --control leaves that restart out. --kill keeps the nodes running for that time, and then
sends SIGKILL to two of them and restarts them. tombstone.grace_ms=5000 only shortens the watermark's lag.
"""
import shutil
import signal
import subprocess
import sys
import time

from lib.backup_support import compare_values, read_values, write_until_acknowledged
from lib.cluster import Cluster, delete_evidence
from lib.harness import IS_CONTROL, build_keys, log_message, require_precondition, run_main, wait_until

SETTINGS = [] if "--default-grace" in sys.argv else ["tombstone.grace_ms=5000"]
SNAPSHOT_AGE_S = 45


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
        for node in nodes:
            shutil.rmtree(source.get_data_directory(node))
            (source.directory / f"{node}.snapshot").rename(source.get_data_directory(node))
            delete_evidence(source.get_data_directory(node))
        start_cluster(source, nodes)
        write_until_acknowledged(source, "n0", [("KV.PUT", key, "new", "WRITER", "w", "SEQ", 1) for key in new_keys])
        write_until_acknowledged(source, "n0", [("KV.DEL", key, "WRITER", "w", "SEQ", 2) for key in old_keys])
        if IS_CONTROL:
            time.sleep(SNAPSHOT_AGE_S + 15)
        elif "--kill" in sys.argv:
            time.sleep(SNAPSHOT_AGE_S + 15)
            source.stop_nodes(nodes[:2], signal.SIGKILL)
            start_cluster(source, nodes[:2])
        else:
            source.stop_nodes(nodes)
            time.sleep(SNAPSHOT_AGE_S + 15)
            start_cluster(source, nodes)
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
