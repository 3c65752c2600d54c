"""Saves and loads the results of each system, and formats them as Markdown."""

import json
from dataclasses import asdict, dataclass

from .common import WORKLOADS, Measurement, Phase, Trial

P99_LIMIT_MS = 50
FIGURE_COLUMNS = ["Writes/s", "Accepted", "p50 (ms)", "p99 (ms)", "Server CPU per write (µs)", "Client CPUs"]


@dataclass
class Timeline:
    fault_description: str
    write_rate: int
    phases: list[Phase]


def get_result_file(output_directory, system, measurement):
    return output_directory / system / f"{measurement}.json"


def save_trials(output_directory, system, trials):
    for workload in {trial.workload for trial in trials}:
        records = [asdict(trial) for trial in trials if trial.workload == workload]
        get_result_file(output_directory, system, workload).write_text(json.dumps(records, indent=2))


def save_timeline(output_directory, system, timeline):
    get_result_file(output_directory, system, "timeline").write_text(json.dumps(asdict(timeline)))


def load_trials(output_directory, systems):
    """Returns the saved trials by (workload, system)."""
    return {
        (workload, system): [
            Trial(workload, record["concurrency"], Measurement(**record["writes"]))
            for record in json.loads(result_file.read_text())
        ]
        for workload in WORKLOADS
        for system in systems
        if (result_file := get_result_file(output_directory, system, workload)).exists()
    }


def load_timelines(output_directory, systems):
    """Returns the saved timelines by system."""
    return {
        system: parse_timeline(json.loads(result_file.read_text()))
        for system in systems
        if (result_file := get_result_file(output_directory, system, "timeline")).exists()
    }


def parse_timeline(record):
    phases = [
        Phase(phase["name"], Measurement(**phase["writes"]), [Measurement(**row) for row in phase["writes_by_second"]])
        for phase in record["phases"]
    ]
    return Timeline(record["fault_description"], record["write_rate"], phases)


def get_write_rate(trial):
    return trial.writes.accepted_writes / trial.writes.seconds


def is_within_p99_limit(trial):
    return trial.writes.p99_ms is not None and trial.writes.p99_ms <= P99_LIMIT_MS


def format_quotient(dividend, divisor, template):
    return template.format(dividend / divisor) if dividend is not None and divisor else "n/a"


def format_figures(writes):
    return [
        format_quotient(writes.accepted_writes, writes.seconds, "{:,.0f}"),
        format_quotient(writes.accepted_writes, writes.accepted_writes + writes.missed_writes, "{:.3%}"),
        *("miss" if latency_ms is None else f"{latency_ms:,.1f}" for latency_ms in (writes.p50_ms, writes.p99_ms)),
        format_quotient(writes.server_cpu_seconds, writes.accepted_writes / 1e6, "{:,.0f}"),
        format_quotient(writes.client_cpu_seconds, writes.seconds, "{:.1f}"),
    ]


def format_table(title, columns, rows):
    lines = ["| " + " | ".join(row) + " |" for row in [columns, ["---"] * len(columns), *rows]]
    return f"## {title}\n\n" + "\n".join(lines) + "\n"


def format_peaks(trials):
    rows = []
    for workload in WORKLOADS:
        for label, is_eligible in ((f"p99 ≤ {P99_LIMIT_MS} ms", is_within_p99_limit), ("any p99", lambda trial: True)):
            weir_rate, cassandra_rate = (
                max(map(get_write_rate, filter(is_eligible, trials.get((workload, system), []))), default=None)
                for system in ("weir", "cassandra")
            )
            rates = [format_quotient(rate, 1, "{:,.0f}") for rate in (weir_rate, cassandra_rate)]
            rows.append([workload, label, *rates, format_quotient(weir_rate, cassandra_rate, "{:.1f}x")])
    return format_table("Peak writes/s", ["Workload", "Condition", "Weir", "Cassandra", "Ratio"], rows)


def format_report(trials, timelines):
    sections = []
    if trials:
        rows = [
            [workload, system.title(), f"{trial.concurrency:,}", *format_figures(trial.writes)]
            for (workload, system), system_trials in trials.items()
            for trial in system_trials
        ]
        sections.append(format_peaks(trials))
        sections.append(format_table("All trials", ["Workload", "System", "In flight", *FIGURE_COLUMNS], rows))
    for system, timeline in timelines.items():
        title = f"{system.title()} at {timeline.write_rate:,} writes/s; fault: {timeline.fault_description}"
        rows = [[phase.name, *format_figures(phase.writes)] for phase in timeline.phases]
        sections.append(format_table(title, ["Phase", *FIGURE_COLUMNS], rows))
    return "\n".join(sections)
