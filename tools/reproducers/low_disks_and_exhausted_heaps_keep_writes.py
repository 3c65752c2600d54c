#!/usr/bin/env python3
"""Quorum reads must show every acknowledged write after low disks and exhausted heaps.

Six nodes share one volume with 1.5 reserves free at first. Four of them have heaps of --heap MiB (default 26), and are restarted
whenever they exit. One node is also paused or killed every 5 s. After 40 s of writes, the small heaps return to their
default, and the disks stay low. Every acknowledged key must be readable within 98 s. For each one that is not, the log
gets the reply to its write, its replicas and the copy of every node.
"""
import collections
import contextlib
import os
import random
import shutil
import signal
import subprocess
import threading
import time

from harness.cluster import Cluster
from harness.history_files import mount_volumes
from harness.scenario import (
    build_keys,
    build_put,
    execute_commands,
    log_message,
    require_precondition,
    run_main,
    wait_until,
)
from harness.storage_support import get_option
from harness.volumes import enter_mount_namespace

SMALL_HEAP_NAMES = ["n2", "n3", "n4", "n5"]
HEAP_MIB = get_option("--heap", 26)
RESERVED_MIB = 160
LOAD_S = 40
CONVERGENCE_TIMEOUT_S = 98


class SharedVolumeCluster(Cluster):
    def get_data_directory(self, node):
        return self.directory / "volume" / node


def write_until(port, deadline, replies_by_key):
    while time.monotonic() < deadline:
        keys = build_keys(f"{port}-{time.monotonic_ns()}", 200)
        with contextlib.suppress(OSError):
            replies_by_key.update(zip(keys, execute_commands(port, [build_put(key, value_bytes=100) for key in keys])))
        time.sleep(0.1)


def restart_with_heap(cluster, java_options):
    cluster.stop_nodes(SMALL_HEAP_NAMES, signal.SIGKILL)
    for name in SMALL_HEAP_NAMES:
        cluster.environments[name]["WEIR_JAVA_OPTS"] = java_options
        cluster.start_node(name)


def inject_faults(cluster, deadline):
    """Return the number of nodes that exited by themselves."""
    exit_count = 0
    while time.monotonic() < deadline:
        for name in cluster.list_exited_nodes():
            exit_count += 1
            cluster.start_node(name)
        name = random.choice(SMALL_HEAP_NAMES)
        cluster.pause_node(name)
        time.sleep(3)
        cluster.resume_node(name)
        if random.random() < 0.5:
            cluster.stop_node(name, signal.SIGKILL)
            cluster.start_node(name)
        time.sleep(2)
    return exit_count


def run_scenario():
    enter_mount_namespace()
    with SharedVolumeCluster() as cluster, contextlib.ExitStack() as mounts:
        settings, footprint = cluster.settings, cluster.footprint
        mounts.enter_context(mount_volumes(cluster, 10 * RESERVED_MIB, ["volume"]))
        cluster.settings, cluster.footprint = settings, footprint
        names = cluster.form_cluster(6, 1024, 120)
        execute_commands(cluster.ports["n0"], [build_put(key) for key in build_keys("first", 2000)])
        time.sleep(8)  # The nodes grow their reserve files.
        volume = cluster.directory / "volume"
        size_bytes = shutil.disk_usage(volume).free - (RESERVED_MIB * 3 // 2 << 20)
        subprocess.run(["fallocate", "-l", str(size_bytes), volume / "filler"], check=True)
        restart_with_heap(cluster, f"-Xmx{HEAP_MIB}m")
        replies_by_key = {}
        deadline = time.monotonic() + LOAD_S
        writers = [
            threading.Thread(target=write_until, args=(cluster.ports[name], deadline, replies_by_key))
            for name in names[:2]
        ]
        for writer in writers:
            writer.start()
        exit_count = inject_faults(cluster, deadline)
        for writer in writers:
            writer.join()
        restart_with_heap(cluster, os.environ.get("WEIR_JAVA_OPTS", ""))
        heap_error_count = sum(cluster.read_log(name).count("OutOfMemoryError") for name in names)
        counts = collections.Counter(reply.partition(" ")[0] for reply in replies_by_key.values())
        log_message(f"{dict(counts)} {exit_count=} {heap_error_count=} free_mib={shutil.disk_usage(volume).free >> 20}")
        require_precondition(counts["HINTED"] and counts["OK"] and heap_error_count, "the faults had no effect")
        missing_keys = [key for key, reply in replies_by_key.items() if reply in ("OK", "HINTED")]

        def has_converged():
            replies = execute_commands(cluster.ports["n0"], [("KV.GET", key) for key in missing_keys])
            missing_keys[:] = [key for key, it in zip(missing_keys, replies) if isinstance(it, str) or not it[1]]
            log_message(f"{len(missing_keys)} keys are missing; {cluster.get_failed_checks()}")
            return not missing_keys

        if wait_until(has_converged, CONVERGENCE_TIMEOUT_S, 10):
            return []
        for key, replicas in cluster.locate_replicas("n0", missing_keys[:20]).items():
            copies = {name: cluster.execute_command(name, "KV.LOCAL", key) for name in names}
            log_message(f"{key}: reply={replies_by_key[key]} replicas={sorted(replicas)} {copies=}")
        log_message(cluster.run_cli("n0", "status")[1])
        return [f"quorum reads lack {len(missing_keys)} acknowledged keys after {CONVERGENCE_TIMEOUT_S} s"]


run_main(run_scenario)
