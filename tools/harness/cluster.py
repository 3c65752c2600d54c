"""The cluster fixture: node processes, their directories and operator commands."""
import collections
import contextlib
import os
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

from .resp import HOST
from .running_cluster import RunningCluster
from .scenario import LAUNCHER, find_base_port, log_message, record_fault, require_precondition, wait_until

EVIDENCE_RECORD_BYTES = 4096
SMALL_CACHE_SETTINGS = [
    "storage.state_cache_mib=16",
    "storage.value_cache_mib=8",
    "storage.key_filter_mib=4",
    "storage.block_cache_mib=4",
]


def delete_evidence(data_directory):
    """Delete the shared-memory record of data_directory, as a reboot of its host does."""
    for path in Path(f"/dev/shm/weir-{os.getuid()}").glob("*"):
        with contextlib.suppress(OSError):
            if path.read_bytes()[EVIDENCE_RECORD_BYTES:] == os.fsencode(os.path.abspath(data_directory)):
                path.unlink()


class Cluster(RunningCluster):
    """Loopback nodes in a temporary directory. On exit it kills its child processes and removes the directory.

    Nodes and operator commands run `launcher`. port_offset separates two clusters of one script.
    """

    port_stride = 4

    def __init__(self, settings=(), port_offset=0, launcher=LAUNCHER):
        self.settings = [*SMALL_CACHE_SETTINGS, *settings]
        self.footprint = "small"
        self.launcher = launcher
        self.base_port = find_base_port() + port_offset
        self.directory = Path(tempfile.mkdtemp(prefix="weir-case-"))
        self.ports = {}
        self.hosts = collections.defaultdict(lambda: HOST)
        self.processes = {}
        self.environments = collections.defaultdict(dict)
        self.command_prefixes = collections.defaultdict(list)
        self.cli_environment = {}

    def __enter__(self):
        return self

    def __exit__(self, *_exception):
        self.stop_nodes(self.processes, signal.SIGKILL)
        if "LOG_DIRECTORY" in os.environ:
            for path in self.directory.glob("*.log"):
                shutil.copy(path, os.environ["LOG_DIRECTORY"])
        shutil.rmtree(self.directory, ignore_errors=True)
        for node in self.processes:
            delete_evidence(self.get_data_directory(node))

    def use_default_configuration(self):
        """Select the default settings and JVM options for the nodes that start after this call."""
        self.settings, self.footprint = [], ""

    def assign_port(self, node, port_index):
        self.ports[node] = self.base_port + self.port_stride * port_index

    def get_name(self, node):
        return node

    def get_address(self, node):
        return self.hosts[node], self.ports[node]

    def get_data_directory(self, node):
        return self.directory / self.get_name(node)

    def get_seeds(self):
        return ",".join("%s:%d" % address for address in sorted(set(map(self.get_address, self.ports))))

    def list_settings(self):
        return self.settings

    def start_node(self, node, settings=(), **options):
        """Start `weir server` without waiting. `options` add to or override its --name, --listen and --seeds."""
        options.setdefault("name", self.get_name(node))
        if "listen" not in options:
            options["listen"] = "%s:%d" % self.get_address(node)
        options.setdefault("seeds", self.get_seeds())
        command = [*self.command_prefixes[node], self.launcher, "server", "--data-dir", self.get_data_directory(node)]
        for option, value in options.items():
            command += [f"--{option}", value]
        for setting in [*self.list_settings(), *settings]:
            command += ["--set", setting]
        environment = {**os.environ, "WEIR_FOOTPRINT": self.footprint, **self.environments[node]}
        with open(self.directory / f"{self.get_name(node)}.log", "ab") as log_file:
            self.processes[node] = subprocess.Popen(
                command, env=environment, stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file
            )

    def wait_for_ping(self, node, timeout_s=40):
        return wait_until(lambda: self.execute_command(node, "PING") == "PONG", timeout_s, 0.05)

    def start_nodes(self, nodes):
        for node in nodes:
            self.start_node(node)
        for node in nodes:
            require_precondition(
                self.wait_for_ping(node, 90), f"{node} did not answer PING within 90 s: {self.read_log(node)[-500:]}"
            )

    def stop_nodes(self, nodes, signal_number=signal.SIGTERM):
        for node in nodes:
            self.processes[node].send_signal(signal_number)
        for node in nodes:
            self.processes[node].wait()

    def stop_node(self, node, signal_number=signal.SIGTERM):
        self.stop_nodes([node], signal_number)

    def pause_node(self, node):
        self.processes[node].send_signal(signal.SIGSTOP)

    def resume_node(self, node):
        self.processes[node].send_signal(signal.SIGCONT)

    def list_exited_nodes(self):
        """Return {node: exit status}."""
        return {node: process.returncode for node, process in self.processes.items() if process.poll() is not None}

    def form_cluster(self, node_count, partition_count=32, timeout_s=40):
        """A partition_count of None selects the product's default."""
        names = [f"n{index}" for index in range(node_count)]
        for index, name in enumerate(names):
            self.assign_port(name, index)
        self.start_nodes(names)
        options = ("--partitions", partition_count) if partition_count else ()
        output = self.run_cli("n0", "cluster", "init", "--expect-nodes", node_count, *options)
        require_precondition(
            wait_until(self.is_healthy, timeout_s), f"cluster not healthy {timeout_s} s after init: {output}"
        )
        log_message(f"formed a cluster of {node_count} nodes")
        return names

    def locate_replicas(self, node, keys):
        replies = self.execute_pipeline(node, [("KV.REPLICAS", key) for key in keys])
        return {key: {replica.decode() for replica in reply} for key, reply in zip(keys, replies)}

    def run_cli(self, node, *arguments):
        """Run an operator command against `node` and return (exit status, output)."""
        if arguments[0] in ("node", "restore"):
            record_fault()
        result = subprocess.run(
            [self.launcher, *map(str, arguments), "--host", "%s:%d" % self.get_address(node)],
            env={**os.environ, **self.cli_environment},
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            errors="replace",
        )
        return result.returncode, result.stdout.strip()

    def require_cli(self, node, *arguments):
        exit_status, output = self.run_cli(node, *arguments)
        require_precondition(exit_status == 0, f"weir {arguments[0]} exited with {exit_status}: {output[-800:]}")
        return output

    def fetch_http(self, node, path):
        return self.send_http(node, "GET", path, timeout_s=10)[1].decode()

    def is_healthy(self, node="n0"):
        return not self.get_failed_checks(node) and self.get_metric(node, "weir_ring_transfers") == 0

    def get_watermarks_ms(self, node="n0"):
        members = self.call_api(node, "/v1/repair/status")["nodes"]
        return {member["name"]: member["repair"]["oldest_watermark_millis"] for member in members}

    def get_metric(self, node, metric_name):
        lines = self.fetch_http(node, "/metrics").splitlines()
        return sum(float(line.split()[-1]) for line in lines if line.startswith((metric_name + " ", metric_name + "{")))

    def read_log(self, node):
        return (self.directory / f"{self.get_name(node)}.log").read_text(errors="replace")
