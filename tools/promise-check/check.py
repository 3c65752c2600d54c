#!/usr/bin/env python3
"""Checks Weir's promises on a real cluster under faults, as a black box. Exits with 1 on a violation."""

import argparse
import gc
import math
import os
import pickle
import random
import shutil
import sys
import tempfile
import time
import unittest
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path

import scenarios
from cluster import Cluster, Outage
from doctor import list_undetected_edits
from feed_consumer import FeedConsumer
from generator import Generator, start_process
from history import Conditions
from java_bridge import run_java_bridge
from local_cluster import LocalCluster
from readback import CONVERGENCE_SECONDS, READ_COPY, READ_QUORUM, READ_SEQUENCE, read_fleet, read_shared_keys
from record import Readback, Record, find_backed_up_sequences, is_backed_up
from report import print_traffic, print_verdicts
from workload import CLIENT_TIMEOUT_SECONDS, Workload

SCENARIOS = {
    "faults": scenarios.run_local_faults,
    "external": scenarios.wait_for_external_faults,
    "triple-fault": scenarios.run_triple_fault,
}
RESTORE_PORT_OFFSET = 200
MAX_GENERATOR_COUNT = 100

# The second consumer scans existing keys during the faults, and its cursor is older than a whole fault.
CONSUMER_IDLE_SECONDS = (0, 45)


def start_fleet_reads(cluster, logs, find_required, command, deadline):
    return [
        start_process(lambda log=log: read_fleet(cluster, log, find_required(log), command, deadline)) for log in logs
    ]


def read_replicas(cluster, generators, workload, conditions):
    """Reads each replica's own copies from now on, while writes continue and client reads do not."""
    healed_time = time.monotonic()
    print(f"{healed_time:.0f} faults healed", flush=True)
    cluster.end_outages(healed_time + CONVERGENCE_SECONDS)
    workload.writes_only_new_keys = True
    # Reading on after the limit shows how late a copy is.
    deadline = healed_time + 2 * CONVERGENCE_SECONDS
    time.sleep(0.1)
    logs = [generator.copy_log() for generator in generators]
    receivers = start_fleet_reads(
        cluster, logs, lambda log: log.find_required_sequences(healed_time), READ_SEQUENCE, deadline
    )
    time.sleep(2 * CLIENT_TIMEOUT_SECONDS)
    # The child process never learns the outcome of a write that is in flight, and would not read its key again.
    writes = [write for write in workload.writes if write.start < healed_time or write.end < math.inf]
    reads = start_process(lambda: read_shared_keys(cluster, writes, conditions, True, deadline))()
    return Readback(healed_time, [receive() for receive in receivers], reads)


def read_quorums(cluster, record, writes, find_required, cutoff_time):
    deadline = time.monotonic() + CONVERGENCE_SECONDS
    receivers = start_fleet_reads(cluster, record.logs, find_required, READ_QUORUM, deadline)
    reads = read_shared_keys(cluster, writes, record.conditions, False, deadline)
    return Readback(cutoff_time, [receive() for receive in receivers], reads)


def restore_backup(record, options, directory, backup_start):
    """Restores into a new local cluster of another shape, reads it, and then makes it lose data."""
    target = LocalCluster(options.launcher, directory / "restored", options.base_port + RESTORE_PORT_OFFSET)
    target.start_cluster(4, 16, [])
    try:
        target.run_operator_command("n0", "restore", "--dir", directory / "backup", "--slots", scenarios.BACKUP_SLOTS)
        writes = [write for write in record.writes if write.start < record.backup_end_time and is_backed_up(write.key)]
        restored = read_quorums(
            target, record, writes, lambda log: find_backed_up_sequences(log, backup_start), backup_start
        )
        restored.reads = [replace(read, start=backup_start, is_converged=False) for read in restored.reads]
        record.restored = restored
        scenarios.lose_two_disks(target, record)
    finally:
        target.run_lifecycle_command("stop")


