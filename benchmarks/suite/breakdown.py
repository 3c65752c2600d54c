"""Where the nodes' time goes in the triple fault, from /proc and their metrics. See journal/time-breakdown.md."""

import math
import mmap
import os
import re
import statistics
import time
from collections import Counter, defaultdict
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path

from . import faults, host
from .cluster import HOST, HTTP
from .fixture import FLEET_RATE_PER_NODE
from .latency import get_healing_seconds, run_fault_phases
from .load import parse_latency
from .processes import repeat_in_background, run_in_background
from .threads import GROUP_PATTERNS, get_thread_group

FAULT_SECONDS = 60
SAMPLER_CPU_COUNT = 2
# Not a multiple of the nodes' batch interval of 2 ms.
WAIT_SAMPLE_SECONDS = 0.0173
METRICS_TIMEOUT_SECONDS = 0.5
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
DISK_PROBE_BLOCK_BYTES = 4 << 20
DISK_PROBE_SECONDS = 3
# The columns of /sys/dev/block/*/stat.
DISK_COLUMNS = {"read_sectors": 2, "writes": 4, "write_sectors": 6, "write_ms": 7, "busy_ms": 9}
SECTORS_PER_MB = 1e6 / 512
WAIT_STATES = ("epoll", "futex", "io")
RECOVERY_BYTE_METRICS = [f'weir_background_bytes_total{{class="{name}"}}' for name in ("handoff", "catch_up")]


