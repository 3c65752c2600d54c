#!/usr/bin/env python3
"""n0 runs once with a full /dev/shm, acknowledges writes, and is rolled back to before that run.

The directory must not pass as intact. The script mounts its own tmpfs. --control leaves it unfilled.
"""
import contextlib
import shutil
import subprocess
import sys
import time
from pathlib import Path

from harness.cluster import Cluster
from harness.scenario import build_keys, log_message, read_keys, require_precondition, run_main, write_keys
from harness.volumes import enter_mount_namespace

KEYS = build_keys("key", 200)


def run_scenario():
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", "/dev/shm"], check=True)
    with Cluster() as cluster:
        cluster.form_cluster(3, 16)
        require_precondition(cluster.run_cli("n0", "status", "--wait")[0] == 0, "not HEALTHY")
        cluster.assign_port("n3", 3)
        cluster.start_nodes(["n3"])
        data, snapshot, filler = cluster.directory / "n0", cluster.directory / "snapshot", Path("/dev/shm/filler")
        cluster.stop_node("n2")
        cluster.stop_node("n0")
        shutil.copytree(data, snapshot)
        if "--control" not in sys.argv:
            with contextlib.suppress(OSError):
                filler.write_bytes(bytes(2 << 20))
        cluster.start_nodes(["n0"])
        time.sleep(4)
        log_message(f"writes: {write_keys(cluster.ports['n1'], KEYS)}")
        filler.unlink(missing_ok=True)
        cluster.stop_node("n1")
        cluster.stop_node("n0")
        shutil.rmtree(data)
        snapshot.rename(data)
        cluster.start_nodes(["n0", "n2"])
        time.sleep(10)
        results = read_keys(cluster.ports["n2"], KEYS)
        log_message(f"quorum reads: {results}")
        exit_status, output = cluster.run_cli("n0", "node", "replace", "n1", "--with", "n3")
        log_message(f"node replace: exit_status={exit_status}, {output[:300]}")
        if exit_status == 0:
            log_message(cluster.run_cli("n0", "status", "--wait", "--timeout", 30)[1][:300])
            return [f"after node replace: {read_keys(cluster.ports['n2'], KEYS)}"]
        return [f"the rolled-back copy counts for quorums: {results}"] if "absent" in results else []


enter_mount_namespace()
run_main(run_scenario)
