#!/usr/bin/env python3
"""`weir host run` must start no node below the bare mount point of its only disk (docs/hosts.md).

The disk is in /etc/fstab, holds a node, and is missing at the next start, as after a reboot with `nofail`. Once it is
mounted again, the host must start. Its disk then becomes read-only, and `weir host restart` must name the directory.
"""
import contextlib
import signal
import subprocess

from harness.cluster import Cluster
from harness.reports_support import ChildProcess
from harness.resp import HOST
from harness.scenario import log_message, require_precondition, run_main, wait_until
from harness.volumes import enter_mount_namespace


def mount_path(mounts, path, *arguments):
    subprocess.run(["mount", *arguments, path], check=True)
    mounts.callback(subprocess.run, ["umount", "--lazy", "--quiet", path], stderr=subprocess.DEVNULL)


@contextlib.contextmanager
def run_host(cluster, data_directory, log_name):
    arguments = ["host", "run", "--data-dir", data_directory, "--host-id", "h2", "--cores", 1]
    arguments += ["--listen", f"{HOST}:{cluster.ports['h2-0']}", "--seeds", cluster.get_seeds()]
    with ChildProcess(cluster.directory / log_name, arguments, {"WEIR_FOOTPRINT": "small"}) as host:
        try:
            yield host
        finally:
            host.stop_process(signal.SIGTERM)


def run_scenario():
    failures = []
    with Cluster() as cluster, contextlib.ExitStack() as mounts:
        for index, name in enumerate(("n0", "n1", "h2-0")):
            cluster.assign_port(name, index)
        device, mount_point, fstab = (cluster.directory / name for name in ("device", "disk", "fstab"))
        node_directory = mount_point / "weir" / "node-0"
        device.mkdir()
        mount_point.mkdir()
        mount_path(mounts, device, "-t", "tmpfs", "-o", "size=2g", "tmpfs")
        fstab.write_text(f"{device} {mount_point} none bind,nofail 0 0\n")
        mount_path(mounts, "/etc/fstab", "--bind", fstab)
        mount_path(mounts, mount_point, "--bind", device)
        for name in ("n0", "n1"):
            cluster.start_node(name, **{"host-id": name})
        with run_host(cluster, node_directory.parent, "first.log"):
            require_precondition(cluster.wait_for_ping("n0", 90), "n0 did not answer PING")
            cluster.require_cli("n0", "cluster", "init", "--expect-nodes", 3, "--partitions", 8)
            require_precondition(wait_until(cluster.is_healthy, 90), "the cluster is not healthy")

        subprocess.run(["umount", mount_point], check=True)
        with run_host(cluster, node_directory.parent, "unmounted.log") as host:
            wait_until(lambda: node_directory.exists() or "no disk is mounted" in host.read_log(), 60)
            log_message(host.read_log()[:500])
            if node_directory.exists():
                failures.append("h2-0 has started on the parent file system")

        mount_path(mounts, mount_point, "--bind", device)
        with run_host(cluster, node_directory.parent, "mounted.log"):
            require_precondition(cluster.wait_for_ping("h2-0", 90), "h2-0 did not answer PING")
            require_precondition(wait_until(cluster.is_healthy, 90), "the cluster did not recover")
            mount_path(mounts, node_directory, "--bind", "-o", "ro", node_directory)
            status, output = cluster.run_cli("n0", "host", "restart", "h2", "--timeout", 10)
            log_message(output)
            if status == 0 or str(node_directory) not in output:
                failures.append(f"`host restart` exited with {status}, and did not name {node_directory}")
    return failures


enter_mount_namespace()
run_main(run_scenario)
