"""Weir with default settings."""

import time
from argparse import Namespace

from suite.cluster import Cluster
from suite.faults import start_full_repair

from .system import System

# storage.checkpoint_interval_ms, and time for that checkpoint.
FLUSH_SECONDS = 35


class Weir(System):
    initial_concurrency = 3072
    warmup_seconds = 25

    def start_cluster(self):
        options = Namespace(
            **vars(self.options), nodes=len(self.node_cpus), partitions=256, settings=[], java_options=""
        )
        self.cluster = Cluster(options, self.directory, self.node_cpus, 0, [], self.delay_variables)
        self.callback(self.cluster.close)
        self.cluster.start()
        self.processes = [node.process for node in self.cluster.nodes]

    def compact_data(self):
        time.sleep(FLUSH_SECONDS)

    def list_fixed_files(self):
        """Every log segment but the open one counts as data, since it may hold values."""
        for directory in map(self.get_node_directory, self.node_indexes):
            yield directory / "store/reserve"
            yield from directory.rglob("*.spare")
            yield max(directory.rglob("[0-9]" * 10 + ".log"))

    def run_repair(self):
        start_full_repair(self.cluster)
