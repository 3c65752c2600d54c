#!/usr/bin/env python3
"""A clean restart loses the evidence if /dev/shm is full. n1 is down, so quorum reads then fail.

The script mounts its own 1 MiB tmpfs in a private mount namespace. --control leaves it unfilled.
"""
import contextlib
import subprocess
import sys

from harness.cluster import Cluster
from harness.scenario import build_keys, log_message, read_keys, require_precondition, run_main, wait_until, write_keys
from harness.volumes import enter_mount_namespace

KEYS = build_keys("key", 200)


def run_scenario():
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", "/dev/shm"], check=True)
    with Cluster() as cluster:
        cluster.form_cluster(3, 16)
        write_keys(cluster.ports["n0"], KEYS)
        require_precondition(cluster.run_cli("n0", "status", "--wait")[0] == 0, "not HEALTHY")
        if "--control" not in sys.argv:
            with contextlib.suppress(OSError), open("/dev/shm/filler", "wb") as file:
                file.write(bytes(2 << 20))
        cluster.stop_node("n1")
        cluster.stop_node("n0")
        cluster.start_nodes(["n0"])
        if wait_until(lambda: read_keys(cluster.ports["n2"], KEYS) == {"present": len(KEYS)}, 20):
            return []
        log_message(str([line for line in cluster.read_log("n0").splitlines() if "DirectoryFingerprint" in line][-1:]))
        return [f"quorum reads 20 s after the restart: {read_keys(cluster.ports['n2'], KEYS)}"]


enter_mount_namespace()
run_main(run_scenario)
