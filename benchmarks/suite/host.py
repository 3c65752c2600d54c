"""What the machine itself contributes: steal time, and the latency floor of a replicated write."""

import re
import time
from contextlib import ExitStack
from pathlib import Path

from .cluster import HOST, PORTS_PER_NODE
from .processes import Process, wait_until

PROBE_SOURCE = Path(__file__).resolve().parents[1] / "topology-probe/TopologyProbe.java"
PROBE_SERVER_COUNT = 6
# Weir's default batch interval.
PROBE_INTERVAL_MICROS = 2000
PROBE_WARMUP_SECONDS = 3
PROBE_SECONDS = 5
PROBE_TIMEOUT_SECONDS = 90
# The columns of /proc/stat up to steal time; the later ones repeat parts of user time.
CPU_COLUMN_COUNT = 8


class StealMonitor:
    """The share of the time of cpus that the hypervisor withheld."""

    def __init__(self, cpus):
        self.labels = {f"cpu{cpu}" for cpu in cpus}
        self.samples = []

    def take_sample(self):
        rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
        ticks = [list(map(int, row[1 : 1 + CPU_COLUMN_COUNT])) for row in rows if row[0] in self.labels]
        self.samples.append((time.time(), sum(row[-1] for row in ticks), sum(map(sum, ticks))))

    def get_steal_percent(self, start_time, end_time):
        (_, first_steal, first_total), (_, last_steal, last_total) = (
            min(self.samples, key=lambda sample: abs(sample[0] - each)) for each in (start_time, end_time)
        )
        return 100 * (last_steal - first_steal) / max(1, last_total - first_total)


def measure_floor(
    directory,
    base_port,
    node_cpus,
    client_cpus,
    write_rate,
    is_coordinated,
):
    """Returns the p50 and p99 of a bare 2-of-3 synced write, on the CPUs and the disk of the benchmark."""
    directory.mkdir()
    hosts = ",".join(f"{HOST}:{base_port + PORTS_PER_NODE * index}" for index in range(PROBE_SERVER_COUNT))
    java = ["java", "-XX:-UsePerfData", "-XX:+UseSerialGC", "-Xms256m", "-cp", directory, "TopologyProbe"]
    compiler = Process(["javac", "-d", directory, PROBE_SOURCE], client_cpus, directory / "javac.log")
    compiler.wait_for_success(PROBE_TIMEOUT_SECONDS)
    log_files = [directory / f"commits-{index}" for index in range(PROBE_SERVER_COUNT)]
    with ExitStack() as stack:
        servers = []
        for index, log_file in enumerate(log_files):
            command = [*java, "server", hosts, index, log_file, PROBE_INTERVAL_MICROS, 0, 2 * PROBE_TIMEOUT_SECONDS]
            servers.append(Process(command, node_cpus[index % len(node_cpus)], directory / f"probe-{index}.log"))
            stack.callback(servers[-1].kill_and_wait)

        def are_servers_ready():
            for server in servers:
                server.require_running()
            return all("ready" in server.log_file.read_text() for server in servers)

        wait_until("the probe's servers", PROBE_TIMEOUT_SECONDS, are_servers_ready)
        command = [*java, "client", hosts, "coordinated" if is_coordinated else "direct", 0, PROBE_SERVER_COUNT]
        command += [write_rate, PROBE_INTERVAL_MICROS, PROBE_WARMUP_SECONDS, PROBE_SECONDS]
        client = Process(command, client_cpus, directory / "probe-client.log")
        client.wait_for_success(PROBE_TIMEOUT_SECONDS)
    for log_file in log_files:
        log_file.unlink()
    figures = dict(re.findall(r"(\w+)=(\S+)", client.log_file.read_text()))
    return {f"floor_{name}": float(figures[name]) for name in ("p50_ms", "p99_ms")}
