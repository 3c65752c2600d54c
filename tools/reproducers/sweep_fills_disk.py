#!/usr/bin/env python3
"""A sweep of damaged segments must not take the disk space of client writes (S9, and the brief's rule on background work).

Three volumes are about 77% full. Each closed segment of the stopped n0 loses its last 8 KiB, 0.2% of the data.
n0 must not refuse client values afterwards. --control has no fault. Needs 3 * VOLUME_MIB of memory for tmpfs.
"""
import collections
import contextlib
import os
import shutil
import subprocess
import time

from lib.cluster import Cluster
from lib.harness import IS_CONTROL, build_keys, log_message, require_precondition, run_main, write_keys
from lib.volumes import VALUE_BYTES, enter_mount_namespace

VOLUME_MIB = 800
NAMES = ["n0", "n1", "n2"]


def get_free_mib(cluster):
    return [shutil.disk_usage(cluster.directory / name).free >> 20 for name in NAMES]


def run_scenario():
    with Cluster() as cluster, contextlib.ExitStack() as cleanup:
        for index, name in enumerate(NAMES):
            path = cluster.directory / name
            path.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={VOLUME_MIB}m", "tmpfs", path], check=True)
            cleanup.callback(subprocess.run, ["umount", "--lazy", path])
            cluster.assign_port(name, index)
        cluster.start_nodes(NAMES)
        exit_status, output = cluster.run_cli("n0", "cluster", "init", "--expect-nodes", 3, "--partitions", 32)
        require_precondition(exit_status == 0, output)
        port, keys = cluster.ports["n0"], build_keys("report", int((VOLUME_MIB << 20) * 0.70 / VALUE_BYTES))
        write_keys(port, keys, value_bytes=VALUE_BYTES)
        time.sleep(32)
        log_message(f"free MiB: {get_free_mib(cluster)}")
        cluster.stop_node("n0")
        if not IS_CONTROL:
            for path in sorted((cluster.directory / "n0/store/segments").glob("*.log"))[:-1]:
                os.truncate(path, len(path.read_bytes().rstrip(b"\0")) - 8192)
        cluster.start_nodes(["n0"])
        totals, refusal_count = collections.Counter(), 0
        for sequence in range(1, 101):
            counts = write_keys(port, build_keys("vehicle", 100), sequence=sequence)
            totals.update(counts)
            states = [node["state"] for node in cluster.get_status()["nodes"]]
            refusal_count += "failing" in states and get_free_mib(cluster)[0] < VOLUME_MIB // 8
            if sequence % 5 == 0:
                log_message(f"writes: {counts}; {states}; free MiB: {get_free_mib(cluster)}")
            time.sleep(1)
        log_message(cluster.get_status()["health"])
        return (
            [f"a node refused client values in {refusal_count} of 100 s; writes: {dict(totals)}"]
            if refusal_count
            else []
        )


enter_mount_namespace()
run_main(run_scenario)
