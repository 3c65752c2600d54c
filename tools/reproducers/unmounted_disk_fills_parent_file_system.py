#!/usr/bin/env python3
"""A failed disk must stop only its own nodes under `weir host run` (M18).

A host has two disks. The second is mounted in a directory of the first, as /mnt/disk1 is in the root file system that
has /var/lib/weir. It fails and is unmounted, as systemd does when a device disappears. Its node must stay down until a
disk is mounted there. --control mounts an empty disk at once.
"""
import contextlib
import signal
import subprocess
import time

from harness.cluster import Cluster
from harness.reports_support import ChildProcess, write_until_ok
from harness.resp import HOST
from harness.scenario import IS_CONTROL, build_keys, build_put, log_message, require_precondition, run_main, wait_until
from harness.volumes import enter_mount_namespace


def mount_disk(mounts, path):
    path.mkdir(exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2g", "tmpfs", path], check=True)
    mounts.callback(subprocess.run, ["umount", "--lazy", "--quiet", path], stderr=subprocess.DEVNULL)


def run_scenario():
    with Cluster() as cluster, contextlib.ExitStack() as mounts:
        cluster.assign_port("n0", 0)
        cluster.assign_port("n1", 1)
        first_disk = cluster.directory / "root"
        second_disk = first_disk / "disk1"
        mount_disk(mounts, first_disk)
        mount_disk(mounts, second_disk)
        arguments = ["host", "run", "--data-dir", first_disk / "weir", second_disk / "weir", "--host-id", "h2"]
        arguments += ["--listen", f"{HOST}:{cluster.base_port + 10}", "--seeds", cluster.get_seeds(), "--cores", 1]
        with ChildProcess(cluster.directory / "host.log", arguments, {"WEIR_FOOTPRINT": "small"}) as host:
            try:
                for node in ("n0", "n1"):
                    cluster.start_node(node, **{"host-id": f"host-{node}"})
                require_precondition(cluster.wait_for_ping("n0", 90), "n0 did not answer PING")
                cluster.require_cli("n0", "cluster", "init", "--expect-nodes", 4, "--partitions", 32)
                require_precondition(wait_until(cluster.is_healthy, 90), "the cluster is not healthy")
                write_until_ok(cluster, "n0", [build_put(key) for key in build_keys("vehicle", 5000)])
                subprocess.run(["umount", "--lazy", second_disk], check=True)
                if IS_CONTROL:
                    mount_disk(mounts, second_disk)
                require_precondition(wait_until(lambda: "h2-1 exited" in host.read_log(), 60), "h2-1 did not exit")
                time.sleep(30)
                node_directory = second_disk / "weir" / "node-1"
                log_message(f"members: {cluster.get_node_states('n0')}; failed checks: {cluster.get_failed_checks()}")
                if node_directory.exists() and node_directory.stat().st_dev == first_disk.stat().st_dev:
                    row = next(it for it in cluster.get_status()["nodes"] if it["name"] == "h2-1")
                    return [f"h2-1 is {row['state']}, and has refilled its share on the file system of h2-0"]
                return []
            finally:
                host.stop_process(signal.SIGTERM)


enter_mount_namespace()
run_main(run_scenario)
