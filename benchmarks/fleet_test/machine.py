"""One machine's part of the plan. Machines coordinate only through their wall clocks and the cluster."""

import gzip
import json
import os
import random
import shutil
import signal
import subprocess
import tempfile
import threading
import time
import urllib.request
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path

from suite import faults
from suite.cluster import HOST, HTTP, PORTS_PER_NODE, REPLICA_COUNT, REQUEST_TIMEOUT_SECONDS, delete_evidence
from suite.fixture import REPORT_INTERVAL_SECONDS, WRITES_PER_READ
from suite.host import PROBE_SOURCE
from suite.latency import VALUE_SAMPLE_SHARE
from suite.load import CLIENTS
from suite.processes import Process, create_environment, log_progress, run_in_background, wait_until

from .plan import (
    FORMATION_SECONDS,
    GENERATOR_START_SECONDS,
    NODES_PER_GENERATOR,
    PROBE_MODES,
    PROBE_SECONDS,
    PROBE_SLOT_SECONDS,
    PROBE_WARMUP_SECONDS,
    PROXY_CLIENT,
    ZONE_COUNT,
)
from .sampler import Sampler

# Those of a test cluster, which must not be reachable from other networks.
SECRETS = {
    "WEIR_PASSWORD": "test-client-password-0123",
    "WEIR_OPERATOR_PASSWORD": "test-operator-password-0123",
    "WEIR_PEER_SECRET": "test-peer-secret-0123456789",
}
PROBE_PORT_OFFSET = 5
PROBE_PASS_MICROS = 2000
# An unsharded client has six times as few writes for each server.
PROBE_BATCH_MICROS = {"sharded": 2000, "unsharded": 12_000}
PAUSE_RANGE_SECONDS = (0.01, 0.1)
METRICS_TIMEOUT_SECONDS = 0.8
REPAIR_INTERVAL_SECONDS = 2
VALUE_READS_PER_WRITE = 2
MAX_WARNING_COUNT = 300
# The check of a starved node's copies would otherwise outlast the generator.
CHECK_OVERRUN_SECONDS = 15


def sleep_until(epoch_seconds):
    time.sleep(max(0, epoch_seconds - time.time()))


