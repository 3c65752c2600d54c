"""The fault periods, and the checks that need faults of their own."""

import random
import signal
import threading
import time
from collections import Counter
from contextlib import ExitStack

from cluster import wait_until
from faults import Faults, race_abort_with_force
from readback import CONVERGENCE_SECONDS
from record import BACKUP_SLOT_COUNT, TripleFault
from harness.resp import ErrorReply

BASELINE_SECONDS = 20
SAMPLE_SECONDS = 10
BACKUP_SLOTS = f"0-{BACKUP_SLOT_COUNT - 1}"


def run_local_faults(cluster, record, options):
    time.sleep(options.ramp_seconds)
    faults, members = Faults(cluster, record, random.Random(options.seed)), cluster.members
    schedule = faults.list_faults() * options.rounds
    faults.random.shuffle(schedule)
    for fault in schedule:
        # A second disk may be lost only after repair has restored the copies.
        cluster.wait_until_healthy(members)
        cluster.end_outages(time.monotonic())
        wait_until(
            lambda: cluster.run_operator_command(members[0], "repair", "verify", expect_success=False).returncode == 0,
            CONVERGENCE_SECONDS,
            "repair verify exits with 0",
        )
        first_index = len(record.writes)
        fault()
        cluster.end_outages(time.monotonic() + CONVERGENCE_SECONDS)
        outcomes = Counter(write.outcome for write in record.writes[first_index:])
        print(f"{time.monotonic():.0f} {fault.__name__}: {dict(outcomes)}", flush=True)


def wait_for_external_faults(cluster, _record, options):
    time.sleep(options.ramp_seconds)
    # Any node may be cut off, so reads may fail. Only --outage explains a late answer.
    for name in cluster.members:
        cluster.start_outage(name)
    healed = threading.Event()
    signal.signal(signal.SIGUSR1, lambda *_: healed.set())
    print(f"inject faults now; heal them within {options.fault_seconds} s, or heal them and send SIGUSR1", flush=True)
    healed.wait(options.fault_seconds)


def run_triple_fault(cluster, record, options):
    first, second, sick = cluster.members[:3]

    def take_sample():
        repair = cluster.fetch_json(first, "/v1/repair/status")
        states = {node["name"]: node["state"] for node in cluster.fetch_json(first, "/v1/status")["nodes"]}
        return repair["trees_rebuilt"], repair["keys_repaired"], len(cluster.list_hung_transfers(first)), states[sick]

    # One repair during the ramp, as in `weir demo`, so that its code is compiled.
    time.sleep(options.ramp_seconds / 5)
    cluster.run_operator_command(first, "repair", "start", "--full")
    time.sleep(options.ramp_seconds * 4 / 5)
    wait_until(lambda: not cluster.fetch_json(first, "/v1/repair/status")["running"], 300, "end of the first repair")
    baseline_start = time.monotonic()
    time.sleep(BASELINE_SECONDS)
    cluster.run_operator_command(first, "fault", "hang-transfer", "--count", 1_000_000)
    if options.spare:
        cluster.run_operator_command(first, "node", "add", options.spare)
        cluster.members.append(options.spare)
    else:
        cluster.add_node()
    wait_until(lambda: cluster.list_hung_transfers(first), 60, "a hung transfer")
    samples = [take_sample()]
    fault_start = cluster.start_outage(sick).start
    cluster.run_operator_command(sick, "fault", *(["disk-stall"] if options.stall_disk else ["disk-delay", 50]))
    while (elapsed_seconds := time.monotonic() - fault_start) < options.fault_seconds:
        cluster.fetch_json(first, "/v1/repair/start?full=true", method="POST")
        if elapsed_seconds >= len(samples) * SAMPLE_SECONDS:
            samples.append(take_sample())
        time.sleep(1)
    baseline_window = (baseline_start, baseline_start + BASELINE_SECONDS)
    record.triple_fault = TripleFault(baseline_window, (fault_start, time.monotonic()), samples)
    race_abort_with_force(cluster, first, second)
    cluster.run_operator_command(sick, "fault", "clear")


def write_to_isolated_node(cluster, record):
    """With all nodes but one paused, each write of a long pipeline must fail in time."""
    faults = Faults(cluster, record, random.Random())
    with ExitStack() as stack:
        connection = stack.enter_context(cluster.open_connection(cluster.members[0], timeout_s=10))
        for name in cluster.members[1:]:
            stack.enter_context(faults.pause_node(name))
        start = time.monotonic()
        replies = connection.execute_pipeline([("KV.PUT", f"isolated-{index}", "v") for index in range(2000)])
        record.isolated_seconds = time.monotonic() - start
    record.isolated_outcomes = [reply.code if isinstance(reply, ErrorReply) else reply for reply in replies]


def run_backup(cluster, directory, delay_seconds):
    """Returns the start and end times. A command that a fault ended is resumed, and keeps its start time."""
    time.sleep(delay_seconds)
    start = time.monotonic()
    for _ in range(20):
        options = [
            "--dir",
            directory,
            "--slots",
            BACKUP_SLOTS,
            *(["--resume"] if any(directory.glob("*/*.json")) else []),
        ]
        result = cluster.run_operator_command(random.choice(cluster.members), "backup", *options, expect_success=False)
        print(f"{time.monotonic():.0f} backup exited with {result.returncode}: {result.stderr[-200:]!r}", flush=True)
        if result.returncode == 0:
            return start, time.monotonic()
        time.sleep(2)
    raise RuntimeError("20 attempts of weir backup failed")


def record_data_loss(cluster, record, situation, is_expected):
    codes = {check["code"] for check in cluster.fetch_json(cluster.members[0], "/v1/status")["health"]}
    record.data_loss_reports.append((situation, is_expected, "DATA_LOSS" in codes))


def lose_two_disks(cluster, record):
    """`cluster` is local and has at least 4 nodes."""

    def restart_nodes(names, is_wiped):
        for name in names:
            cluster.kill_node(name)
        for name in names if is_wiped else []:
            cluster.wipe_node(name)
        cluster.run_lifecycle_command("start")
        cluster.wait_until_healthy(cluster.members)

    restart_nodes(cluster.members[1:3], True)
    record_data_loss(cluster, record, "two disks erased at once", True)
    restart_nodes(cluster.members, False)
    record_data_loss(cluster, record, "two disks erased, then all nodes restarted", True)
    cluster.run_operator_command(cluster.members[0], "repair", "acknowledge-loss")
    record_data_loss(cluster, record, "after acknowledge-loss", False)
