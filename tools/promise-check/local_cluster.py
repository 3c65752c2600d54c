"""A cluster on this machine, controlled only through the launcher, signals and its data directories."""

import json
import os
import shutil
import signal
import socket
import subprocess
import time
from contextlib import contextmanager
from pathlib import Path

from cluster import Cluster, wait_until

SECURITY_VARIABLES = {"WEIR_PASSWORD", "WEIR_OPERATOR_PASSWORD", "WEIR_PEER_SECRET", "WEIR_TRUST_FILE"}
CLONE_PORT_OFFSET = 5


def is_running(pid):
    """True until every thread has exited, which is when the ports and the directory lock are free."""
    try:
        is_zombie = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[0] == "Z"
        return not is_zombie or len(os.listdir(f"/proc/{pid}/task")) > 1
    except (FileNotFoundError, ProcessLookupError):
        return False


def is_listening(address):
    with socket.socket() as probe:
        return probe.connect_ex(address) == 0


class LocalCluster(Cluster):
    def __init__(self, launcher, directory, base_port):
        environment = {name: value for name, value in os.environ.items() if name not in SECURITY_VARIABLES}
        super().__init__(launcher, {}, environment)
        self.directory = Path(directory)
        self.base_port = base_port
        self.setting_options = []

    def start_cluster(self, node_count, partition_count, settings):
        options = ["--nodes", node_count, "--base-port", self.base_port, "--partitions", partition_count, "--small"]
        self.setting_options = [part for setting in settings for part in ("--set", setting)]
        self.run_lifecycle_command("start", *options, *self.setting_options)
        self.register_nodes()

    def add_node(self):
        self.run_lifecycle_command("add-node")
        self.register_nodes()

    def register_nodes(self):
        for name, node in self.get_nodes().items():
            if name not in self.addresses:
                self.addresses[name] = ("127.0.0.1", node["client_port"])
                self.members.append(name)

    def run_lifecycle_command(self, *arguments):
        return self.run_weir("cluster", *arguments, "--dir", self.directory)

    def get_nodes(self):
        return {node["name"]: node for node in json.loads((self.directory / "cluster.json").read_text())["nodes"]}

    def send_signal(self, name, signal_number):
        os.kill(self.get_nodes()[name]["pid"], signal_number)

    def kill_node(self, name):
        pid = self.get_nodes()[name]["pid"]
        outage = self.start_outage(name)
        os.kill(pid, signal.SIGKILL)
        wait_until(lambda: not is_running(pid), 60, f"exit of {name}")
        # The connections are closed now, so no request waits for the process any longer.
        outage.resume_time = time.monotonic()

    def get_data_directory(self, name):
        return Path(self.get_nodes()[name]["data_directory"])

    def wipe_node(self, name):
        shutil.rmtree(self.get_data_directory(name))

    def save_snapshot(self, name):
        subprocess.run(["cp", "-a", self.get_data_directory(name), self.directory / f"{name}.snapshot"], check=True)

    def restore_snapshot(self, name):
        self.wipe_node(name)
        (self.directory / f"{name}.snapshot").rename(self.get_data_directory(name))

    @contextmanager
    def run_clone(self, name):
        """Runs the snapshot of `name` under the same name on other ports. Clients know it as the member "clone"."""
        host, port = self.addresses["clone"] = ("127.0.0.1", self.base_port + CLONE_PORT_OFFSET)
        snapshot = self.directory / f"{name}.snapshot"
        command = [self.launcher, "server", "--data-dir", snapshot, "--name", name, "--listen", f"{host}:{port}"]
        with (
            open(self.directory / "logs/clone.log", "a") as log,
            subprocess.Popen([*command, *self.setting_options], stderr=log, env=self.environment) as process,
        ):
            try:
                wait_until(lambda: is_listening((host, port)), 60, f"start of the clone of {name}")
                self.start_outage("clone")
                self.members.append("clone")
                yield
                self.members.remove("clone")
            finally:
                process.kill()
        shutil.rmtree(snapshot)