class Machine(ExitStack):
    """Leaving the context ends the machine's process and deletes its data."""

    def __init__(self, plan, options):
        super().__init__()
        self.plan, self.options, self.index = plan, options, options.index
        self.cpus = sorted(os.sched_getaffinity(0))
        self.output_directory = options.output_directory
        self.process = None
        self.proxy = None
        self.imitated_steal_ms = 0
        self.is_serving = False
        # Held while a fault or imitated steal time has stopped the process.
        self.pause_lock = threading.Lock()
        self.data_directory = Path(tempfile.mkdtemp(prefix="weir-fleet-", dir=options.data_directory)).resolve()
        self.callback(shutil.rmtree, self.data_directory)
        self.node_directories = [self.data_directory / f"node-{index}" for index in range(plan.nodes_per_server)]
        self.callback(self.delete_evidence)
        self.callback(self.kill_process)

    def run_plan(self):
        plan = self.plan
        self.output_directory.mkdir(parents=True, exist_ok=True)
        plan.save(self.output_directory)
        if plan.has_floor and self.index not in plan.spares:
            subprocess.run(["javac", "-d", self.data_directory, PROBE_SOURCE], check=True, timeout=60)
        self.enter_context(run_in_background(partial(Sampler(self).write_samples, self.output_directory)))
        if self.options.pause_percent:
            self.enter_context(run_in_background(self.imitate_steal_time))
        if self.index in plan.generators:
            self.run_generator()
            return
        self.callback(self.save_warnings)
        if self.index in plan.servers:
            self.run_server()
        else:
            self.run_spare()
        sleep_until(plan.end_time)
        self.process.require_running()

    def delete_evidence(self):
        for directory in self.node_directories:
            delete_evidence(directory)

    def start_process(self, command, log_file, java_options=""):
        self.process = self.create_process(command, log_file, java_options)

    def create_process(self, command, log_file, java_options=""):
        # A killed JVM leaves its unpacked native libraries behind.
        java_options = f"-Djava.io.tmpdir={self.data_directory} {java_options}"
        node_count = str(self.plan.nodes_per_server)
        environment = create_environment(WEIR_JAVA_OPTS=java_options, WEIR_PROCESS_NODE_COUNT=node_count, **SECRETS)
        return Process(command, self.cpus, log_file, environment)

    def kill_process(self):
        for process in self.list_processes():
            process.kill_and_wait()

    def list_processes(self):
        return list(filter(None, (self.process, self.proxy)))

    def finish_process(self, deadline):
        with suppress(subprocess.TimeoutExpired):
            self.process.wait(max(0, deadline - time.time()))
        self.kill_process()

    def pause_process(self, seconds):
        with self.pause_lock:
            processes = self.list_processes()
            for process in processes:
                process.send_signal(signal.SIGSTOP)
            time.sleep(seconds)
            for process in processes:
                process.send_signal(signal.SIGCONT)

    def imitate_steal_time(self, stop_event):
        """The nodes' warm-up is exempt, so that a short test measures compiled code."""
        share = self.options.pause_percent / 100
        while not stop_event.wait(random.uniform(*PAUSE_RANGE_SECONDS) * (1 - share) / share):
            if self.plan.server_start_time <= time.time() < self.plan.runs[0].intervals["healthy"][0]:
                continue
            pause_seconds = random.uniform(*PAUSE_RANGE_SECONDS)
            self.pause_process(pause_seconds)
            self.imitated_steal_ms += 1000 * pause_seconds * len(self.cpus)

    def send_request(self, index, method, path, timeout_seconds=REQUEST_TIMEOUT_SECONDS, node_index=0):
        headers = {"Authorization": f"Bearer {SECRETS['WEIR_OPERATOR_PASSWORD']}"}
        request = urllib.request.Request(
            f"http://{self.plan.get_address(index, PORTS_PER_NODE * node_index + 1)}{path}",
            None,
            headers,
            method=method,
        )
        with HTTP.open(request, timeout=timeout_seconds) as response:
            return response.read().decode()

    def send_local_requests(self, method, path, timeout_seconds=REQUEST_TIMEOUT_SECONDS):
        """Returns the concatenated replies of this machine's nodes."""
        node_indexes = range(self.plan.nodes_per_server)
        return "".join(self.send_request(self.index, method, path, timeout_seconds, each) for each in node_indexes)

    def read_metrics(self):
        with suppress(OSError):
            return self.send_local_requests("GET", "/metrics", METRICS_TIMEOUT_SECONDS) if self.is_serving else ""
        return ""

    def start_probe(self, role, arguments, log_file):
        hosts = ",".join(self.plan.get_address(index, PROBE_PORT_OFFSET) for index in self.plan.servers)
        java = ["java", "-XX:-UsePerfData", "-XX:+UseSerialGC", "-Xms256m", "-XX:MaxDirectMemorySize=4g"]
        self.start_process([*java, "-cp", self.data_directory, "TopologyProbe", role, hosts, *arguments], log_file)

    def start_node(self):
        plan = self.plan
        command = [self.options.server, "server", "--data-dir", self.node_directories[0]]
        command += ["--name", f"n{self.index}", "--zone", f"z{self.index % ZONE_COUNT}"]
        command += [
            "--listen",
            plan.get_address(self.index),
            "--host-id",
            f"h{self.index}",
            "--seeds",
            self.get_seeds(),
        ]
        # The process that `weir host run` would start, without a supervisor that would undo a fault.
        for index, directory in list(enumerate(self.node_directories))[1:]:
            address = plan.get_address(self.index, PORTS_PER_NODE * index)
            command += ["--further-node", directory, f"n{self.index}-{index}", address]
        command += [f"--set=disk.node_count={plan.nodes_per_server}"]
        command += [f"--set={setting}" for setting in (*faults.SETTINGS, *self.options.settings)]
        command += [f"--exit-with-pid={os.getpid()}"]
        self.start_process(command, self.data_directory / "node.log", self.options.java_options)
        self.is_serving = True

    def get_seeds(self):
        return ",".join(map(self.plan.get_address, range(REPLICA_COUNT)))

    def run_server(self):
        plan = self.plan
        sleep_until(plan.start_time)
        if plan.has_floor:
            seconds = plan.server_start_time - plan.start_time
            arguments = [self.index, self.data_directory / "probe-commits", PROBE_PASS_MICROS, 0, seconds]
            self.start_probe("server", arguments, self.output_directory / "probe.log")
            self.finish_process(plan.server_start_time)
        self.start_node()
        for run in plan.runs:
            if run.scenario == "steps":
                continue
            start_time, end_time = run.intervals["fault"]
            if run.scenario == "reboot" and self.index % ZONE_COUNT == ZONE_COUNT - 1:
                sleep_until(start_time)
                self.kill_process()
                self.delete_evidence()
                sleep_until(end_time)
                self.start_node()
            elif run.scenario == "fault" and self.index == plan.divergent_index:
                sleep_until(start_time - faults.DIVERGENCE_SECONDS)
                self.pause_process(faults.DIVERGENCE_SECONDS)
            elif run.scenario == "fault" and self.index == plan.sick_index:
                sleep_until(start_time)
                self.send_local_requests("POST", f"/v1/faults/disk-delay?delay_ms={faults.SLOW_SYNC_DELAY_MS}")
                sleep_until(end_time)
                self.send_local_requests("POST", "/v1/faults/disk-delay?delay_ms=0")

    def run_spare(self):
        plan = self.plan
        sleep_until(plan.server_start_time)
        if self.index == plan.spares[0]:
            wait_until("node n0", FORMATION_SECONDS, partial(self.is_listening, 0))
            command = [self.options.server, "cluster", "init", "--host", plan.get_address(0)]
            self.start_process([*command, "--expect-nodes", plan.node_count], self.output_directory / "init.log")
            self.process.wait_for_success(FORMATION_SECONDS + GENERATOR_START_SECONDS)
        sleep_until(plan.runs[0].start_time)
        self.start_node()
        for run in plan.runs:
            if run.scenario == "fault" and self.index == plan.get_spare(run):
                evidence = self.run_operator_faults(run)
                (self.output_directory / f"{run.name}.faults.json").write_text(json.dumps(evidence))

    def is_listening(self, index):
        with suppress(OSError):
            return bool(self.send_request(index, "GET", "/healthz"))
        return False

    def run_operator_faults(self, run):
        """Hangs the transfers to this spare and keeps a full repair running. Returns the counts that show both."""

        def call_operator(method, path):
            return json.loads(self.send_request(0, method, path))

        repair = faults.ContinuousRepair(partial(call_operator, "POST", "/v1/repair/start?full=true"))
        # Otherwise the fault would also measure the compilation of the repair code.
        sleep_until(run.intervals["warmup"][0])
        repair.start_repair()
        sleep_until(run.intervals["prepare"][0])
        call_operator("POST", f"/v1/faults/hang-transfer?count={2**31 - 1}")
        call_operator("POST", f"/v1/nodes/n{self.index}/add")
        start_time, end_time = run.intervals["fault"]
        sleep_until(start_time)
        while time.time() < end_time - 2 * REPAIR_INTERVAL_SECONDS:
            repair.restart_repair()
            time.sleep(REPAIR_INTERVAL_SECONDS)
        transfers = call_operator("GET", "/v1/transfers")["transfers"]
        sleep_until(end_time)
        call_operator("POST", "/v1/faults/clear")
        return {
            "hung_transfers": sum(transfer["hung"] for transfer in transfers),
            **{counter: repair.get_increase(counter) for counter in faults.REPAIR_COUNTERS},
        }

    def save_warnings(self):
        with suppress(FileNotFoundError):
            lines = (self.data_directory / "node.log").read_text(errors="replace").splitlines()
            warnings = [line[:300] + "\n" for line in lines if " INFO " not in line][-MAX_WARNING_COUNT:]
            (self.output_directory / "warnings.log.gz").write_bytes(gzip.compress("".join(warnings).encode()))

    def start_proxy(self, run):
        """Returns the arguments that send the load to the proxy."""
        port = self.plan.get_port(self.index)
        command = [self.options.generator, "proxy", "--host", self.get_seeds(), "--listen", f"{HOST}:{port}"]
        self.proxy = self.create_process(command, self.output_directory / f"{run.name}.proxy.log")
        return ["--proxy-port", port]

    def run_generator(self):
        plan = self.plan
        generator_index, generator_count = plan.generators.index(self.index), len(plan.generators)
        for mode in PROBE_MODES if plan.has_floor else ():
            servers = (NODES_PER_GENERATOR * generator_index, NODES_PER_GENERATOR)
            arguments = ["direct", *(servers if mode == "sharded" else (0, plan.server_count))]
            arguments += [plan.write_rate // generator_count, PROBE_BATCH_MICROS[mode]]
            sleep_until(plan.get_probe_time(mode))
            log_file = self.output_directory / f"probe-{mode}.log"
            self.start_probe("client", [*arguments, PROBE_WARMUP_SECONDS, PROBE_SECONDS], log_file)
            self.finish_process(plan.get_probe_time(mode) + PROBE_SLOT_SECONDS)
        help_text = subprocess.check_output([self.options.generator, "bench", "--help"], env=create_environment())
        for run in plan.runs:
            directory = self.data_directory / run.name
            command = [self.options.generator, "bench", "--host", self.get_seeds()]
            command += ["--workload", "mixed", "--distribution", "zipf", "--payload", plan.payload, "--threads", 2]
            command += ["--client-threads", self.options.client_threads]
            command += ["--read-rate", plan.write_rate // WRITES_PER_READ, "--watch-node", f"n{plan.sick_index}"]
            command += ["--vehicles", plan.write_rate * REPORT_INTERVAL_SECONDS, "--start-at", 1000 * run.start_time]
            command += ["--generator-count", generator_count, "--generator-index", generator_index]
            command += ["--phase", ",".join(phase.format_argument() for phase in run.phases)]
            if "check" in run.intervals:
                command += ["--convergence-phase", "check", "--convergence-share", VALUE_SAMPLE_SHARE]
                command += ["--convergence-timeout", max(10, run.phases[-1].seconds - 2)]
                command += ["--convergence-rate", VALUE_READS_PER_WRITE * plan.write_rate]
            # Without these options, releases before 0.5.0 may be ended during their checks.
            if b"--read-back-seconds" in help_text:
                command += ["--read-back-seconds", plan.read_back_seconds]
                command += ["--convergence-deadline", run.phases[-1].seconds + CHECK_OVERRUN_SECONDS]
            sleep_until(run.start_time - GENERATOR_START_SECONDS)
            log_progress(f"run {run.name}")
            command += self.start_proxy(run) if run.client == PROXY_CLIENT else CLIENTS[run.client].arguments
            self.start_process([*command, "--output-directory", directory, "--quiet"], directory.with_suffix(".log"))
            self.finish_process(plan.get_deadline(run))
            log_text = directory.with_suffix(".log").read_text(errors="replace")
            (self.output_directory / f"{run.name}.log").write_text(log_text[:5000] + "\n" + log_text[5000:][-3000:])
            with suppress(FileNotFoundError):
                results = gzip.compress((directory / "results.json").read_bytes())
                (self.output_directory / f"{run.name}.results.json.gz").write_bytes(results)
                shutil.copy(directory / "summary.json", self.output_directory / f"{run.name}.summary.json")
