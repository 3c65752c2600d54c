"""Benchmarks of a cluster that loses nodes for good, or doubles."""

import itertools
import math
import statistics
import time

from . import capacity
from .fixture import PLAIN_WRITE_ARGUMENTS
from .load import Phase
from .recovery import SETTLE_SECONDS

STATUS_INTERVAL_SECONDS = 1
# The log shrinks with the TTL, so that it does not hide a growth of the keys.
SHORT_LOG_SETTINGS = ("storage.segment_kib=8192", "storage.checkpoint_kib=16384")


def measure_seconds_until(fixture, phase_name, is_reached):
    """Returns the time from the start of the phase until is_reached(); infinite if the phase ends first."""
    load = fixture.load
    while not is_reached():
        if time.time() > load.get_end_time(phase_name):
            return math.inf
        load.wait_until_time(time.time() + STATUS_INTERVAL_SECONDS)
    return time.time() - load.get_start_time(phase_name)


def add_storage_figures(fixture, phase_name):
    """Adds the mean disk use of the running nodes during the phase, and their other figures at its end."""
    samples = capacity.sample_disk_bytes(fixture, phase_name)
    rows = fixture.cluster.operator_node.send_request("GET", "/v1/status")["nodes"]
    reports = [row["report"] for row in rows if row.get("report")]
    fixture.figures |= {
        f"{phase_name}_disk_mib": statistics.mean(samples) / 2**20,
        f"{phase_name}_disk_growth_percent": fixture.figures.pop("disk_growth_percent"),
        f"{phase_name}_key_count": sum(report["store"]["key_count"] for report in reports),
        f"{phase_name}_hint_count": sum(report["hint_key_count"] for report in reports),
        f"{phase_name}_watermark_lag_s": max(report["repair"]["watermark_lag_millis"] for report in reports) / 1000,
    }


def select_opposite_names(cluster):
    """Returns the two members, other than the operator's, with the fewest related nodes in common."""
    related_names = {node.name: set() for node in cluster.members}
    for partition in cluster.list_partitions():
        holders = partition["replicas"] + partition["fallbacks"]
        for name in holders:
            related_names[name].update(holders)
    return min(
        itertools.combinations([node.name for node in cluster.members if node is not cluster.operator_node], 2),
        key=lambda pair: (pair[1] in related_names[pair[0]], len(related_names[pair[0]] & related_names[pair[1]])),
    )


def measure_node_loss(fixture):
    """The time to three copies, and the disk use under steady expiry, after two opposite nodes die for good."""
    options, rate = fixture.options, fixture.fleet_rate
    absence_timeout = f"node.absence_timeout_ms={1000 * options.ttl_seconds}"
    capacity.start_expiring_cluster(fixture, absence_timeout, *SHORT_LOG_SETTINGS)
    cluster, load, create_phase = fixture.cluster, fixture.load, fixture.create_phase
    lost_names = select_opposite_names(cluster)

    def are_copies_restored():
        return not any(name in lost_names for each in cluster.list_partitions() for name in each["replicas"])

    def are_nodes_fenced():
        absences = (cluster.operator_node.get_status() or {"absences": []})["absences"]
        return {absence["node"] for absence in absences if absence["phase"] == "fenced"} == set(lost_names)

    loss_seconds = options.interval_seconds + options.ttl_seconds + fixture.scale_seconds(80)
    phases = [Phase("fill", capacity.get_fill_seconds(fixture), rate), create_phase("healthy", 30)]
    phases += [Phase("loss", loss_seconds, rate), create_phase("restored", 90)]
    fixture.start_load(phases, "--ttl", options.ttl_seconds, "--fault-phase", "loss", *PLAIN_WRITE_ARGUMENTS)
    add_storage_figures(fixture, "healthy")
    for index, name in enumerate(lost_names):
        load.wait_until_time(load.get_start_time("loss") + index * options.interval_seconds)
        next(node for node in cluster.members if node.name == name).kill()
    restored_seconds = measure_seconds_until(fixture, "loss", are_copies_restored)
    fenced_seconds = measure_seconds_until(fixture, "loss", are_nodes_fenced)
    add_storage_figures(fixture, "restored")
    fixture.finish_load()
    fixture.add_phase_figures("healthy", "loss", "restored")
    fixture.figures |= {"three_copies_s": restored_seconds, "fenced_s": fenced_seconds}


def measure_doubling(fixture):
    """Promise 4 while as many nodes join as the cluster has, and the time until they have their share."""
    options, create_phase = fixture.options, fixture.create_phase
    fixture.start_cluster(spare_count=options.nodes)
    cluster, load = fixture.cluster, fixture.load

    def is_rebalanced():
        status = cluster.operator_node.get_status()
        return status and status["metadata"]["pending_move_count"] == 0 and len(status["nodes"]) == len(cluster.nodes)

    phases = [
        create_phase("warmup", options.warmup_seconds),
        create_phase("preload", options.history_seconds / options.speedup, options.speedup),
        create_phase("settle", SETTLE_SECONDS),
    ]
    fixture.start_load([*phases, create_phase("healthy", 15), create_phase("growth", 60)], "--fault-phase", "growth")
    load.wait_for_start("growth")
    for node in cluster.spares:
        cluster.operator_node.send_request("POST", f"/v1/nodes/{node.name}/add")
    rebalance_seconds = measure_seconds_until(fixture, "growth", is_rebalanced)
    fixture.finish_load()
    fixture.add_phase_figures("healthy", "growth")
    start_time = load.get_start_time("growth")
    second_p99s = fixture.report.list_second_p99s(start_time, start_time + rebalance_seconds)
    fixture.figures |= {
        "rebalance_s": rebalance_seconds,
        "median_second_p99_ms": statistics.median(second_p99s),
        "worst_second_p99_ms": max(second_p99s),
    }
