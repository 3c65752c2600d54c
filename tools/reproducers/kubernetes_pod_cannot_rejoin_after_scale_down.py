#!/usr/bin/env python3
"""The Kubernetes recipe must scale up again after it has scaled down (O14).

Each pod is one `weir host run` with the --name and --host-id of deploy/kubernetes/weir.yaml, on loopback. The set goes
from 4 pods to 3 as docs/deployment.md says. It then returns to 4, with a new volume on another machine. A StatefulSet
names that pod weir-3 again. --control names it weir-4.
"""
import os
import re
import shutil
import subprocess
from pathlib import Path

from harness.resp import HOST
from harness.scenario import IS_CONTROL, log_message, require_precondition, run_main, wait_until
from harness.upgrade_support import HostCluster

MANIFEST = Path("deploy/kubernetes/weir.yaml").read_text()


class PodCluster(HostCluster):
    machines = {f"weir-{index}": f"machine-{index}" for index in range(4)}

    def start_node(self, node, settings=(), **_options):
        command = [self.launcher, "host", "run", "--data-dir", self.directory / node, "--nodes", "1"]
        for option in re.findall(r"- (--(?:name|host-id)=\S+)", MANIFEST):
            command.append(option.replace("$(POD_NAME)", node).replace("$(MACHINE_NAME)", self.machines[node]))
        command += ["--listen", f"{HOST}:{self.ports[node]}", "--seeds", self.get_seeds()]
        with open(self.directory / f"{node}.log", "ab") as log_file:
            self.processes[node] = subprocess.Popen(
                command,
                env={**os.environ, "WEIR_FOOTPRINT": self.footprint},
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                start_new_session=True,
            )

    def is_ready(self, pod):
        return self.send_http(pod, "GET", "/readyz/caught-up")[0] == 200


def run_scenario():
    with PodCluster() as cluster:
        pods = list(cluster.machines)
        for index, pod in enumerate(pods):
            cluster.assign_port(pod, index)
        cluster.start_nodes(pods)
        cluster.require_cli("weir-0", "cluster", "init", "--expect-nodes", 4, "--partitions", 16)
        cluster.require_cli("weir-0", "status", "--wait")
        cluster.require_cli("weir-0", "host", "remove", "machine-3")
        require_precondition(
            wait_until(lambda: len(cluster.get_node_states("weir-0")) == 3, 120), "the removal did not finish"
        )
        cluster.stop_node("weir-3")
        shutil.rmtree(cluster.directory / "weir-3")
        pod = "weir-4" if IS_CONTROL else "weir-3"
        cluster.machines[pod] = "machine-new"
        cluster.assign_port(pod, 3)
        cluster.start_node(pod)
        cluster.wait_for_ping(pod, 20)
        exit_status, output = cluster.run_cli("weir-0", "host", "add", "machine-new")
        log_message(f"weir host add exited with {exit_status}: {output}")
        if wait_until(lambda: cluster.is_ready(pod), 30):
            return []
        return [f"pod {pod} is not ready 30 s after `weir host add`, which exited with {exit_status}"]


run_main(run_scenario)
