"""The measurements, which are the same for every system."""

import json
import os
import shutil
import subprocess
from contextlib import ExitStack
from pathlib import Path

from suite.fixture import MIN_FREE_DISK_BYTES
from suite.cluster import REPLICA_COUNT
from suite.processes import LOG_TAIL_CHARACTERS, BenchmarkError, log_progress, repeat_in_background

from .programs import get_generator_class_path
from .results import P99_LIMIT_MS, WORKLOADS, Measurement, Phase, Result, format_figures

# The fleet's share of 6 nodes.
VEHICLE_COUNT = 200_000
OPEN_LOOP_CONCURRENCY = 180_000
MIN_CONCURRENCY, MAX_CONCURRENCY = 24, 65_536


def get_cpu_seconds(processes):
    rows = (Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split() for process in processes)
    # User and system time, also of ended children.
    return sum(int(ticks) for row in rows for ticks in row[11:15]) / os.sysconf("SC_CLK_TCK")


def choose_concurrency(trial):
    """Aims at 90% of the p99 limit, since the latency of a saturated system is proportional to its concurrency."""
    factor = 0.9 * P99_LIMIT_MS / trial.writes.p99_ms if trial.writes.p99_ms else 0
    return min(MAX_CONCURRENCY, max(MIN_CONCURRENCY, round(trial.concurrency * min(2, max(0.5, factor)))))


class Session(ExitStack):
    """One load generator on one new cluster."""

    def __init__(self, name, payload, system, client_cpus):
        super().__init__()
        self.name, self.payload, self.system, self.options = name, payload, system, system.options
        self.log_file = system.directory / "output/generator.log"
        heap_size = "1g" if self.options.small else "8g"
        command = ["taskset", "-c", ",".join(map(str, client_cpus)), "java", f"-Xms{heap_size}", f"-Xmx{heap_size}"]
        command += ["-XX:+UseParallelGC", "-XX:+AlwaysPreTouch", "-XX:+UseTransparentHugePages", "-XX:-UsePerfData"]
        command += [
            f"-Djava.io.tmpdir={system.directory}",
            "-Dslf4j.provider=org.slf4j.helpers.NOP_FallbackServiceProvider",
        ]
        command += ["-cp", get_generator_class_path(self.options.cache_directory, name), "LoadGenerator", name, payload]
        command += [str(VEHICLE_COUNT), ",".join(f"{host}:{port}" for host, port in system.list_addresses())]
        with open(self.log_file, "w") as log:
            self.generator = subprocess.Popen(
                command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log, bufsize=0
            )
        self.enter_context(self.generator)
        self.callback(self.generator.kill)

    def run_phase(self, name, workload, concurrency, seconds=0, **load):
        plan = {"workload": workload, "concurrency": concurrency, **load}
        plan["seconds"] = max(1, round(seconds * self.options.duration_factor))
        groups = {"server_cpu_seconds": self.system.processes, "client_cpu_seconds": [self.generator]}
        start_seconds = {group: get_cpu_seconds(processes) for group, processes in groups.items()}
        self.generator.stdin.write(json.dumps(plan).encode() + b"\n")
        line = self.generator.stdout.readline()
        self.system.require_running()
        if not line:
            raise BenchmarkError(f"the generator exited:\n{self.log_file.read_text()[-2 * LOG_TAIL_CHARACTERS:]}")
        if shutil.disk_usage(self.system.directory).free < MIN_FREE_DISK_BYTES:
            raise BenchmarkError(f"the disk of {self.system.directory} is nearly full; see --data-directory")
        cpu_seconds = {group: get_cpu_seconds(groups[group]) - start_seconds[group] for group in groups}
        reply = json.loads(line)
        writes = Measurement(**reply["writes"], **cpu_seconds)
        log_progress(
            f"{self.name} {self.payload} {name}, {concurrency} in flight: {' | '.join(format_figures(writes))}"
        )
        return Phase(name, concurrency, writes, [Measurement(**row) for row in reply["writes_by_second"]])

    def measure_disk(self):
        """Returns the bytes per report and copy, and the MiB of fixed files per node."""
        options, system = self.options, self.system
        writes = self.run_phase("fill", "history", system.initial_concurrency, write_count=options.reports).writes
        system.compact_data()
        total_bytes, fixed_bytes = system.get_disk_bytes()
        copy_count = REPLICA_COUNT * max(1, writes.accepted_writes)
        return (total_bytes - fixed_bytes) / copy_count, fixed_bytes / len(system.node_cpus) / 2**20

    def measure_peak(self, workload):
        trials, concurrency = [], self.system.initial_concurrency
        for _ in range(self.options.trials):
            trials.append(self.run_phase(workload, workload, concurrency, self.options.trial_seconds))
            concurrency = choose_concurrency(trials[-1])
        return trials

    def measure_slow_disk(self):
        def run_open_loop(name, seconds):
            return self.run_phase(name, "latest", OPEN_LOOP_CONCURRENCY, seconds, write_rate=self.options.rate)

        self.system.prepare_slow_disk()
        run_open_loop("warmup", 15)
        healthy = run_open_loop("healthy", 10)
        with ExitStack() as faults:
            if self.options.with_repair:
                faults.enter_context(repeat_in_background(1, self.system.run_repair))
            faults.enter_context(self.system.delay_syncs(self.options.sync_delay_ms))
            return [healthy, run_open_loop("fault", 20)]

    def measure_all(self):
        report_bytes, fixed_mib = self.measure_disk()
        self.run_phase("warmup", "latest", self.system.initial_concurrency, self.system.warmup_seconds)
        phases = [trial for workload in WORKLOADS for trial in self.measure_peak(workload)]
        phases += self.measure_slow_disk()
        fault = f"syncs of one node take {self.options.sync_delay_ms} ms longer"
        fault += ", full repair" if self.options.with_repair else ""
        return Result(self.name, self.payload, report_bytes, fixed_mib, fault, self.options.rate, phases)
