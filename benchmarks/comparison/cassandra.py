"""Measures Cassandra through benchmarks/cassandra/cluster."""

import json
import re
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from . import common
from .common import Measurement, Phase, Trial, log_progress, run_command

CLUSTER_SCRIPT = common.REPOSITORY_DIRECTORY / "benchmarks/cassandra/cluster"
NODE_INDEXES = range(1, common.NODE_COUNT + 1)
WARMUP_SECONDS = 150
SLOW_NODE_INDEX = 3
SLOW_SYNC_DELAY_MS = 20
# 32 write threads, the peak configuration, limit a node with 20 ms syncs to 1,600 writes/s.
TIMELINE_WRITE_THREADS = 128
COMPACTION_TIMEOUT_SECONDS = 60


def create_phase(name, workload, seconds, **load):
    return {"name": name, "workload": workload.upper(), "seconds": seconds, **load}


def convert_result(result):
    return Measurement(
        seconds=result["seconds"],
        server_cpu_seconds=result["server_cpu_seconds"],
        client_cpu_seconds=result["client_cpu_seconds"],
        **result["writes"],
    )


class Cassandra:
    fault_description = "full repair, one slow disk"

    def __init__(self, options, data_directory, output_directory):
        self.options = options
        self.data_directory = data_directory
        self.output_directory = output_directory

    def start_cluster(self):
        cache_directory = self.data_directory / "cache"
        library = self.data_directory / "disk_delay.so"
        run_command(CLUSTER_SCRIPT, "setup", "--cache", cache_directory)
        source = common.REPOSITORY_DIRECTORY / "tools/disk-delay/disk_delay.c"
        run_command("gcc", "-O2", "-shared", "-fPIC", "-o", library, source, "-ldl", "-lpthread")
        run_command(
            *self.get_command("start"),
            *("--cache", cache_directory, "--disk-delay-library", library),
            *("--nodes", common.NODE_COUNT, "--cpus-per-node", common.CPUS_PER_NODE),
            *("--first-cpu", self.options.first_cpu),
        )

    def close(self):
        if (self.data_directory / "settings").exists():
            run_command(*self.get_command("stop"))

    def get_command(self, subcommand):
        return [CLUSTER_SCRIPT, subcommand, "--directory", self.data_directory, "--cpus", self.options.client_cpus]

    def run_nodetool(self, node_index, *arguments):
        command = ["nice", *self.get_command("nodetool"), "--node", node_index, "--", *arguments]
        return run_command(*command, capture_output=True, text=True).stdout

    def run_on_every_node(self, *arguments):
        with ThreadPoolExecutor(common.NODE_COUNT) as pool:
            return list(pool.map(lambda index: self.run_nodetool(index, *arguments), NODE_INDEXES))

    def run_plan(self, name, phases, on_phase_start=lambda phase_name: None):
        """Returns the load generator's results by phase name."""
        plan_file = self.output_directory / f"{name}.plan.json"
        result_file = self.output_directory / f"{name}.json"
        plan = {"key_count": common.KEY_COUNT, "value_bytes": common.VALUE_BYTES, "phases": phases}
        plan_file.write_text(json.dumps(plan, indent=2))
        command = [*self.get_command("load"), "--", plan_file, result_file]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as generator:
            try:
                for line in generator.stdout:
                    log_progress(f"cassandra: {line.strip()}")
                    on_phase_start(line.strip().removeprefix("phase "))
            except BaseException:
                generator.kill()
                raise
        if generator.returncode:
            raise subprocess.CalledProcessError(generator.returncode, command)
        return {result["phase"]["name"]: result for result in json.loads(result_file.read_text())}

    def measure_peaks(self, workloads):
        """Starts and warms up the cluster, also if `workloads` is empty."""
        self.start_cluster()
        # The warm-up shares a process with the trials, so that the client is compiled too.
        # It includes reads, which the timeline run needs compiled.
        phases = [
            create_phase("preload", "preload", 0, concurrency=1024),
            create_phase("warmup", "latest", WARMUP_SECONDS, concurrency=1024, writes_per_read=common.WRITES_PER_READ),
        ]
        trials = [(workload, level) for workload in workloads for level in self.options.cassandra_concurrency]
        for workload, level in trials:
            phases.append(create_phase(f"{workload}-{level}-ramp", workload, 1, concurrency=level))
            phases.append(create_phase(f"{workload}-{level}", workload, self.options.trial_seconds, concurrency=level))
        results = self.run_plan("peak", phases)
        return [Trial(workload, level, convert_result(results[f"{workload}-{level}"])) for workload, level in trials]

    def wait_for_compactions(self):
        """Keeps the flushes and compactions of the peak trials out of the timeline."""
        self.run_on_every_node("flush", "fleet")
        deadline = time.monotonic() + COMPACTION_TIMEOUT_SECONDS
        while not all(
            re.search(r"^pending tasks\s+0\b", text, re.M) for text in self.run_on_every_node("compactionstats")
        ):
            if time.monotonic() > deadline:
                log_progress(f"cassandra: compactions still pending after {COMPACTION_TIMEOUT_SECONDS} s")
                return

    def repeat_repair(self, node_index, healed):
        with open(self.output_directory / f"repair-node{node_index}.log", "w") as log_file:
            while not healed.is_set():
                try:
                    log_file.write(self.run_nodetool(node_index, "repair", "--full", "-pr", "fleet", "latest"))
                except subprocess.CalledProcessError as error:
                    # Repair sessions time out under overload; that is a result, and the run goes on.
                    log_file.write(error.stdout + error.stderr)
                    healed.wait(1)

    def measure_timeline(self):
        self.wait_for_compactions()
        self.run_on_every_node("setconcurrency", "MutationStage", TIMELINE_WRITE_THREADS)
        load = {"write_rate": self.options.timeline_rate, "writes_per_read": common.WRITES_PER_READ}
        schedule = {"warmup": 20, "healthy": common.HEALTHY_SECONDS, "fault": common.FAULT_SECONDS, "healed": 30}
        phases = [create_phase(name, "latest", seconds, **load) for name, seconds in schedule.items()]
        control_file = self.data_directory / f"node{SLOW_NODE_INDEX}.disk-delay"
        healed = threading.Event()
        repairs = []

        def change_faults(phase_name):
            if phase_name == "fault":
                temporary_file = control_file.with_suffix(".tmp")
                temporary_file.write_text(f"sync_delay_us={SLOW_SYNC_DELAY_MS * 1000}")
                temporary_file.replace(control_file)
                repairs.extend(pool.submit(self.repeat_repair, index, healed) for index in NODE_INDEXES)
            elif phase_name == "healed":
                healed.set()
                control_file.unlink()

        with ThreadPoolExecutor(common.NODE_COUNT) as pool:
            try:
                results = self.run_plan("timeline", phases, change_faults)
            finally:
                healed.set()
        for repair in repairs:
            repair.result()
        return [
            Phase(name, convert_result(results[name]), [Measurement(1, **row) for row in results[name]["timeline"]])
            for name in schedule
            if name != "warmup"
        ]
