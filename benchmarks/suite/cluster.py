"""A temporary cluster on loopback. It uses only the launcher's and the HTTP interface, so any release can run."""

import json
import math
import os
import re
import shutil
import socket
import urllib.request
from contextlib import suppress
from pathlib import Path

from .processes import BenchmarkError, Process, create_environment, wait_until

HOST = "127.0.0.1"
REPLICA_COUNT = 3
PORTS_PER_NODE = 10
START_TIMEOUT_SECONDS = 120
REQUEST_TIMEOUT_SECONDS = 15
EVIDENCE_DIRECTORY = Path(f"/dev/shm/weir-{os.getuid()}")
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))
# The default caches exceed the direct memory of WEIR_FOOTPRINT=small.
SMALL_SETTINGS = [
    *(f"storage.{name}_mib=8" for name in ("state_cache", "value_cache", "block_cache", "key_filter")),
    *("storage.segment_kib=8192", "storage.checkpoint_kib=16384"),
]


def delete_evidence(data_directory):
    """Deletes a node's files in shared memory, as a reboot does, and returns their count."""
    file_count = 0
    for path in EVIDENCE_DIRECTORY.glob("*"):
        with suppress(FileNotFoundError):
            if path.read_bytes().endswith(os.fsencode(data_directory)):
                path.unlink()
                file_count += 1
    return file_count


class Node:
    def __init__(self, index, options, directory, cpus):
        self.name = f"n{index}"
        self.port = options.base_port + PORTS_PER_NODE * index
        self.address = f"{HOST}:{self.port}"
        self.data_directory = directory / "data" / self.name
        self.log_file = directory / "output" / f"{self.name}.log"
        self.cpus = cpus
        self.process = None

    def send_request(self, method, path):
        """Raises OSError if the node refuses or does not answer."""
        request = urllib.request.Request(f"http://{HOST}:{self.port + 1}{path}", method=method)
        with HTTP.open(request, timeout=REQUEST_TIMEOUT_SECONDS) as response:
            return json.load(response)

    def get_status(self):
        """Returns the cluster's status as this node sees it, or None without an answer."""
        with suppress(OSError):
            return self.send_request("GET", "/v1/status")

    def get_sync_lag_seconds(self):
        """Returns the age of the oldest write that this node may lack; infinite without an answer."""
        with suppress(OSError):
            with HTTP.open(f"http://{HOST}:{self.port + 1}/metrics", timeout=REQUEST_TIMEOUT_SECONDS) as response:
                match = re.search(rb"^weir_sync_lag_seconds\S* ([0-9]\S*)", response.read(), re.MULTILINE)
            if match:
                return float(match[1])
        return math.inf

    def is_listening(self):
        with socket.socket() as connection:
            return connection.connect_ex((HOST, self.port + 1)) == 0

    def kill(self):
        if self.process:
            self.process.kill_and_wait()
            self.process = None

    def delete_evidence(self):
        return delete_evidence(self.data_directory)

    def delete_data(self):
        shutil.rmtree(self.data_directory)

    def get_disk_bytes(self, excluded_suffixes=()):
        disk_bytes = 0
        for parent, _, names in os.walk(self.data_directory):
            for name in names:
                if not name.endswith(excluded_suffixes):
                    with suppress(FileNotFoundError):
                        disk_bytes += Path(parent, name).stat().st_blocks * 512
        return disk_bytes

    def get_peak_rss_mib(self):
        return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{self.process.pid}/status").read_text())[1]) >> 10

    def has_aot_cache(self):
        return b"-XX:AOTCache=" in Path(f"/proc/{self.process.pid}/cmdline").read_bytes()


