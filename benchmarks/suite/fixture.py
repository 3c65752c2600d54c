"""What every benchmark shares: the cluster, the load, the host's figures and the checks."""

import math
import shutil
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from . import host
from .cluster import Cluster
from .load import CLIENTS, Load, Phase, parse_latency
from .processes import BenchmarkError, allocate_cpus, log_progress, repeat_in_background
from .threads import ThreadMonitor

FLEET_RATE_PER_NODE = 10_000 / 3
SMALL_RATE_FACTOR = 0.03
FLEET_CPUS_PER_NODE = 2
CPUS_PER_GENERATOR = 4
WRITES_PER_READ = 10
REPORT_INTERVAL_SECONDS = 10
# A node refuses values below 2 GiB plus its index, which would change the figures.
MIN_FREE_DISK_BYTES = 4 << 30
STEAL_SAMPLE_SECONDS = 0.5
THREAD_SAMPLE_SECONDS = 1
SYNC_LAG_SAMPLE_SECONDS = 0.5
SAFETY_PROMISES = (1, 2)
# The write rate is exactly that of new reports.
PLAIN_WRITE_ARGUMENTS = ["--duplicate-share", 0, "--reorder-share", 0, "--shared-share", 0]


class Fixture(ExitStack):
    """A benchmark calls start_cluster, start_load and finish_load in that order, and then adds its figures.

    Leaving the context ends every process and deletes the data.
    """

    def __init__(self, options):
        super().__init__()
        self.options = options
        self.figures = {}
        # Each is a wrong answer, or a reason why the figures are invalid.
        self.failures = []
        # One list of CPUs for each further process of a benchmark.
        self.extra_cpus = []
        self.fleet_rate = self.scale_rate(
            options.nodes * FLEET_RATE_PER_NODE * options.cpus_per_node / FLEET_CPUS_PER_NODE
        )
        self.cluster = self.load = self.report = self.steal = self.threads = self.directory = None

    def scale_rate(self, write_rate):
        return max(1, round(write_rate * self.options.rate_factor * (SMALL_RATE_FACTOR if self.options.small else 1)))

    def scale_seconds(self, seconds):
        return max(1, round(seconds * self.options.duration_factor))

    def create_phase(self, name, seconds, rate_factor=1):
        """A phase at a multiple of the fleet's rate."""
        return Phase(name, self.scale_seconds(seconds), round(rate_factor * self.fleet_rate))

    def start_cluster(
        self,
        settings=(),
        spare_count=0,
        zone_count=0,
        generator_cpu_counts=None,
        extra_cpu_counts=(),
        advertised_host=None,
        prepare_nodes=lambda fixture: None,
    ):
        options = self.options
        node_count = options.nodes + spare_count
        generator_cpu_counts = generator_cpu_counts or [CPUS_PER_GENERATOR] * CLIENTS[options.client].generator_count
        cpu_counts = [options.cpus_per_node] * node_count + generator_cpu_counts
        cpus = allocate_cpus([*cpu_counts, *extra_cpu_counts], is_shared=options.small)
        cpus, self.extra_cpus = cpus[: len(cpu_counts)], cpus[len(cpu_counts) :]
        node_cpus, generator_cpus = cpus[:node_count], cpus[node_count:]
        self.create_directories()
        self.steal = host.StealMonitor({cpu for each in cpus for cpu in each})
        self.enter_context(repeat_in_background(STEAL_SAMPLE_SECONDS, self.steal.take_sample))
        if not options.skip_floor:
            log_progress("measuring the floor")
            self.figures |= host.measure_floor(
                *(self.directory / "probe", options.base_port, node_cpus, generator_cpus[0]),
                write_rate=self.scale_rate(host.PROBE_SERVER_COUNT * FLEET_RATE_PER_NODE),
                is_coordinated=options.client == "coordinated",
            )
        log_progress(f"starting {node_count} nodes of {options.server}")
        self.cluster = Cluster(
            options, self.directory, node_cpus, zone_count, settings, advertised_host=advertised_host
        )
        self.callback(self.cluster.close)
        prepare_nodes(self)
        self.cluster.start()
        self.threads = ThreadMonitor(self.cluster.nodes)
        self.enter_context(repeat_in_background(THREAD_SAMPLE_SECONDS, self.threads.take_sample))
        self.figures["aot_cache"] = int(self.cluster.operator_node.has_aot_cache())
        self.load = Load(options, self.directory / "output", generator_cpus, self.check_health)
        self.callback(self.load.close)

    def create_directories(self):
        self.directory = Path(tempfile.mkdtemp(prefix="weir-benchmark-", dir=self.options.data_directory)).resolve()
        self.callback(shutil.rmtree, self.directory)
        (self.directory / "data").mkdir()
        (self.directory / "output").mkdir()
        if self.options.output_directory:
            self.options.output_directory.mkdir(parents=True, exist_ok=True)
            saved_directory = tempfile.mkdtemp(prefix=f"{self.options.benchmark}-", dir=self.options.output_directory)
            log_progress(f"the logs and reports go to {saved_directory}")
            self.callback(
                shutil.copytree,
                *(self.directory / "output", saved_directory),
                ignore=shutil.ignore_patterns("history*"),
                dirs_exist_ok=True,
            )

    def check_health(self):
        self.cluster.require_running()
        free_bytes = shutil.disk_usage(self.directory).free
        if free_bytes < MIN_FREE_DISK_BYTES:
            raise BenchmarkError(f"only {free_bytes >> 20} MiB are free in {self.directory}; see --data-directory")

    def start_load(self, phases, *arguments, read_rate=None, vehicle_count=None):
        """The read rate and the vehicle count default to those of the fleet."""
        self.load.start(
            self.cluster.seeds,
            phases,
            [
                *("--workload", self.options.workload, "--distribution", self.options.distribution),
                *("--read-rate", self.fleet_rate // WRITES_PER_READ if read_rate is None else read_rate),
                *("--vehicles", vehicle_count or self.fleet_rate * REPORT_INTERVAL_SECONDS),
                *arguments,
            ],
        )

    def measure_healing_seconds(self, start_time):
        """Returns the time until every member has all writes from before start_time; infinite if the load ends first."""
        nodes = self.cluster.members
        while nodes := [node for node in nodes if node.get_sync_lag_seconds() > time.time() - start_time]:
            if self.load.has_ended():
                return math.inf
            time.sleep(SYNC_LAG_SAMPLE_SECONDS)
        return time.time() - start_time

    def finish_load(self):
        self.report = self.load.wait_for_report()
        self.cluster.require_running()
        self.figures["peak_rss_mib"] = max(node.get_peak_rss_mib() for node in self.cluster.nodes if node.process)
        for promise, verdict in self.report.verdicts.items():
            if verdict["status"] != "NOT_CHECKED":
                self.figures[f"promise_{promise}"] = verdict["status"]
                log_progress(f"promise {promise}: {verdict['status']}: {verdict['detail']}")
            is_skipped = promise == 1 and verdict["status"] == "NOT_CHECKED" and self.options.skip_read_back
            if promise in SAFETY_PROMISES and verdict["status"] != "PASS" and not is_skipped:
                self.failures.append(f"promise {promise} is {verdict['status']}: {verdict['detail']}")

    def add_phase_figures(self, *phase_names):
        for name in phase_names:
            phase = self.report.phases[name]
            self.figures |= {
                f"{name}_steal_percent": self.steal.get_steal_percent(*self.load.intervals[name]),
                f"{name}_accepted_percent": phase["writes"]["accepted_percent"],
                f"{name}_write_p999_ms": parse_latency(phase["writes"]["p999_ms"]),
                f"{name}_write_p99_ms": parse_latency(phase["writes"]["p99_ms"]),
            }

    def add_phase_details(self, name):
        """Adds further latencies and the costs, per acknowledged write."""
        phase, write_count = self.report.phases[name], self.report.get_acknowledged_count(name)
        self.add_phase_figures(name)
        self.figures |= {
            f"{name}_write_p50_ms": parse_latency(phase["writes"]["p50_ms"]),
            **({f"{name}_read_p99_ms": parse_latency(phase["reads"]["p99_ms"])} if phase["reads"]["offered"] else {}),
            f"{name}_max_send_lag_ms": phase["client"]["max_send_lag_ms"],
            f"{name}_client_sent_bytes": phase["client"]["traffic"]["sent_bytes"] / write_count,
            f"{name}_client_cpu_us": 1e6 * phase["client"]["cpu_seconds"] / write_count,
            **{
                f"{name}_{group}_cpu_us": 1e6 * cpu_seconds / write_count
                for group, cpu_seconds in self.threads.get_cpu_seconds(*self.load.intervals[name]).items()
            },
            f"{name}_server_cpu_us": 1e6 * phase["server"]["cpu_seconds"] / write_count,
        }

    def add_convergence_figures(self):
        """Convergence happened between these two times, by the generators' own history."""
        convergence = self.report.convergence
        is_confirmed = convergence["complete"] and not convergence["unconfirmed_count"]
        self.figures |= {
            "last_seen_behind_s": max(0, convergence["last_mismatch_seconds"]),
            "all_confirmed_s": convergence["elapsed_seconds"] if is_confirmed else float("inf"),
        }

    def move_to_end(self, *figure_names):
        for name in figure_names:
            self.figures[name] = self.figures.pop(name)
