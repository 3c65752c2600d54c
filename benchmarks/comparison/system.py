"""What the clusters of all compared systems share."""

import os
import socket
import struct
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from suite.cluster import HOST, PORTS_PER_NODE
from suite.processes import BenchmarkError, Process, wait_until

START_TIMEOUT_SECONDS = 180
SLOW_NODE_INDEX = 2


def is_listening(address):
    with socket.socket() as connection:
        return connection.connect_ex(address) == 0


class System(ExitStack):
    """A cluster on loopback, with node i on node_cpus[i]. Leaving the context kills its processes."""

    # The writes in flight at which the search for the peak starts.
    initial_concurrency: int
    warmup_seconds: int

    def __init__(self, options, directory, node_cpus):
        super().__init__()
        self.options = options
        self.directory = directory
        self.node_cpus = node_cpus
        self.node_indexes = range(len(node_cpus))
        self.processes = []
        self.delay_variables = {
            "LD_PRELOAD": str(options.cache_directory / "disk_delay.so"),
            "DISK_DELAY_ROOT": str(directory / "data"),
        }
        (directory / "output").mkdir()
        for index in self.node_indexes:
            self.get_node_directory(index).mkdir(parents=True)

    def start_cluster(self):
        raise NotImplementedError

    def compact_data(self):
        """Brings the files into the form in which they retain the reports."""

    def list_fixed_files(self):
        """Returns the files whose total size is bounded, and which hold no report's only copy after compact_data."""
        return []

    def prepare_slow_disk(self):
        """Applies the settings that suit a slow disk."""

    def get_node_directory(self, index):
        return self.directory / f"data/n{index}"

    def get_port(self, index, offset=0):
        return self.options.base_port + PORTS_PER_NODE * index + offset

    def list_addresses(self):
        return [(HOST, self.get_port(index)) for index in self.node_indexes]

    def start_process(self, index, name, command, address):
        if is_listening(address):
            raise BenchmarkError(f"port {address[1]} is in use; choose another --base-port")
        log_file = self.directory / f"output/{name}.log"
        process = Process(command, self.node_cpus[index], log_file, {**os.environ, **self.delay_variables})
        self.processes.append(process)
        self.callback(process.kill_and_wait)

    def require_running(self):
        for process in self.processes:
            process.require_running()

    def wait_for_condition(self, description, condition):
        wait_until(description, START_TIMEOUT_SECONDS, lambda: self.require_running() or condition())

    def wait_for_ports(self):
        self.wait_for_condition("the nodes to listen", lambda: all(map(is_listening, self.list_addresses())))

    def get_disk_bytes(self):
        """Returns the allocated bytes of all files, and those of the fixed files among them."""
        bytes_by_file = {}
        for parent, _, names in os.walk(self.directory / "data"):
            for file in (Path(parent, name) for name in names):
                with suppress(FileNotFoundError):
                    bytes_by_file[file] = file.stat().st_blocks * 512
        return sum(bytes_by_file.values()), sum(bytes_by_file.get(file, 0) for file in self.list_fixed_files())

    @contextmanager
    def delay_syncs(self, delay_ms):
        node_directory = self.get_node_directory(SLOW_NODE_INDEX)
        control_file, temporary_file = node_directory.with_suffix(".disk-delay"), node_directory.with_suffix(".tmp")
        temporary_file.write_text(f"sync_delay_us={1000 * delay_ms}")
        temporary_file.replace(control_file)
        yield
        control_file.unlink()
        _, delayed_count, _, _ = struct.unpack_from("4Q", node_directory.with_suffix(".disk-stats").read_bytes())
        if not delayed_count:
            raise BenchmarkError(f"no sync in {node_directory} was delayed")