class Cluster:
    """One node per list in node_cpus. The first options.nodes are members, and the others are spares."""

    def __init__(self, options, directory, node_cpus, zone_count, settings, node_variables=None, advertised_host=None):
        self.advertised_host = advertised_host
        self.options = options
        self.node_variables = node_variables or {}
        self.log_file = directory / "output/cluster-init.log"
        self.zone_count = zone_count
        self.settings = [*(SMALL_SETTINGS if options.small else []), *settings, *options.settings]
        self.nodes = [Node(index, options, directory, cpus) for index, cpus in enumerate(node_cpus)]
        self.members, self.spares = self.nodes[: options.nodes], self.nodes[options.nodes :]
        # No benchmark makes this node faulty.
        self.operator_node = self.nodes[0]
        self.seeds = ",".join(node.address for node in self.members[:REPLICA_COUNT])

    def start(self):
        for node in self.nodes:
            if node.is_listening():
                raise BenchmarkError(f"port {node.port + 1} is in use; choose another --base-port")
        self.start_nodes_and_wait(self.members)
        command = [self.options.server, "cluster", "init", "--host", self.operator_node.address]
        command += ["--expect-nodes", len(self.members), "--partitions", self.options.partitions]
        init = Process(command, self.operator_node.cpus, self.log_file, create_environment())
        init.wait_for_success(START_TIMEOUT_SECONDS)
        self.start_nodes_and_wait(self.spares)
        wait_until("a healthy cluster", START_TIMEOUT_SECONDS, self.is_caught_up)

    def start_node(self, node):
        command = [self.options.server, "server", "--data-dir", node.data_directory, "--name", node.name]
        command += ["--listen", node.address, "--seeds", self.seeds, f"--exit-with-pid={os.getpid()}"]
        if self.advertised_host:
            command += ["--advertise", self.advertised_host]
        if self.zone_count:
            command += ["--zone", f"z{self.nodes.index(node) % self.zone_count}"]
        # A repeated name keeps its last value.
        settings = dict(setting.split("=", 1) for setting in self.settings)
        command += [f"--set={name}={value}" for name, value in settings.items()]
        environment = create_environment(
            WEIR_FOOTPRINT="small" if self.options.small else "",
            # A killed JVM leaves its unpacked native libraries behind.
            WEIR_JAVA_OPTS=f"-Djava.io.tmpdir={node.data_directory.parent} {self.options.java_options}",
            **self.node_variables,
        )
        node.process = Process(command, node.cpus, node.log_file, environment)

    def start_nodes_and_wait(self, nodes):
        def are_nodes_listening():
            self.require_running()
            return all(node.is_listening() for node in nodes)

        for node in nodes:
            self.start_node(node)
        wait_until("the nodes to listen", START_TIMEOUT_SECONDS, are_nodes_listening)

    def reboot_node(self, node):
        """Starts a killed node without its evidence. The page cache keeps its files."""
        if not node.delete_evidence():
            raise BenchmarkError(f"found no evidence of {node.name} in {EVIDENCE_DIRECTORY}, so no reboot is imitated")
        self.start_node(node)

    def require_running(self):
        for node in self.nodes:
            if node.process:
                node.process.require_running()

    def get_reports(self):
        """Returns the report of each member that is in full service, by name."""
        status = self.operator_node.get_status() or {"nodes": []}
        return {node["name"]: node["report"] for node in status["nodes"] if node["state"] == "healthy"}

    def is_caught_up(self):
        """Whether every member is healthy and counts its copies of all partitions as current."""
        reports = self.get_reports()
        return all(
            node.name in reports and reports[node.name]["repair"]["not_caught_up_partition_count"] == 0
            for node in self.members
        )

    def list_partitions(self):
        return self.operator_node.send_request("GET", "/v1/ring")["partitions"]

    def get_partition_share(self, node):
        partitions = self.list_partitions()
        return sum(node.name in partition["replicas"] for partition in partitions) / len(partitions)

    def list_replication_peers(self, node):
        """Returns the members that share a partition with node, and node itself."""
        partitions = self.list_partitions()
        names = {name for each in partitions if node.name in each["replicas"] for name in each["replicas"]}
        return [member for member in self.members if member.name in names]

    def close(self):
        for node in self.nodes:
            node.kill()
            node.delete_evidence()
