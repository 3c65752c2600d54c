"""A local cluster, controlled only through the launcher, signals and its data directories."""

import json
import os
import shutil
import signal
import subprocess
import time
import urllib.request
from pathlib import Path


def wait_until(condition, timeout_seconds, description):
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"not reached within {timeout_seconds} s: {description}")
        time.sleep(0.2)


def is_running(pid):
    """True until every thread has exited, which is when the ports and the directory lock are free."""
    try:
        is_zombie = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[0] == "Z"
        return not is_zombie or len(os.listdir(f"/proc/{pid}/task")) > 1
    except (FileNotFoundError, ProcessLookupError):
        return False


class Cluster:
    def __init__(self, launcher, directory, base_port):
        self.launcher = str(launcher)
        self.directory = Path(directory)
        self.base_port = base_port
        self.paused_names = set()

    def run_weir(self, *arguments, expect_success=True):
        command = [self.launcher, *map(str, arguments)]
        result = subprocess.run(command, capture_output=True, text=True, timeout=900, check=False)
        if expect_success and result.returncode != 0:
            raise RuntimeError(f"{' '.join(command)} exited with {result.returncode}: {result.stdout}{result.stderr}")
        return result

    def run_lifecycle_command(self, *arguments):
        return self.run_weir("cluster", *arguments, "--dir", self.directory)

    def run_operator_command(self, name, *arguments, expect_success=True):
        return self.run_weir(*arguments, "--host", f"127.0.0.1:{self.get_port(name)}", expect_success=expect_success)

    def get_nodes(self):
        return {node["name"]: node for node in json.loads((self.directory / "cluster.json").read_text())["nodes"]}

    def get_port(self, name):
        return self.base_port + 10 * int(name[1:])

    def fetch_json(self, name, path, timeout_seconds=10):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://127.0.0.1:{self.get_port(name) + 1}{path}", timeout=timeout_seconds) as response:
            return json.load(response)

    def send_signal(self, name, signal_number):
        os.kill(self.get_nodes()[name]["pid"], signal_number)

    def kill_node(self, name):
        pid = self.get_nodes()[name]["pid"]
        os.kill(pid, signal.SIGKILL)
        wait_until(lambda: not is_running(pid), 60, f"exit of {name}")

    def get_data_directory(self, name):
        return Path(self.get_nodes()[name]["data_directory"])

    def wipe_node(self, name):
        shutil.rmtree(self.get_data_directory(name))

    def save_snapshot(self, name):
        subprocess.run(["cp", "-a", self.get_data_directory(name), self.directory / f"{name}.snapshot"], check=True)

    def restore_snapshot(self, name):
        self.wipe_node(name)
        (self.directory / f"{name}.snapshot").rename(self.get_data_directory(name))

    def wait_until_healthy(self, members, timeout_seconds=180):
        """Waits until exactly `members` are listed, all are healthy, and no transfer is left."""

        def is_healthy():
            states = {node["name"]: node["state"] for node in self.fetch_json(members[0], "/v1/status")["nodes"]}
            transfers = self.fetch_json(members[0], "/v1/transfers")["transfers"]
            return states == dict.fromkeys(members, "healthy") and not transfers

        wait_until(is_healthy, timeout_seconds, f"members {members} healthy with no transfers")