def record_run(cluster, java_bridge, record, options, directory):
    first_index, rate = options.instance * MAX_GENERATOR_COUNT, options.rate / options.generators
    generators = [
        Generator(java_bridge if index % 2 else cluster, first_index + index, rate, options.ramp_seconds)
        for index in range(options.generators)
    ]
    has_backup = options.backup_after_seconds is not None
    if has_backup:
        delay_seconds = options.ramp_seconds + options.backup_after_seconds
        receive_backup_times = start_process(lambda: scenarios.run_backup(cluster, directory / "backup", delay_seconds))
    workload = Workload(cluster, java_bridge, options.instance, options.seed, record.conditions.grace_seconds)
    record.ranges, record.failed_reads, record.outages = workload.ranges, workload.failed_reads, cluster.outages
    record.writes, record.reads, record.rings = workload.writes, workload.reads, workload.rings
    consumers = [FeedConsumer(workload, options.seed, idle_seconds) for idle_seconds in CONSUMER_IDLE_SECONDS]
    record.feeds = [consumer.log for consumer in consumers]
    try:
        SCENARIOS[options.scenario](cluster, record, options)
        record.replicas = read_replicas(cluster, generators, workload, record.conditions)
    finally:
        for generator in generators:
            generator.request_stop()
        workload.stop_clients()
        record.logs = [generator.wait_for_log() for generator in generators]
    print_traffic(record)
    healed_time, deadline = record.replicas.cutoff_time, time.monotonic() + CONVERGENCE_SECONDS
    receivers = start_fleet_reads(
        cluster, record.logs, lambda log: log.find_required_sequences(healed_time), READ_COPY, deadline
    )
    cluster.drop_removed_members()
    workload.read_all_ranges()
    record.replica_values = [receive() for receive in receivers]
    record.final = read_quorums(
        cluster, record, record.writes, lambda log: log.find_required_sequences(math.inf), math.inf
    )
    for consumer in consumers:
        consumer.drain_feed(time.monotonic() + CONVERGENCE_SECONDS)
    scenarios.record_data_loss(cluster, record, "at most one disk lost at a time", False)
    if has_backup:
        backup_start, record.backup_end_time = receive_backup_times()
        restore_backup(record, options, directory, backup_start)
    if not options.hosts:
        scenarios.write_to_isolated_node(cluster, record)


def parse_hosts(text):
    """Parses NAME=HOST:PORT,..."""
    entries = [entry.split("=") for entry in text.split(",")]
    return {name: (address.rpartition(":")[0], int(address.rpartition(":")[2])) for name, address in entries}


def parse_outage(text):
    """Parses NAME,START,END."""
    name, start, end = text.split(",")
    return name, float(start), float(end)


def declare_outages(cluster, outages, offset_seconds):
    for name, unix_start, unix_end in outages:
        if name not in cluster.addresses:
            sys.exit(f"--outage names {name}, which is not one of {list(cluster.addresses)}")
        start, end = unix_start - offset_seconds, unix_end - offset_seconds
        cluster.outages.append(Outage(name, cluster.addresses[name], start, end))


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--scenario", choices=SCENARIOS, default="faults", help="who injects which faults")
    add(
        "--hosts", type=parse_hosts, metavar="NAME=HOST:PORT,...", help="an empty test cluster, in place of a local one"
    )
    add("--spare", metavar="NAME", help="triple-fault: the node of --hosts that has not joined yet")
    add("--stall-disk", action="store_true", help="triple-fault: the sick disk is stalled, not 50 ms slower")
    add("--fault-seconds", type=int, default=60, help="the fault period of external and triple-fault")
    add("--rate", type=int, default=1000, help="open-loop writes of 1 KB per second")
    add("--generators", type=int, default=2, help="processes that share --rate, up to about 5000 writes/s each")
    add("--instance", type=int, default=0, help="selects the keys; each check on one cluster needs its own number")
    add("--client-jars", type=Path, metavar="DIRECTORY", help="the Java client's jars, if not those of --launcher")
    add(
        "--wrong-clocks",
        type=float,
        nargs=2,
        action="append",
        default=[],
        metavar=("START", "END"),
        help="Unix times between which most nodes' wall clocks are wrong, so that values may expire late",
    )
    add(
        "--outage",
        type=parse_outage,
        action="append",
        default=[],
        metavar="NAME,START,END",
        help="external: Unix times between which you pause or power off a node, or cut it off from this client",
    )
    add("--ramp-seconds", type=int, default=10, help="the load rises for this long before the scenario starts")
    add("--grace-ms", type=int, default=20000, help="tombstone.grace_ms of the nodes; at least 20000")
    add("--backup-after-seconds", type=int, help="back up this far into the scenario, and check the restore")
    add("--launcher", default=Path(__file__).resolve().parents[2] / "bin/weir", help="the weir command")
    add("--base-port", type=int, default=7600, help="local clusters use up to 240 ports from here")
    add("--nodes", type=int, default=5, choices=range(3, 10), help="the size of the local cluster")
    add("--rounds", type=int, default=1, help="faults: how many times each is injected")
    add("--seed", type=int, default=random.randrange(1_000_000), help="selects the fault order")
    add("--set", action="append", default=[], metavar="KEY=VALUE", help="a setting of every local node")
    add("--record", type=Path, help="save the record here, even if the run passes")
    add("--recheck", type=Path, metavar="RECORD", help="only check a record that you saved")
    add(
        "--doctor",
        type=Path,
        metavar="RECORD",
        help="only show that each check reports an edit to a record that you saved",
    )
    add("--self-test", action="store_true", help="only run the checker's unit tests")
    options = parser.parse_args()
    if options.hosts and options.scenario == "faults":
        parser.error("--hosts needs --scenario external or triple-fault")
    if options.hosts and options.scenario == "triple-fault" and options.spare not in options.hosts:
        parser.error("--scenario triple-fault with --hosts needs --spare, with a name from --hosts")
    if options.grace_ms < 20000:
        parser.error("--grace-ms must be at least 20000, which exceeds the time for which a shared key is written")
    return options


