#!/usr/bin/env python3
"""A host must keep its layout when one disk is replaced and the other appears at another mount point (M18).

`weir host run` has one node on each of two disks, in a cluster with two more hosts. The first disk fails. After the
reboot the surviving disk is enumerated first, so it is mounted at the first path, and the empty replacement at the
second. The host must again run its two nodes, one per disk. --control keeps the surviving disk at its path.
--fixed-count passes `--nodes 2` at every start.
"""
import json
import shutil
import signal
import sys

from harness.cluster import Cluster
from harness.reports_support import ChildProcess, count_absent_keys, write_until_ok
from harness.resp import HOST
from harness.scenario import IS_CONTROL, build_keys, build_put, log_message, require_precondition, run_main, wait_until


def list_node_directories(disks):
    return [sorted(path.name for path in disk.glob("node-*")) for disk in disks]


def run_scenario():
    with Cluster() as cluster:
        cluster.assign_port("n0", 0)
        cluster.assign_port("n1", 1)
        disks = [cluster.directory / "disk0", cluster.directory / "disk1"]
        arguments = [
            "host",
            "run",
            "--data-dir",
            *disks,
            "--host-id",
            "h2",
            "--listen",
            f"{HOST}:{cluster.base_port + 10}",
        ]
        arguments += [
            "--seeds",
            cluster.get_seeds(),
            *(["--nodes", 2] if "--fixed-count" in sys.argv else ["--cores", 1]),
        ]
        with ChildProcess(cluster.directory / "host.log", arguments, {"WEIR_FOOTPRINT": "small"}) as host:
            try:
                for node in ("n0", "n1"):
                    cluster.start_node(node, **{"host-id": f"host-{node}"})
                require_precondition(cluster.wait_for_ping("n0", 90), "n0 did not answer PING")
                cluster.require_cli("n0", "cluster", "init", "--expect-nodes", 4, "--partitions", 32)
                require_precondition(wait_until(cluster.is_healthy, 90), "the cluster is not healthy")
                keys = build_keys("vehicle", 2000)
                write_until_ok(cluster, "n0", [build_put(key) for key in keys])
                log_message(f"directories: {list_node_directories(disks)}")
                require_precondition(
                    list_node_directories(disks) == [["node-0"], ["node-1"]], "unexpected first layout"
                )

                host.stop_process(signal.SIGTERM)
                shutil.rmtree(disks[0])
                if not IS_CONTROL:
                    disks[1].rename(disks[0])
                for disk in disks:
                    disk.mkdir(exist_ok=True)
                wait_until(lambda: not cluster.is_healthy(), 10)
                host.start_process()
                is_healthy = wait_until(lambda: not host.is_running() or cluster.is_healthy(), 60) and host.is_running()
                if not host.is_running():
                    return [f"host run exited with {host.process.returncode}: {host.read_log().splitlines()[-1]}"]
                directories = list_node_directories(disks)
                log_message(
                    f"directories: {directories}; is_healthy={is_healthy}; checks={cluster.get_failed_checks()}"
                )
                log_message(f"host.json: {json.loads((disks[0] / 'host.json').read_text())}")
                log_message(
                    f"members: {cluster.get_node_states('n0')}; absent_count={count_absent_keys(cluster, 'n0', keys)}"
                )
                if sorted(directories) != [["node-0"], ["node-1"]]:
                    return [f"the disks hold {directories}, expected node-0 and node-1 on one disk each"]
                return [] if is_healthy else ["the cluster is not healthy 60 s after the start"]
            finally:
                host.stop_process(signal.SIGTERM)


run_main(run_scenario)
