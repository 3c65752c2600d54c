#!/usr/bin/env python3
"""Two of four nodes fill their volumes, miss more writes than they have space for and reboot.
Quorum reads must return within 60 s.

Needs unshare, and 2 * VOLUME_MIB of memory. --control restarts without a reboot. --grow enlarges the volumes afterwards.
"""
import contextlib
import subprocess
import sys

from harness.cluster import Cluster, delete_evidence
from harness.scenario import build_keys, log_message, read_keys, require_precondition, run_main, wait_until, write_keys
from harness.volumes import VALUE_BYTES, enter_mount_namespace

VOLUME_MIB = 400
FULL_NAMES = ["n0", "n1"]


def run_scenario():
    with Cluster() as cluster, contextlib.ExitStack() as mounts:
        for name in FULL_NAMES:
            path = cluster.directory / name
            path.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={VOLUME_MIB}m", "tmpfs", path], check=True)
            mounts.callback(subprocess.run, ["umount", "--lazy", path])
        for index in range(4):
            cluster.assign_port(f"n{index}", index)
        cluster.start_nodes(list(cluster.ports))
        exit_status, _ = cluster.run_cli("n2", "cluster", "init", "--expect-nodes", 4, "--partitions", 256)
        require_precondition(exit_status == 0, "no cluster")
        port = cluster.ports["n2"]
        keys = build_keys("vehicle", 300)
        write_keys(port, keys)
        log_message(f"writes: {write_keys(port, build_keys('report', 60_000), value_bytes=VALUE_BYTES)}")

        def is_readable():
            return read_keys(port, keys) == {"present": len(keys)}

        require_precondition(wait_until(is_readable, 20), "reads fail before the reboot")
        for name in FULL_NAMES:
            cluster.stop_node(name)
            if "--control" not in sys.argv:
                delete_evidence(cluster.directory / name)
        cluster.start_nodes(FULL_NAMES)
        for name in FULL_NAMES if "--grow" in sys.argv else []:
            subprocess.run(["mount", "-o", f"remount,size={4 * VOLUME_MIB}m", cluster.directory / name], check=True)
        return [] if wait_until(is_readable, 60) else [f"quorum reads after 60 s: {read_keys(port, keys)}"]


enter_mount_namespace()
run_main(run_scenario)
