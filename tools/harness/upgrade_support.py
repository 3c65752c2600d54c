"""A fixture for `weir host run`, and functions that check operator commands."""
import os
import signal
import subprocess
import time

from .cluster import Cluster
from .resp import HOST
from .scenario import log_message, require_precondition, wait_until


class HostCluster(Cluster):
    """Each entry of `ports` is one `weir host run` with one node, whose directory is NAME/node-0."""

    port_stride = 12

    def get_config_path(self, host):
        return self.directory / f"{host}.conf"

    def start_node(self, node, settings=(), zone="", **_options):
        self.get_config_path(node).touch()
        command = [self.launcher, "host", "run", "--data-dir", self.directory / node, "--host-id", node, "--nodes", "1"]
        command += ["--listen", f"{HOST}:{self.ports[node]}", "--seeds", self.get_seeds()]
        command += ["--zone", zone] if zone else []
        command += ["--config", self.get_config_path(node), *(f"--set={it}" for it in settings)]
        environment = {**os.environ, "WEIR_FOOTPRINT": self.footprint, **self.environments[node]}
        with open(self.directory / f"{node}.log", "ab") as log_file:
            self.processes[node] = subprocess.Popen(
                command,
                env=environment,
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                start_new_session=True,
            )

    def stop_nodes(self, nodes, signal_number=signal.SIGTERM):
        """SIGKILL goes to the supervisor's process group, which includes its node."""
        for node in nodes:
            if self.processes[node].poll() is None:
                (os.killpg if signal_number == signal.SIGKILL else os.kill)(self.processes[node].pid, signal_number)
        for node in nodes:
            self.processes[node].wait()


def wait_for_check(cluster, code, timeout_s, node="n0"):
    require_precondition(
        wait_until(lambda: code in cluster.get_failed_checks(node), timeout_s, 1),
        f"the status has no {code} after {timeout_s} s",
    )
    log_message(f"failed checks: {cluster.get_failed_checks(node)}")


def stop_host_if_permitted(cluster, host, entry_node="n0"):
    """Stop `host` if `weir host can-stop` exits with 0, and return whether it did."""
    exit_status, output = cluster.run_cli(entry_node, "host", "can-stop", host)
    log_message(f"weir host can-stop {host} exited with {exit_status}: {output}")
    require_precondition(exit_status == 0 or "may not stop" in output, f"can-stop gave no answer: {output}")
    if exit_status == 0:
        cluster.stop_node(host)
        time.sleep(3)
    return exit_status == 0
