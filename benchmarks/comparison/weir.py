"""Measures Weir through `bin/weir`."""

import csv
import json
import shutil
import subprocess
import tempfile
from pathlib import Path

from . import common
from .common import Measurement, Phase, Trial, log_progress, run_command

# New keys fill a test disk at about 0.7 GB/s, so their warm-up ends before the JIT compiler does.
TRIAL_WARMUP_SECONDS = {"latest": 75, "history": 30}
TIMELINE_WARMUP_SECONDS = 40
# These phases of the demo test other promises, and have no counterpart in the Cassandra run.
OMITTED_PHASES = ("warmup", "destroyed")


def convert_phase_report(phase):
    writes = phase["writes"]
    return Measurement(
        seconds=phase["seconds"],
        accepted_writes=writes["accepted"],
        missed_writes=writes["offered"] - writes["accepted"],
        p50_ms=writes["p50_ms"],
        p99_ms=writes["p99_ms"],
        server_cpu_seconds=phase["server"] and phase["server"]["cpu_seconds"],
        client_cpu_seconds=phase["client"]["cpu_seconds"],
    )


def convert_timeline_row(row):
    accepted_writes = int(row["writes_accepted"])
    p50_ms, p99_ms = (None if row[name] == "miss" else float(row[name]) for name in ("write_p50_ms", "write_p99_ms"))
    return Measurement(1, accepted_writes, int(row["writes_offered"]) - accepted_writes, p50_ms, p99_ms)


class Weir:
    fault_description = "full repair, one slow disk, hung transfers"

    def __init__(self, options, data_directory, output_directory):
        self.options = options
        self.launcher = options.weir_directory.resolve() / "bin/weir"
        self.data_directory = data_directory
        self.cluster_directory = data_directory / "cluster"
        self.output_directory = output_directory

    def close(self):
        """Stops the cluster of the current trial, if any, and deletes its data."""
        if (self.cluster_directory / "cluster.json").exists():
            run_command(self.launcher, "cluster", "stop", "--dir", self.cluster_directory, stdout=subprocess.DEVNULL)
            shutil.rmtree(self.cluster_directory)

    def run_load(self, name, cpus, *arguments):
        """Runs `weir bench` or `weir demo`, and returns the directory of its results."""
        log_progress(f"weir: {name}")
        run_directory = Path(tempfile.mkdtemp(prefix=f"{name}-", dir=self.output_directory))
        with open(run_directory / "output.log", "w") as log_file:
            command = ["taskset", "-c", cpus, self.launcher, *arguments, "--output-directory", run_directory]
            exit_status = run_command(*command, check=False, stdout=log_file, stderr=log_file).returncode
        for history_file in run_directory.glob("history*"):
            history_file.unlink()
        # A failed promise also gives a nonzero status; its figures are results all the same.
        if exit_status:
            log_progress(f"weir: {name} exited with status {exit_status}; see {log_file.name}")
        return run_directory

    def measure_peaks(self, workloads):
        return [self.run_trial(workload, level) for workload in workloads for level in self.options.weir_concurrency]

    def run_trial(self, workload, concurrency):
        """Uses a new cluster, because the trials together would write more than a test disk holds."""
        run_command(self.launcher, "train", "--dir", self.data_directory, stdout=subprocess.DEVNULL)
        run_command(
            *(self.launcher, "cluster", "start", "--dir", self.cluster_directory),
            *("--nodes", common.NODE_COUNT, "--base-port", self.options.base_port),
            *("--cpus-per-node", common.CPUS_PER_NODE, "--first-cpu", self.options.first_cpu),
            stdout=subprocess.DEVNULL,
        )
        run_directory = self.run_load(
            f"{workload}-{concurrency}",
            self.options.client_cpus,
            *("bench", "--host", f"127.0.0.1:{self.options.base_port}", "--skip-read-back"),
            *("--workload", workload, "--concurrency", concurrency, "--read-rate", 0),
            *("--threads", common.CLIENT_CPU_COUNT // 2, "--client-threads", common.CLIENT_CPU_COUNT // 2),
            *("--vehicles", common.KEY_COUNT, "--value-size", common.VALUE_BYTES),
            *("--duplicate-share", 0, "--reorder-share", 0, "--shared-share", 0),
            *("--phase", f"warmup:{TRIAL_WARMUP_SECONDS[workload]},healthy:{self.options.trial_seconds}"),
        )
        self.close()
        phases = json.loads((run_directory / "summary.json").read_text())["phases"]
        return Trial(workload, concurrency, convert_phase_report(phases[-1]))

    def measure_timeline(self):
        run_directory = self.run_load(
            "timeline",
            self.options.all_cpus,
            *("demo", "--dir", self.data_directory, "--base-port", self.options.base_port),
            *("--workload", "latest", "--vehicles", common.KEY_COUNT, "--rate", self.options.timeline_rate),
            *("--read-rate", self.options.timeline_rate // common.WRITES_PER_READ),
            *("--warmup-seconds", TIMELINE_WARMUP_SECONDS, "--baseline-seconds", common.HEALTHY_SECONDS),
            *("--fault-seconds", common.FAULT_SECONDS),
        )
        # A failed demo leaves its nodes' logs in data_directory, which is temporary.
        for log_directory in self.data_directory.glob("weir-demo-*/logs"):
            shutil.copytree(log_directory, run_directory / "logs")
        with open(run_directory / "timeline.csv", newline="") as timeline_file:
            rows = list(csv.DictReader(timeline_file))
        return [
            Phase(
                phase["name"],
                convert_phase_report(phase),
                [convert_timeline_row(row) for row in rows if row["phase"] == phase["name"]],
            )
            for phase in json.loads((run_directory / "summary.json").read_text())["phases"]
            if phase["name"] not in OMITTED_PHASES
        ]
