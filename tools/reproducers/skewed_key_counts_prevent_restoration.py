#!/usr/bin/env python3
"""The copies of a dead node must be restored if the target has room for them (M10).

Of four nodes, n3 has a volume of 1 GiB, of which it uses about half. 6,000 values of 100 KB are spread over all
partitions, and one hash tag has 30,000 values of 10 bytes, on n0, n1 and n2. n2 dies, and n3 needs 150 MB more.
--control omits the small values. node.absence_timeout_ms is 15 s. Needs a mount namespace.
"""
import os
import shutil
import signal
import subprocess
import time

from harness.cluster import Cluster
from harness.reports_support import write_until_ok
from harness.scenario import IS_CONTROL, build_keys, log_message, require_precondition, run_main, wait_until
from harness.volumes import enter_mount_namespace

VOLUME_MIB = 1024
LARGE_VALUE_COUNT = 6000
RESTORATION_TIMEOUT_S = 75


def run_scenario():
    with Cluster(["node.absence_timeout_ms=15000"]) as cluster:
        volume = cluster.get_data_directory("n3")
        volume.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={VOLUME_MIB}m", "tmpfs", volume], check=True)
        try:
            nodes = [f"n{index}" for index in range(4)]
            for index, node in enumerate(nodes):
                cluster.assign_port(node, index)
            cluster.start_nodes(nodes)
            cluster.require_cli("n0", "cluster", "init", "--expect-nodes", 4, "--partitions", 32)
            require_precondition(
                wait_until(lambda: set(cluster.get_failed_checks()) <= {"DISK_FULL"}, 90), "the cluster did not form"
            )
            replicas_by_key = cluster.locate_replicas("n0", build_keys("tag", 100))
            tag = next(key for key, replicas in replicas_by_key.items() if "n3" not in replicas)

            def write_values(keys, value, batch_size):
                commands = [("KV.PUT", key, value, "WRITER", "w", "SEQ", 1) for key in keys]
                write_until_ok(cluster, "n0", commands, batch_size)

            def get_used_percent():
                return 100 * shutil.disk_usage(volume).used // (VOLUME_MIB << 20)

            def count_partitions():
                return next(row["partition_count"] for row in cluster.get_status()["nodes"] if row["name"] == "n2")

            write_values(build_keys("image", LARGE_VALUE_COUNT), os.urandom(100_000), 10)
            if not IS_CONTROL:
                write_values(build_keys(f"{{{tag}}}", 30_000), b"0123456789", 500)
            time.sleep(5)
            log_message(f"before the failure, n3 is {get_used_percent()}% full")
            require_precondition(get_used_percent() < 60, "n3 is too full for a third more")
            cluster.stop_node("n2", signal.SIGKILL)
            is_restored = wait_until(lambda: count_partitions() == 0, RESTORATION_TIMEOUT_S, 1)
            summary = (
                f"n2 has {count_partitions()} partitions, and n3 is {get_used_percent()}% full;"
                f" absences: {cluster.get_status()['absences']}"
            )
            log_message(summary)
            return [] if is_restored else [f"{RESTORATION_TIMEOUT_S} s after its death, {summary}"]
        finally:
            subprocess.run(["umount", "--lazy", volume])


enter_mount_namespace()
run_main(run_scenario)
