"""Saves and loads the results of each system, and formats them as Markdown."""

import json
from dataclasses import asdict, dataclass
from typing import Optional

P99_LIMIT_MS = 50
WORKLOADS = ("latest", "history")
FIGURE_COLUMNS = ["Writes/s", "Accepted", "p50 (ms)", "p99 (ms)", "Server CPU per write (µs)", "Client CPUs"]


@dataclass
class Measurement:
    """Writes in one interval. Misses rank slowest; a percentile that falls on one is None."""

    seconds: float
    accepted_writes: int
    missed_writes: int
    p50_ms: Optional[float]
    p99_ms: Optional[float]
    server_cpu_seconds: Optional[float] = None
    client_cpu_seconds: Optional[float] = None


@dataclass
class Phase:
    """A trial for the peak, which has the name of its workload, or the open-loop phase `healthy` or `fault`."""

    name: str
    concurrency: int
    writes: Measurement
    writes_by_second: list[Measurement]


@dataclass
class Result:
    system: str
    payload: str
    bytes_per_report: float
    fixed_mib_per_node: float
    fault_description: str
    write_rate: int
    phases: list[Phase]

    def list_writes(self, phase_name):
        return [phase.writes for phase in self.phases if phase.name == phase_name]


def get_result_file(output_directory, system, payload):
    return output_directory / f"{payload}-{system}" / "result.json"


def save_result(output_directory, result):
    get_result_file(output_directory, result.system, result.payload).write_text(json.dumps(asdict(result)))


def load_results(output_directory):
    def parse_phase(phase):
        seconds = [Measurement(**row) for row in phase["writes_by_second"]]
        return Phase(phase["name"], phase["concurrency"], Measurement(**phase["writes"]), seconds)

    records = [json.loads(file.read_text()) for file in sorted(output_directory.glob("*/result.json"))]
    return [Result(**{**record, "phases": list(map(parse_phase, record["phases"]))}) for record in records]


def format_quotient(dividend, divisor, template):
    return template.format(dividend / divisor) if divisor else "n/a"


def format_latency(latency_ms):
    return "miss" if latency_ms is None else f"{latency_ms:,.1f}"


def format_figures(writes):
    return [
        format_quotient(writes.accepted_writes, writes.seconds, "{:,.0f}"),
        format_quotient(writes.accepted_writes, writes.accepted_writes + writes.missed_writes, "{:.3%}"),
        *map(format_latency, (writes.p50_ms, writes.p99_ms)),
        format_quotient(writes.server_cpu_seconds, writes.accepted_writes / 1e6, "{:,.0f}"),
        format_quotient(writes.client_cpu_seconds, writes.seconds, "{:.1f}"),
    ]


def format_table(title, columns, rows):
    lines = ["| " + " | ".join(row) + " |" for row in [columns, ["---"] * len(columns), *rows]]
    return f"## {title}\n\n" + "\n".join(lines) + "\n"


def format_peak(trials):
    rates = [each.accepted_writes / each.seconds for each in trials if each.p99_ms and each.p99_ms <= P99_LIMIT_MS]
    return f"{max(rates):,.0f}" if rates else "none"


def format_summary(results):
    columns = ["System", "Values", *(f"Peak of {name} (writes/s at a p99 of {P99_LIMIT_MS} ms)" for name in WORKLOADS)]
    columns += ["Healthy p99 (ms)", "Fault p99 (ms)", "Bytes per report and copy", "Fixed MiB per node"]
    rows = [
        [
            *(result.system.title(), result.payload),
            *(format_peak(result.list_writes(workload)) for workload in WORKLOADS),
            *(format_latency(result.list_writes(name)[0].p99_ms) for name in ("healthy", "fault")),
            *(f"{result.bytes_per_report:,.0f}", f"{result.fixed_mib_per_node:,.0f}"),
        ]
        for result in results
    ]
    return format_table("Summary", columns, rows)


def format_phases(results):
    rows = [
        [result.system.title(), result.payload, phase.name, f"{phase.concurrency:,}", *format_figures(phase.writes)]
        for result in results
        for phase in result.phases
    ]
    return format_table("All phases", ["System", "Values", "Phase", "Limit in flight", *FIGURE_COLUMNS], rows)