def measure_disk_bandwidth(file):
    """Returns the MB/s of sequential direct writes, with one final sync."""
    with mmap.mmap(-1, DISK_PROBE_BLOCK_BYTES) as block:
        block.write(os.urandom(DISK_PROBE_BLOCK_BYTES))
        descriptor = os.open(file, os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
        start_time, byte_count = time.monotonic(), 0
        while time.monotonic() < start_time + DISK_PROBE_SECONDS:
            byte_count += os.write(descriptor, block)
        os.fdatasync(descriptor)
        elapsed_seconds = time.monotonic() - start_time
    os.close(descriptor)
    file.unlink()
    return byte_count / 1e6 / elapsed_seconds


def measure_limits(fixture):
    """Unlike the floor, the latency limit has one server per member and no batch interval."""
    options, node_cpus = fixture.options, [node.cpus for node in fixture.cluster.members]
    server_count = max(host.PROBE_SERVER_COUNT, options.nodes)
    figures = host.measure_floor(
        *(fixture.directory / "limit", options.base_port, node_cpus, fixture.cluster.spares[0].cpus),
        write_rate=fixture.scale_rate(server_count * FLEET_RATE_PER_NODE),
        is_coordinated=False,
        server_count=server_count,
        interval_micros=0,
    )
    fixture.figures |= {name.replace("floor", "limit"): value for name, value in figures.items()}


class Sampler:
    """series[source][second] has the cumulative counters and gauges of a source at that second since the epoch."""

    def __init__(self, fixture):
        self.fixture = fixture
        self.series = defaultdict(dict)
        # By process name and thread id. A thread that has ended keeps its last counters.
        self.threads = defaultdict(dict)
        self.wait_channels = {}
        self.wait_counts = defaultdict(Counter)
        device = fixture.directory.stat().st_dev
        self.disk_file = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")

    def start(self, stack):
        node_readers = [partial(self.read_metrics, node) for node in self.fixture.cluster.members]
        for read_source in (self.read_kernel_counters, self.read_status, *node_readers):
            stack.enter_context(run_in_background(partial(self.repeat_each_second, read_source)))
        stack.enter_context(repeat_in_background(WAIT_SAMPLE_SECONDS, self.read_wait_channels))

    def repeat_each_second(self, read_source, stop_event):
        os.sched_setaffinity(0, self.fixture.extra_cpus[0])
        while not stop_event.wait(1 - time.time() % 1):
            with suppress(OSError):
                read_source(round(time.time()))

    def read_wait_channels(self):
        """A thread's wchan names the kernel function in which it is blocked, or is 0 if the thread is runnable."""
        os.sched_setaffinity(0, self.fixture.extra_cpus[0])
        for (name, group), file in list(self.wait_channels.items()):
            with suppress(OSError):
                channel = file.read_text()
                state = "epoll" if "poll" in channel else "futex" if "futex" in channel else "io"
                self.wait_counts[name].update([f"{group}_samples"] + ([] if channel == "0" else [f"{group}_{state}"]))

    def read_kernel_counters(self, second):
        columns = self.disk_file.read_text().split()
        self.series["disk"][second] = {name: int(columns[index]) for name, index in DISK_COLUMNS.items()}
        for node in self.fixture.cluster.members:
            self.read_threads(node.name, node.process)
            self.series[node.name][second] = sum(self.threads[node.name].values(), Counter(self.wait_counts[node.name]))
        for process in self.fixture.load.processes[:1]:
            self.read_threads("generator", process)
            self.series["generator"][second] = {
                thread_id: counters["cpu"] for thread_id, counters in self.threads["generator"].items()
            }

    def read_threads(self, name, process):
        for directory in Path(f"/proc/{process.pid}/task").iterdir():
            with suppress(OSError):
                group = get_thread_group(directory)
                cpu, runqueue = (int(nanos) / 1e9 for nanos in (directory / "schedstat").read_text().split()[:2])
                counters = Counter({"cpu": cpu, f"{group}_cpu": cpu, f"{group}_runqueue": runqueue})
                if name != "generator" and group in ("loop", "log"):
                    # Threads are listed oldest first, and an unnamed thread inherits its creator's name.
                    self.wait_channels.setdefault((name, group), directory / "wchan")
                    system_ticks = (directory / "stat").read_text().rpartition(")")[2].split()[12]
                    counters[f"{group}_system"] = int(system_ticks) / TICKS_PER_SECOND
                self.threads[name][directory.name] = counters

    def read_metrics(self, node, second):
        with HTTP.open(f"http://{HOST}:{node.port + 1}/metrics", timeout=METRICS_TIMEOUT_SECONDS) as response:
            rows = re.findall(r"^([^#\s].*) (\S+)$", response.read().decode(), re.MULTILINE)
        metrics = {name: float(value) for name, value in rows}
        metrics["gc_seconds"] = sum(value for name, value in metrics.items() if name.startswith("jvm_gc_seconds"))
        self.series[f"{node.name}_metrics"][second] = metrics

    def read_status(self, second):
        for node in self.fixture.cluster.operator_node.send_request("GET", "/v1/status")["nodes"]:
            if node.get("report"):
                repair = node["report"]["repair"]
                self.series[f"{node['name']}_repair"][second] = {**repair, "partition_count": node["partition_count"]}

    def get_mean_rates(self, sources, seconds):
        """Returns each counter's increase per second, as the mean over the sources' samples of those seconds."""
        totals, sample_count = Counter(), 0
        for samples in (self.series[source] for source in sources):
            for second in seconds:
                if second in samples and second + 1 in samples:
                    sample_count += 1
                    totals.update(samples[second + 1])
                    totals.subtract(samples[second])
        return Counter({name: total / sample_count for name, total in totals.items()})

    def get_sample(self, source, second):
        """Returns the sample nearest to second."""
        samples = self.series[source]
        return samples[min(samples, key=lambda each: abs(each - second))]

    def find_completion_seconds(self, source, start_second, is_complete):
        """Returns the seconds from start_second until is_complete(sample, elapsed_seconds); infinite if it never is."""
        samples = {second - start_second: sample for second, sample in self.series[source].items()}
        return next((each for each, sample in samples.items() if each > 0 and is_complete(sample, each)), math.inf)

    def get_node_figures(self, nodes, seconds):
        """A percentage is of one thread's or one core's time, as the mean over nodes."""
        rates = self.get_mean_rates([node.name for node in nodes], seconds)
        metrics = self.get_mean_rates([f"{node.name}_metrics" for node in nodes], seconds)
        figures = {f"{group}_cpu_percent": 100 * rates[f"{group}_cpu"] for group in GROUP_PATTERNS}
        figures["loop_system_percent"] = 100 * rates["loop_system"]
        for group in ("loop", "log"):
            figures[f"{group}_runqueue_percent"] = 100 * rates[f"{group}_runqueue"]
            for state in WAIT_STATES:
                figures[f"{group}_{state}_percent"] = 100 * rates[f"{group}_{state}"] / (rates[f"{group}_samples"] or 1)
        return figures | {
            "gc_pause_percent": 100 * metrics["gc_seconds"],
            "syncs_per_second": metrics["weir_store_syncs_total"],
            "peer_received_mb_per_second": metrics["weir_peer_received_bytes_total"] / 1e6,
            "recovery_mb_per_second": sum(metrics[name] for name in RECOVERY_BYTE_METRICS) / 1e6,
        }

    def get_host_figures(self, seconds):
        disk, generator = self.get_mean_rates(["disk"], seconds), self.get_mean_rates(["generator"], seconds)
        loop_rates = [self.get_mean_rates([node.name], seconds)["loop_cpu"] for node in self.fixture.cluster.members]
        return {
            "busiest_loop_cpu_percent": 100 * max(loop_rates),
            "generator_cpu_percent": 100 * sum(generator.values()),
            "busiest_generator_thread_cpu_percent": 100 * max(generator.values(), default=0),
            "disk_busy_percent": disk["busy_ms"] / 10,
            "disk_write_mb_per_second": disk["write_sectors"] / SECTORS_PER_MB,
            "disk_read_mb_per_second": disk["read_sectors"] / SECTORS_PER_MB,
            "disk_write_latency_ms": disk["write_ms"] / (disk["writes"] or 1),
        }

    def list_completion_seconds(self, node, fault_second, healing_second):
        """Returns the seconds until the node's first full rebuild in the fault, and its three healing times."""
        first = self.get_sample(f"{node.name}_repair", fault_second)
        find_healing_seconds = partial(self.find_completion_seconds, f"{node.name}_metrics", healing_second)
        return {
            "rebuild": self.find_completion_seconds(
                *(f"{node.name}_repair", fault_second),
                lambda sample, _: sample["trees_rebuilt"] - first["trees_rebuilt"] >= first["partition_count"],
            ),
            "handoff": find_healing_seconds(lambda sample, elapsed: sample["weir_hint_age_seconds"] <= elapsed),
            "catch_up": find_healing_seconds(lambda sample, elapsed: sample["weir_sync_lag_seconds"] <= elapsed),
            "transfer": find_healing_seconds(lambda sample, _: sample["weir_ring_transfers"] == 0),
        }


def add_breakdown_figures(fixture, sampler, fault_names):
    figures, report, intervals = fixture.figures, fixture.report, fixture.load.intervals
    members = fixture.cluster.members
    slow_node = members[2]
    other_nodes = [node for node in members if node is not slow_node]

    def add_figures(prefix, values):
        figures.update({f"{prefix}_{name}": value for name, value in values.items()})

    def add_time_figures(prefix, seconds):
        add_figures(prefix, sampler.get_node_figures(other_nodes, seconds) | sampler.get_host_figures(seconds))

    healing_second = intervals["healing"][0]
    p99_by_second = {round(int(row["epoch_ms"]) / 1000): parse_latency(row["write_p99_ms"]) for row in report.timeline}
    for name in ("healthy", *fault_names, "healing"):
        seconds = range(*intervals[name])
        if name == "healing":
            seconds = seconds[: math.ceil(min(len(seconds), figures["all_confirmed_s"]))]
        fixture.add_phase_details(name)
        figures[f"{name}_read_p50_ms"] = parse_latency(report.phases[name]["reads"]["p50_ms"])
        figures[f"{name}_slowest_reply_ms"] = report.phases[name]["writes"]["slowest_reply_ms"]
        add_time_figures(f"{name}_mean", seconds)
        add_figures(f"{name}_slow_node", sampler.get_node_figures([slow_node], seconds))
        sorted_seconds = sorted(seconds, key=p99_by_second.get)
        worst_seconds = sorted_seconds[-math.ceil(len(seconds) / 10) :]
        add_time_figures(f"{name}_worst_tenth", worst_seconds)
        figures[f"{name}_median_second_p99_ms"] = p99_by_second[sorted_seconds[len(seconds) // 2]]
        figures[f"{name}_worst_tenth_p99_ms"] = statistics.median(map(p99_by_second.get, worst_seconds))
        figures[f"{name}_worst_seconds"] = ",".join(str(second - seconds[0]) for second in worst_seconds)
    completions = [
        sampler.list_completion_seconds(node, intervals[fault_names[0]][0], healing_second) for node in members
    ]
    for task in completions[0]:
        figures[f"{task}_seconds_by_node"] = ",".join(str(each[task]) for each in completions)
    figures["hints_by_node"] = ",".join(
        f"{sampler.get_sample(f'{node.name}_metrics', healing_second)['weir_hints']:.0f}" for node in members
    )
    for name, phase in report.phases.items():
        for operation in ("writes", "reads"):
            add_figures(f"{name}_failed_{operation}", phase[operation]["errors"])


def measure_time_breakdown(fixture):
    """Where the nodes' time goes before, in and after the triple fault, and when each node finishes its repair."""
    options = fixture.options
    factors = sorted(set(options.steps))
    steps = [fixture.create_phase(f"x{factor:g}", FAULT_SECONDS / len(factors), factor) for factor in factors]

    def measure_host(_):
        fixture.figures["disk_limit_mb_per_second"] = measure_disk_bandwidth(fixture.directory / "bandwidth")
        if not options.skip_floor:
            measure_limits(fixture)

    fixture.start_cluster(
        faults.SETTINGS, spare_count=1, extra_cpu_counts=[SAMPLER_CPU_COUNT], prepare_nodes=measure_host
    )
    sampler = Sampler(fixture)
    with ExitStack() as stack:
        sampler.start(stack)
        run_fault_phases(
            fixture,
            steps,
            healing_seconds=get_healing_seconds(fixture),
            arguments=["--zipf-exponent", options.zipf_exponent],
        )
    fixture.add_phase_figures("start")
    add_breakdown_figures(fixture, sampler, [step.name for step in steps])
