"""The time breakdown of a finished test, as Markdown tables and figures."""

import gzip
import json
import math
import re
import subprocess
import tempfile
from collections import Counter
from pathlib import Path

from suite.load import parse_latency
from suite.processes import BenchmarkError, create_environment

from .plan import PLAN_FILE, PROBE_MODES, PROBE_SECONDS, PROBE_WARMUP_SECONDS, Plan
from .sampler import load_samples

MAX_QUIET_STEAL_SHARE = 0.1
UNREPORTED_PHASES = ("warmup", "prepare", "check")
LAST_NODE_COUNT = 3
# Milliseconds per second, which print as percent of one core.
SHARES = {
    "loop": "Event loop",
    "loop_system": "Of which kernel",
    "log": "Log thread",
    "scan": "Scan threads",
    "storage": "Other threads of Weir",
    "compiler": "Compilers",
    "gc": "Collector",
    "process": "The whole process",
    "proxy": "Of which the proxy",
    "outside": "Network and all else outside the process",
    "steal": "Steal time",
    "idle": "Idle",
    "loop_runqueue": "The loop waits for a core",
    "process_runqueue": "Any thread waits for a core",
    "disk_busy": "Disk busy",
}
SERVER_SHARES = tuple(name for name in SHARES if name != "proxy")
GENERATOR_SHARES = ("process", "proxy", "outside", "steal", "idle", "process_runqueue")
RATES = ("replica_writes", "hint_writes", "syncs", "socket_writes", "peer_frames", "peer_bytes", "disk_kib")


def format_cell(value):
    if isinstance(value, (tuple, list)):
        return "; ".join(map(format_cell, value))
    if isinstance(value, float):
        if value == math.inf:
            return "miss"
        return f"{value:.0f}" if abs(value) >= 100 else f"{value:.1f}"
    return str(value)


def print_table(header, rows):
    print("\n| " + " | ".join(header) + " |\n" + "|---" * len(header) + "|")
    for row in rows:
        print("| " + " | ".join(map(format_cell, row)) + " |")


def get_spread(values):
    """Returns the median, the 90th percentile and the maximum."""
    values = sorted(values)
    return tuple(values[math.ceil(share * len(values)) - 1] for share in (0.5, 0.9, 1))


def get_percentiles(histogram):
    """Returns the p50 and the p99 of a Counter of latencies."""
    latencies = sorted(histogram.elements())
    return tuple(latencies[int(share * len(latencies))] for share in (0.5, 0.99)) if latencies else "none"


def get_latencies(requests):
    return parse_latency(requests["p50_ms"]), parse_latency(requests["p99_ms"])


