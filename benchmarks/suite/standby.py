"""Benchmarks of `weir replication`. A relay delays all traffic between a link and the primary."""

import copy
import http.client
import json
import math
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from functools import partial

from . import faults, relay
from .cluster import HOST, PORTS_PER_NODE, REQUEST_TIMEOUT_SECONDS, Cluster
from .latency import run_fault_phases
from .ledger import Ledger
from .processes import Process, create_environment, log_progress, repeat_in_background, run_in_background, wait_until

# The primary advertises this name, which only the links resolve to the relay.
ADVERTISED_HOST = "localhost"
RELAY_HOST = "127.0.0.2"
LINK_CPU_COUNT = 2
WAIT_TIMEOUT_SECONDS = 120
PROBE_INTERVAL_SECONDS = 0.04
PROBE_THREAD_COUNT = 64
PROBE_TIMEOUT_SECONDS = 15
SAMPLE_INTERVAL_SECONDS = 0.02
LEDGER_COUNT = 8


class Link:
    """One `weir replication run`."""

    def __init__(self, fixture, name, source_address, target_address):
        self.fixture = fixture
        self.directory = fixture.directory / name
        self.addresses = ["--host", source_address, "--target", target_address]
        self.process = None

    def start_command(self, subcommand, *arguments):
        fixture = self.fixture
        process = Process(
            [fixture.options.server, "replication", subcommand, "--dir", self.directory, *arguments],
            fixture.extra_cpus[0],
            fixture.directory / f"output/{self.directory.name}-{subcommand}.log",
            create_environment(WEIR_JAVA_OPTS=f"-Djdk.net.hosts.file={fixture.directory / 'hosts'}"),
        )
        fixture.callback(process.kill_and_wait)
        return process

    def start(self):
        self.process = self.start_command("run", *self.addresses)

    def wait_until_caught_up(self):
        """Returns the seconds that `replication wait` took."""
        start_time = time.monotonic()
        self.start_command("wait", "--timeout", WAIT_TIMEOUT_SECONDS).wait_for_success(2 * WAIT_TIMEOUT_SECONDS)
        return time.monotonic() - start_time

    def get_reported_lag_ms(self):
        """As `replication status`."""
        self.process.require_running()
        streams = json.loads((self.directory / "replication.json").read_text())["streams"]
        return 1000 * time.time() - min(stream["caught_up_at_ms"] for stream in streams)


def start_clusters(fixture, *arguments, **keywords):
    """Returns the standby, the running link to it, and the reverse link, which is not started."""
    options = copy.copy(fixture.options)
    extra_cpu_counts = [LINK_CPU_COUNT] + [options.cpus_per_node] * options.nodes
    fixture.start_cluster(*arguments, **keywords, extra_cpu_counts=extra_cpu_counts, advertised_host=ADVERTISED_HOST)
    primary, directory = fixture.cluster, fixture.directory / "standby"
    (directory / "data").mkdir(parents=True)
    (fixture.directory / "output/standby").mkdir()
    (directory / "output").symlink_to(fixture.directory / "output/standby")
    options.base_port += PORTS_PER_NODE * len(primary.nodes)
    standby = Cluster(options, directory, fixture.extra_cpus[1:], zone_count=0, settings=())
    fixture.callback(standby.close)
    (fixture.directory / "hosts").write_text(f"{RELAY_HOST} {ADVERTISED_HOST}\n")
    command = [sys.executable, relay.__file__, options.round_trip_ms, RELAY_HOST, HOST]
    command += [node.port + 1 for node in primary.nodes]
    fixture.callback(Process(command, primary.nodes[-1].cpus, fixture.directory / "output/relay.log").kill_and_wait)
    standby.start()
    addresses = f"{ADVERTISED_HOST}:{primary.operator_node.port}", standby.operator_node.address
    forward, reverse = Link(fixture, "forward", *addresses), Link(fixture, "reverse", *reversed(addresses))
    forward.start()
    forward.wait_until_caught_up()
    os.sched_setaffinity(0, fixture.load.generator_cpus[0])
    return standby, forward, reverse


def open_connection(node):
    return closing(http.client.HTTPConnection(HOST, node.port + 1, timeout=REQUEST_TIMEOUT_SECONDS))


def send_request(connection, method, key, body=None):
    connection.request(method, f"/v1/kv/{key}", body)
    return json.load(connection.getresponse())


def measure_write_lag_ms(primary_node, standby_node, key, deadline):
    """Returns the time from an acknowledgement until a quorum read of the standby; infinite after any failure."""
    with open_connection(primary_node) as primary, open_connection(standby_node) as standby, suppress(OSError):
        if time.time() < deadline and "outcome" in send_request(primary, "PUT", key, b"probe"):
            acknowledged_time = time.time()
            while time.time() < deadline:
                time.sleep(SAMPLE_INTERVAL_SECONDS)
                if send_request(standby, "GET", key).get("siblings"):
                    return 1000 * (time.time() - acknowledged_time)
    return math.inf


