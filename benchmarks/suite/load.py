"""`weir bench` processes that follow one schedule of phases, and their merged report."""

import csv
import json
import math
import time
from dataclasses import dataclass
from typing import Optional

from .processes import POLL_INTERVAL_SECONDS, BenchmarkError, Process, create_environment, log_progress, wait_until

# For a generator's start: it pre-touches its heap and lists its vehicles.
START_DELAY_SECONDS = 7
START_DELAY_SECONDS_PER_GENERATOR = 2
# For the convergence check and the read-back, which continue after the last phase.
CHECK_TIMEOUT_SECONDS = 600
MERGE_TIMEOUT_SECONDS = 60
SMALL_JAVA_OPTIONS = "-Xms256m -Xmn128m -XX:TieredStopAtLevel=1"


@dataclass(frozen=True)
class Client:
    generator_count: int
    arguments: tuple


CLIENTS = {
    "default": Client(1, ()),
    "sharded": Client(2, ("--shard-by-slot", "--batch-delay-ms", 2)),
    "coordinated": Client(1, ("--coordinated",)),
}


@dataclass(frozen=True)
class Phase:
    """write_rate is None in a closed loop."""

    name: str
    seconds: int
    write_rate: Optional[int]

    def format_argument(self):
        return f"{self.name}:{self.seconds}" + ("" if self.write_rate is None else f":{self.write_rate}")


class Load:
    """Runs one generator per list in generator_cpus. While it waits, it calls check_health(), which may raise."""

    def __init__(self, options, output_directory, generator_cpus, check_health):
        self.options = options
        self.output_directory = output_directory
        self.generator_cpus = generator_cpus
        self.check_health = check_health
        self.directories = [output_directory / f"generator-{index}" for index in range(len(generator_cpus))]
        self.environment = create_environment(WEIR_JAVA_OPTS=SMALL_JAVA_OPTIONS if options.small else "")
        self.processes = []
        # The start and the end of each phase, in seconds since the epoch.
        self.intervals = {}

    def start(self, seeds, phases, arguments):
        delay_seconds = START_DELAY_SECONDS + START_DELAY_SECONDS_PER_GENERATOR * len(self.directories)
        start_time = end_time = math.ceil(time.time()) + delay_seconds
        for phase in phases:
            self.intervals[phase.name] = (end_time, end_time + phase.seconds)
            end_time += phase.seconds
        arguments = [*CLIENTS[self.options.client].arguments, *arguments]
        # Releases before 0.4.0 write random values, and lack the option.
        arguments += [] if self.options.payload == "random" else ["--payload", self.options.payload]
        arguments += ["--phase", ",".join(phase.format_argument() for phase in phases)]
        log_progress("weir bench " + " ".join(map(str, arguments)))
        for index, (directory, cpus) in enumerate(zip(self.directories, self.generator_cpus)):
            command = [self.options.generator, "bench", "--host", seeds, "--start-at", 1000 * start_time, *arguments]
            command += ["--generator-count", len(self.directories), "--generator-index", index]
            command += ["--output-directory", directory]
            self.processes.append(Process(command, cpus, directory.with_suffix(".log"), self.environment))

    def get_start_time(self, phase_name):
        return self.intervals[phase_name][0]

    def get_end_time(self, phase_name):
        return self.intervals[phase_name][1]

    def wait_until_time(self, epoch_seconds):
        while time.time() < epoch_seconds:
            self.has_ended()
            time.sleep(max(0, min(POLL_INTERVAL_SECONDS, epoch_seconds - time.time())))

    def wait_for_start(self, phase_name):
        self.wait_until_time(self.get_start_time(phase_name))
        log_progress(f"phase {phase_name}")

    def wait_for_end(self, phase_name):
        self.wait_until_time(self.get_end_time(phase_name))

    def has_ended(self):
        """Raises if a generator ended without its final report. A failed promise also gives status 1."""
        self.check_health()
        for process in self.processes:
            if process.poll() is not None and "promise 1: " not in process.log_file.read_text(errors="replace"):
                raise process.create_exit_error()
        return all(process.returncode is not None for process in self.processes)

    def wait_for_report(self):
        self.wait_until_time(max(end_time for _, end_time in self.intervals.values()))
        log_progress("waiting for the checks")
        wait_until("the generators' checks", CHECK_TIMEOUT_SECONDS, self.has_ended)
        merged_directory = self.output_directory / "merged"
        command = [self.options.generator, "bench", "merge", *self.directories, "--output-directory", merged_directory]
        merge = Process(command, self.generator_cpus[0], merged_directory.with_suffix(".log"), self.environment)
        self.processes.append(merge)
        merge.wait(MERGE_TIMEOUT_SECONDS)
        if not (merged_directory / "timeline.csv").exists():
            raise merge.create_exit_error()
        return Report(merged_directory)

    def close(self):
        for process in self.processes:
            process.kill_and_wait()


def parse_latency(latency_ms):
    """A percentile that falls on a refused or failed request is infinite."""
    return math.inf if latency_ms in (None, "miss") else float(latency_ms)


class Report:
    def __init__(self, directory):
        summary = json.loads((directory / "summary.json").read_text())
        self.phases = {phase["name"]: phase for phase in summary["phases"]}
        self.verdicts = {verdict["promise"]: verdict for verdict in summary["verdicts"]}
        self.convergence = json.loads((directory / "results.json").read_text())["results"]["checks"]["convergence"]
        with open(directory / "timeline.csv", newline="") as timeline_file:
            self.timeline = list(csv.DictReader(timeline_file))

    def get_acknowledged_count(self, phase_name):
        writes = self.phases[phase_name]["writes"]
        if not writes["ok"] + writes["hinted"]:
            raise BenchmarkError(f"no write was acknowledged in the phase {phase_name}: {writes['errors']}")
        return writes["ok"] + writes["hinted"]

    def list_second_p99s(self, start_time, end_time):
        """Returns the write p99 in ms of each second that overlaps the interval."""
        rows = [row for row in self.timeline if start_time - 0.9 < int(row["epoch_ms"]) / 1000 < end_time]
        return [parse_latency(row["write_p99_ms"]) for row in rows]