class Report:
    """directories has one output directory per machine, in the machines' order."""

    def __init__(self, directories, launcher):
        self.directories, self.launcher = directories, launcher
        self.plan = Plan.load(next(each for each in directories if (each / PLAN_FILE).exists()))
        if len(directories) != self.plan.generators.stop:
            raise BenchmarkError(f"expected {self.plan.generators.stop} directories, got {len(directories)}")
        self.samples = list(map(load_samples, directories))
        self.figures = {}
        # Each is a wrong answer, or a reason why the figures are invalid.
        self.failures = [f"machine {index} has no samples" for index, each in enumerate(self.samples) if not each]

    def get_rates(self, index, interval):
        """Returns each counter's increase per second. A counter that falls was reset by a restart."""
        window = [sample for time, sample in sorted(self.samples[index].items()) if interval[0] <= time <= interval[1]]
        rates = Counter()
        for name in (*SHARES, *RATES, "busy"):
            values = [(sample["time"], sample[name]) for sample in window if name in sample]
            if len(values) > 1:
                increase = sum(max(0, after - before) for (_, before), (_, after) in zip(values, values[1:]))
                rates[name] = increase / (values[-1][0] - values[0][0])
        rates["outside"] = max(0, rates["busy"] - rates["process"])
        return rates

    def get_steal_share(self, index, interval):
        cpu_count = next((sample["cpu_count"] for sample in self.samples[index].values()), 1)
        return self.get_rates(index, interval)["steal"] / 1000 / cpu_count

    def list_quiet_generators(self, indexes, interval):
        return [index for index in indexes if self.get_steal_share(index, interval) <= MAX_QUIET_STEAL_SHARE]

    def merge_results(self, run, indexes):
        with tempfile.TemporaryDirectory() as parent:
            for index in indexes:
                results = gzip.decompress((self.directories[index] / f"{run.name}.results.json.gz").read_bytes())
                Path(parent, str(index)).mkdir()
                Path(parent, str(index), "results.json").write_bytes(results)
            command = [self.launcher, "bench", "merge", "--json", *Path(parent).iterdir()]
            merge = subprocess.run(command, capture_output=True, text=True, env=create_environment(), timeout=300)
        if not merge.stdout:
            raise BenchmarkError(f"cannot merge the results of {run.name}: {merge.stderr}")
        return json.loads(merge.stdout)

    def print_floor(self):
        rows = []
        for mode in PROBE_MODES:
            histograms = {}
            for index in self.plan.generators:
                text = (self.directories[index] / f"probe-{mode}.log").read_text()
                pairs = re.findall(r"([\w.-]+):(\d+)", text.partition("histogram=")[2])
                if pairs:
                    histograms[index] = Counter({float(latency): int(count) for latency, count in pairs})
            start_time = self.plan.get_probe_time(mode) + PROBE_WARMUP_SECONDS
            quiet_indexes = self.list_quiet_generators(histograms, (start_time, start_time + PROBE_SECONDS))
            row = [mode]
            for indexes in (histograms, quiet_indexes):
                row += [len(indexes), get_percentiles(sum(map(histograms.get, indexes), Counter()))]
            rows.append(row)
        print_table(["Floor", "Generators", "p50; p99 ms", "Quiet generators", "p50; p99 ms"], rows)

    def print_requests(self, run, summary, indexes):
        columns = {}
        for position, phase in enumerate(summary["phases"]):
            name, writes = phase["name"], phase["writes"]
            if name in UNREPORTED_PHASES:
                continue
            quiet_indexes = self.list_quiet_generators(indexes, run.intervals[name])
            quiet = phase if quiet_indexes == indexes else None
            if quiet_indexes and not quiet:
                quiet = self.merge_results(run, quiet_indexes)["phases"][position]
            write_count = max(1, writes["ok"] + writes["hinted"])
            nodes = (*self.plan.servers, *self.plan.spares)
            server_ms = sum(self.get_rates(index, run.intervals[name])["process"] for index in nodes)
            server_cpu_us = 1000 * server_ms * phase["seconds"] / write_count * len(indexes) / len(self.plan.generators)
            columns[name] = {
                "Writes accepted, %": f"{math.floor(1000 * writes['accepted_percent']) / 1000}",
                "Of which hinted, %": 100 * writes["hinted"] / write_count,
                "Write p50; p99 ms": get_latencies(writes),
                "Slowest result, ms": writes["slowest_reply_ms"],
                "Read p50; p99 ms": get_latencies(phase["reads"]),
                "Quiet generators": len(quiet_indexes),
                "Their write p50; p99 ms": get_latencies(quiet["writes"]) if quiet else "",
                "Their read p50; p99 ms": get_latencies(quiet["reads"]) if quiet else "",
                "Server CPU per write, µs": server_cpu_us,
                "Generator CPU per write, µs": 1e6 * phase["client"]["cpu_seconds"] / write_count,
                "Client bytes per write": phase["client"]["traffic"]["sent_bytes"] / write_count,
            }
            self.figures[f"{run.name}_{name}_server_cpu_us"] = server_cpu_us
            self.figures[f"{run.name}_{name}_write_p99_ms"] = parse_latency(writes["p99_ms"])
            if quiet:
                self.figures[f"{run.name}_{name}_quiet_write_p99_ms"] = parse_latency(quiet["writes"]["p99_ms"])
        labels = next(iter(columns.values()))
        print_table(["Requests", *columns], [[label, *(each[label] for each in columns.values())] for label in labels])

    def print_generators(self, run, indexes):
        name = "fault" if "fault" in run.intervals else "healthy"
        rows = []
        for index in indexes:
            summary = json.loads((self.directories[index] / f"{run.name}.summary.json").read_text())
            phase = next(phase for phase in summary["phases"] if phase["name"] == name)
            rows.append(
                [
                    index,
                    100 * self.get_steal_share(index, run.intervals[name]),
                    self.get_rates(index, run.intervals[name])["process_runqueue"] / 10,
                    phase["client"]["max_send_lag_ms"],
                    get_latencies(phase["writes"]),
                ]
            )
        header = ["Steal time, %", "Waits for a core, %", "Latest send, ms", "Write p50; p99 ms"]
        print_table([f"Generator in `{name}`", *header], rows)

    def find_healing_seconds(self, index, metric_name, run):
        """Returns when the age in that metric first reached back no further than the end of the faults."""
        start_time, end_time = run.intervals["healing"][0], self.plan.get_deadline(run)
        return next(
            (
                time - start_time
                for time, sample in sorted(self.samples[index].items())
                if start_time < time <= end_time and 0 <= sample.get(metric_name, math.inf) <= time - start_time
            ),
            math.inf,
        )

    def print_healing(self, run):
        rows = []
        for label, metric_name in ("Has all earlier writes", "sync_lag"), ("Has delivered its hints", "hint_age"):
            seconds = {index: self.find_healing_seconds(index, metric_name, run) for index in self.plan.servers}
            last_nodes = ", ".join(
                f"n{index} ({100 * self.get_steal_share(index, run.intervals['healing']):.0f})"
                for index in sorted(seconds, key=seconds.get, reverse=True)[:LAST_NODE_COUNT]
            )
            rows.append([label, *get_spread(seconds.values()), sum(each > 60 for each in seconds.values()), last_nodes])
            self.figures[f"{run.name}_last_{metric_name}_s"] = max(seconds.values())
        print_table(["Seconds until a node", "Half", "90%", "Last", "Over 60 s", "Last nodes (steal time, %)"], rows)

    def print_machines(self, run, title, indexes, share_names, rate_names):
        names = [name for name in run.intervals if name not in UNREPORTED_PHASES]
        phases = [[self.get_rates(index, run.intervals[name]) for index in indexes] for name in names]
        rows = [
            [SHARES[name], *(get_spread(round(rates[name] / 10) for rates in phase) for phase in phases)]
            for name in share_names
        ]
        rows += [
            [f"{name}/s", *(get_spread(round(rates[name]) for rates in phase) for phase in phases)]
            for name in rate_names
        ]
        print_table([f"{title}, % of a core: median; 90%; highest", *names], rows)

    def print_run(self, run):
        plan = self.plan
        print(f"\n## {run.name}")
        indexes = [i for i in plan.generators if (self.directories[i] / f"{run.name}.summary.json").exists()]
        if len(indexes) < len(plan.generators):
            self.failures.append(f"{run.name}: only the generators {indexes} have results")
        if indexes:
            summary = self.merge_results(run, indexes)
            self.print_requests(run, summary, indexes)
            self.print_generators(run, indexes)
            print()
            for verdict in summary["verdicts"]:
                print(f"- Promise {verdict['promise']}: {verdict['status']}: {verdict['detail'][:400]}")
                if verdict["promise"] <= 2 and verdict["status"] == "FAIL":
                    self.failures.append(f"{run.name}: promise {verdict['promise']} failed")
        if run.scenario == "fault":
            file = self.directories[plan.get_spare(run)] / f"{run.name}.faults.json"
            evidence = json.loads(file.read_text()) if file.exists() else {}
            print(f"- Faults: {evidence}")
            if not evidence or not all(evidence.values()):
                self.failures.append(f"{run.name}: the fault was incomplete: {evidence}")
        if "healing" in run.intervals:
            self.print_healing(run)
        self.print_machines(run, "Servers", plan.servers, SERVER_SHARES, RATES)
        self.print_machines(run, "Generators", plan.generators, GENERATOR_SHARES, ())

    def print_all(self):
        print(f"# {self.plan.server_count} servers, {self.plan.write_rate} {self.plan.payload} writes/s")
        if self.plan.has_floor:
            self.print_floor()
        for run in self.plan.runs:
            self.print_run(run)
        print()
        for name, value in self.figures.items():
            print(f"{name}={value:.1f}")