def open_cluster(options, directory, stack):
    if options.hosts:
        cluster = Cluster(options.launcher, options.hosts, dict(os.environ))
        if options.spare:
            cluster.members.remove(options.spare)
        if unknown_names := set(cluster.members) - cluster.fetch_member_names():
            sys.exit(f"--hosts names {sorted(unknown_names)}, which weir status does not list")
        return cluster
    settings = ["fault_injection.enabled=true", f"tombstone.grace_ms={options.grace_ms}", *options.set]
    if options.scenario == "triple-fault":
        settings.append("transfer.stall_timeout_ms=off")
    cluster = LocalCluster(options.launcher, directory / "cluster", options.base_port)
    cluster.start_cluster(options.nodes, 128 if options.scenario == "triple-fault" else 32, settings)
    stack.callback(cluster.run_lifecycle_command, "stop")
    return cluster


def main():
    options = parse_options()
    # A full collection visits every recorded object, and pauses the process for that long.
    gc.disable()
    if options.self_test:
        tests = unittest.defaultTestLoader.discover(str(Path(__file__).parent))
        return 0 if unittest.TextTestRunner().run(tests).wasSuccessful() else 1
    if options.recheck:
        record = pickle.loads(options.recheck.read_bytes())
        print_traffic(record)
        return 0 if print_verdicts(record) else 1
    if options.doctor:
        return 1 if list_undetected_edits(pickle.loads(options.doctor.read_bytes())) else 0
    directory = Path(tempfile.mkdtemp(prefix="weir-promise-check-"))
    print(f"seed {options.seed}; a failed run keeps its logs and record in {directory}", flush=True)
    offset_seconds = time.time() - time.monotonic()
    print(f"times are monotonic seconds; add {offset_seconds:.3f} for Unix time", flush=True)
    clock_windows = tuple((start - offset_seconds, end - offset_seconds) for start, end in options.wrong_clocks)
    record = Record(Conditions(options.grace_ms / 1000, clock_windows), offset_seconds)
    path = options.record or directory / "record.pickle"
    with ExitStack() as pending_save:
        with ExitStack() as stack:
            # A child process saves the record, also after an exception, while this one checks it.
            stack.callback(lambda: pending_save.callback(start_process(lambda: path.write_bytes(pickle.dumps(record)))))
            cluster = open_cluster(options, directory, stack)
            declare_outages(cluster, options.outage, offset_seconds)
            java_bridge = stack.enter_context(run_java_bridge(cluster, options.client_jars, directory / "classes"))
            record_run(cluster, java_bridge, record, options, directory)
        if not print_verdicts(record):
            return 1
    shutil.rmtree(directory)
    return 0


if __name__ == "__main__":
    sys.exit(main())
