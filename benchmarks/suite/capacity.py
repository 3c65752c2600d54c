"""Benchmarks of a healthy cluster at steady state: CPU time at saturation, and disk space."""

import statistics
import time

from .cluster import REPLICA_COUNT
from .fixture import PLAIN_WRITE_ARGUMENTS, SMALL_RATE_FACTOR
from .load import Phase

SATURATED_VEHICLE_COUNT = 1_000_000
# A run imitates a TTL of 15 minutes with the default grace period, at one report per vehicle every 10 s.
GRACE_PER_TTL = 600 / 900
REPORTS_PER_TTL = 90
# The watermark's lag, which delays the collection of expired keys and does not shrink with the TTL.
WATERMARK_LAG_SECONDS = 50
DISK_SAMPLE_SECONDS = 1
MIN_ACCEPTED_PERCENT = 99
# The files whose size does not grow with the number of reports, provided that flushes take them all.
FIXED_FILE_SUFFIXES = (".log", ".spare", "reserve")


def get_grace_seconds(options):
    return round(GRACE_PER_TTL * options.ttl_seconds)


def get_fill_seconds(fixture):
    """The time after which keys are collected as fast as they are written."""
    options = fixture.options
    return options.ttl_seconds + get_grace_seconds(options) + fixture.scale_seconds(WATERMARK_LAG_SECONDS)


def start_expiring_cluster(fixture, *settings):
    fixture.start_cluster([f"tombstone.grace_ms={1000 * get_grace_seconds(fixture.options)}", *settings])


def get_disk_bytes(cluster, excluded_suffixes=()):
    return sum(node.get_disk_bytes(excluded_suffixes) for node in cluster.members if node.process)


def sample_disk_bytes(fixture, phase_name):
    """Returns the cluster's sizes throughout the phase, and adds their trend, which is near 0 at steady state."""
    load, samples, fixed_samples = fixture.load, [], []
    load.wait_for_start(phase_name)
    while len(samples) < 2 or time.time() < load.get_end_time(phase_name):
        samples.append(get_disk_bytes(fixture.cluster))
        fixed_samples.append(samples[-1] - get_disk_bytes(fixture.cluster, FIXED_FILE_SUFFIXES))
        load.wait_until_time(time.time() + DISK_SAMPLE_SECONDS)
    first_half, second_half = samples[: len(samples) // 2], samples[len(samples) // 2 :]
    fixture.figures["disk_growth_percent"] = 100 * (statistics.mean(second_half) / statistics.mean(first_half) - 1)
    fixture.figures["fixed_node_mib"] = statistics.mean(fixed_samples) / len(fixture.cluster.members) / 2**20
    return samples


def measure_saturated_cpu(fixture):
    """Server CPU per write in a closed loop: overwrites, or with --workload history new keys under steady expiry."""
    options = fixture.options
    warmup_seconds = fixture.scale_seconds(options.warmup_seconds)
    if options.workload == "latest":
        fixture.start_cluster()
    else:
        start_expiring_cluster(fixture)
        warmup_seconds = max(warmup_seconds, get_fill_seconds(fixture))
    size_factor = SMALL_RATE_FACTOR if options.small else 1
    fixture.start_load(
        [Phase("warmup", warmup_seconds, None), Phase("saturated", fixture.scale_seconds(30), None)],
        *("--concurrency", max(1, round(options.concurrency * size_factor)), "--ttl", options.ttl_seconds),
        *("--threads", 2, "--client-threads", 2, *PLAIN_WRITE_ARGUMENTS),
        read_rate=0,
        vehicle_count=round(SATURATED_VEHICLE_COUNT * size_factor),
    )
    sample_disk_bytes(fixture, "saturated")
    fixture.finish_load()
    phase = fixture.report.phases["saturated"]
    fixture.add_phase_details("saturated")
    core_seconds = phase["seconds"] * options.nodes * options.cpus_per_node
    fixture.figures["server_cpu_utilization_percent"] = 100 * phase["server"]["cpu_seconds"] / core_seconds
    fixture.figures["writes_per_second"] = phase["writes"]["accepted_per_second"]
    fixture.move_to_end("saturated_server_cpu_us")


def measure_disk_bytes(fixture):
    """Disk bytes per live report and copy, under steady expiry."""
    options = fixture.options
    write_rate = fixture.scale_rate(options.rate)
    start_expiring_cluster(fixture)
    fixture.start_load(
        [Phase("fill", get_fill_seconds(fixture), write_rate), Phase("steady", fixture.scale_seconds(60), write_rate)],
        *("--ttl", options.ttl_seconds, *PLAIN_WRITE_ARGUMENTS),
        vehicle_count=max(1, write_rate * options.ttl_seconds // REPORTS_PER_TTL),
    )
    fixture.load.wait_for_start("fill")
    empty_bytes = get_disk_bytes(fixture.cluster)
    samples = sample_disk_bytes(fixture, "steady")
    fixture.finish_load()
    fixture.add_phase_details("steady")
    if fixture.figures["steady_accepted_percent"] < MIN_ACCEPTED_PERCENT:
        fixture.failures.append(f"steady_accepted_percent is under {MIN_ACCEPTED_PERCENT}; lower --rate")
    acknowledged_rate = fixture.report.get_acknowledged_count("steady") / fixture.report.phases["steady"]["seconds"]
    copy_count = REPLICA_COUNT * acknowledged_rate * options.ttl_seconds
    fixed_bytes = fixture.figures["fixed_node_mib"] * options.nodes * 2**20
    fixture.figures |= {
        "live_reports_per_node": round(copy_count / options.nodes),
        "empty_node_mib": empty_bytes / options.nodes / 2**20,
        "gross_bytes_per_report": statistics.mean(samples) / copy_count,
        "marginal_bytes_per_report": (statistics.mean(samples) - fixed_bytes) / copy_count,
        "peak_bytes_per_report": (max(samples) - empty_bytes) / copy_count,
        "disk_bytes_per_report": (statistics.mean(samples) - empty_bytes) / copy_count,
    }