def add_percentiles(fixture, name, values_ms):
    values_ms = sorted(values_ms)
    for label, share in (("p50", 0.5), ("p99", 0.99), ("max", 1)):
        fixture.figures[f"{name}_{label}_ms"] = values_ms[math.ceil(share * len(values_ms)) - 1]


def measure_standby_lag(fixture):
    """Time until a distant standby has a write, while the primary is in the triple fault."""
    standby, link, _ = start_clusters(fixture, faults.SETTINGS, spare_count=1)
    probes, reported_lags_ms = [], []

    def start_probe(executor):
        start_time, end_time = fixture.load.intervals.get("lag", (0, 0))
        if start_time <= time.time() < end_time:
            nodes = fixture.cluster.operator_node, standby.operator_node
            deadline = time.time() + PROBE_TIMEOUT_SECONDS
            probes.append(executor.submit(measure_write_lag_ms, *nodes, f"probe:{len(probes)}", deadline))
            reported_lags_ms.append(link.get_reported_lag_ms())

    with ThreadPoolExecutor(PROBE_THREAD_COUNT) as executor:
        with repeat_in_background(PROBE_INTERVAL_SECONDS, partial(start_probe, executor)):
            # The first phase lets the link recover from the pause that makes one node diverge.
            run_fault_phases(fixture, [fixture.create_phase("fault", 20), fixture.create_phase("lag", 60)])
    fixture.add_phase_figures("healthy", "lag")
    fixture.figures["probe_count"] = len(probes)
    add_percentiles(fixture, "reported_lag", reported_lags_ms)
    add_percentiles(fixture, "standby_lag", [probe.result() for probe in probes])


def write_in_background(ledgers, cluster):
    stack = ExitStack()
    for ledger in ledgers:
        stack.enter_context(run_in_background(partial(ledger.write_keys, cluster.members)))
    return stack


def check_ledgers(fixture, name, ledgers, covered, cluster):
    lost_keys = [key for pair in zip(ledgers, covered) for key in pair[0].list_lost_keys(pair[1], cluster.members[-1])]
    fixture.figures |= {f"{name}_covered_keys": sum(map(len, covered)), f"{name}_lost_keys": len(lost_keys)}
    if lost_keys or not all(covered):
        fixture.failures.append(f"the {name} covered no write of a ledger, or lost the keys {lost_keys[:10]}")


def kill_nodes(nodes):
    for node in nodes:
        node.kill()


def measure_failover(fixture):
    """Checks that a failover and a failback under load lose no write that `replication wait` covered."""
    standby, forward, reverse = start_clusters(fixture)
    primary, load = fixture.cluster, fixture.load
    ledgers = [Ledger(f"ledger{index}") for index in range(LEDGER_COUNT)]
    step_seconds = fixture.scale_seconds(10)
    fixture.start_load([fixture.create_phase("healthy", 20), fixture.create_phase("failover", 120)])
    load.wait_for_start("healthy")

    def switch_clusters(name, link, source, target):
        """Kills the link and its two seeds, restarts only the link, and kills the source after the wait."""
        with write_in_background(ledgers, source):
            time.sleep(step_seconds)
            log_progress(f"{name}: killing the link and the nodes of its --host and --target")
            kill_nodes([source.operator_node, target.operator_node])
            link.process.kill_and_wait()
            link.start()
            time.sleep(step_seconds)
            covered = [ledger.copy_acknowledged() for ledger in ledgers]
            fixture.figures[f"{name}_wait_s"] = link.wait_until_caught_up()
            link.process.kill_and_wait()
            kill_nodes(source.members)
        check_ledgers(fixture, name, ledgers, covered, target)
        link.start()
        with write_in_background(ledgers, target):
            target.start_nodes_and_wait([target.operator_node])
            source.start_nodes_and_wait(source.members)
            wait_until("both clusters", WAIT_TIMEOUT_SECONDS, lambda: source.is_caught_up() and target.is_caught_up())

    switch_clusters("failover", forward, primary, standby)
    reverse.start()
    reverse.wait_until_caught_up()
    switch_clusters("failback", reverse, standby, primary)
    fixture.finish_load()
    covered = [ledger.copy_acknowledged() for ledger in ledgers]
    for name, link, target in (("final_standby", forward, standby), ("final_primary", reverse, primary)):
        link.wait_until_caught_up()
        check_ledgers(fixture, name, ledgers, covered, target)
