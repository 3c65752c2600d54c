#!/usr/bin/env python3
"""While nodes are absent, nothing restores their copies, and expired keys and hints accumulate on all the others.

Nine nodes take RATE history writes a second with a TTL, and some without one. Each has a volume of VOLUME_MIB, because the purge
starts only on a disk that is two thirds full. Two nodes that share no partition are killed
together. With no operator, every partition must return to three running replicas, and the key count and the disk use must
stop growing before a volume fills. The nodes then return, and must rejoin. Every key without a TTL must be readable after each phase.

--zone kills one of three zones instead. No copy may move then.
"""
import contextlib
import json
import os
import signal
import sys
import threading
import time

from harness.cluster import Cluster
from harness.history_files import get_free_mib, mount_volumes
from harness.scenario import (
    build_keys,
    build_put,
    execute_commands,
    log_message,
    read_keys,
    require_precondition,
    run_main,
    wait_until,
)
from harness.volumes import enter_mount_namespace

NODE_COUNT = 9
RATE = int(os.environ.get("RATE", 2000))
OUTAGE_S = int(os.environ.get("OUTAGE_S", 240))
SAMPLE_INTERVAL_S = 10
VOLUME_MIB = int(os.environ.get("VOLUME_MIB", 56))
RESERVED_MIB = 2
SETTINGS = [
    "tombstone.grace_ms=10000",
    f"storage.reserved_disk_mib={RESERVED_MIB}",
    "storage.segment_kib=1024",
    "storage.checkpoint_kib=4096",
    "storage.checkpoint_interval_ms=5000",
    *os.environ.get("ABSENCE_SETTINGS", "node.absence_timeout_ms=10000").split(),
]


class SmallVolumeCluster(Cluster):
    """Every volume below 1 GiB has DISK_FULL, so the scenario measures the free space itself."""

    def is_healthy(self, node="n0"):
        status = self.get_status(node)
        return "health" in status and {check["code"] for check in status["health"]} <= {"DISK_FULL"}


class Load(threading.Thread):
    """Writes through one node, and records the acknowledged keys that have no TTL."""

    def __init__(self, port):
        super().__init__(daemon=True)
        self.port, self.permanent_keys, self.errors, self.write_count = port, [], [], 0
        self.is_stopped = threading.Event()

    def run(self):
        start_time = time.monotonic()
        while not self.is_stopped.wait(start_time + self.write_count / RATE - time.monotonic()):
            permanent_key, *history_keys = build_keys(self.write_count, RATE // 10)
            commands = [build_put(permanent_key), *(build_put(key, ttl_s=10, value_bytes=100) for key in history_keys)]
            replies = execute_commands(self.port, commands)
            self.errors += [reply for reply in replies if reply not in ("OK", "HINTED")]
            self.permanent_keys += [permanent_key] if replies[0] in ("OK", "HINTED") else []
            self.write_count += len(replies)


def list_replica_sets(cluster):
    return [set(partition["replicas"]) for partition in json.loads(cluster.fetch_http("n0", "/v1/ring"))["partitions"]]


def select_unrelated_nodes(cluster, names):
    peers = set().union(*(replicas for replicas in list_replica_sets(cluster) if "n1" in replicas))
    others = [name for name in names[2:] if name not in peers]
    require_precondition(others, "every node shares a partition with n1")
    return ["n1", others[0]]


def sample_usage(cluster, names):
    sample = {
        metric: int(sum(cluster.get_metric(name, f"weir_{metric}") for name in names))
        for metric in ("store_keys", "store_disk_bytes", "hints")
    }
    sample["free_mib"] = min(get_free_mib(cluster, names))
    log_message(f"{sample} {cluster.get_failed_checks()}")
    return sample


def find_growth(samples):
    """Compare the peaks of the last two thirds, because collection runs in batches."""
    count = len(samples) // 3
    for metric in ("store_keys", "store_disk_bytes"):
        earlier, later = (max(sample[metric] for sample in part) for part in (samples[count:-count], samples[-count:]))
        if later > 1.15 * earlier:
            yield f"the peak of {metric} grew from {earlier} to {later}"


def find_missing_keys(cluster, load, phase):
    keys = list(load.permanent_keys)
    time.sleep(5)  # A quorum read sees a HINTED write only after its handoff.
    counts = read_keys(cluster.ports["n0"], keys)
    return (
        [] if counts == {"present": len(keys)} else [f"{phase}: reads of {len(keys)} acknowledged keys gave {counts}"]
    )


def run_scenario():
    kills_zone = "--zone" in sys.argv
    enter_mount_namespace()
    with SmallVolumeCluster(SETTINGS) as cluster, contextlib.ExitStack() as mounts:
        settings, footprint = cluster.settings, cluster.footprint
        mounts.enter_context(mount_volumes(cluster, VOLUME_MIB, [f"n{index}" for index in range(NODE_COUNT)]))
        cluster.settings, cluster.footprint = settings, footprint
        for index in range(NODE_COUNT if kills_zone else 0):
            cluster.command_prefixes[f"n{index}"] = ["sh", "-c", f'exec "$@" --zone z{index % 3}', "sh"]
        names = cluster.form_cluster(NODE_COUNT, 64)
        absent_names = names[1::3] if kills_zone else select_unrelated_nodes(cluster, names)
        initial_sets = list_replica_sets(cluster)
        load = Load(cluster.ports["n0"])
        load.start()
        time.sleep(20)
        for name in absent_names:
            cluster.stop_node(name, signal.SIGKILL)
        log_message(f"killed {absent_names}")
        samples = []
        for _ in range(OUTAGE_S // SAMPLE_INTERVAL_S):
            time.sleep(SAMPLE_INTERVAL_S)
            samples.append(sample_usage(cluster, [name for name in names if name not in absent_names]))
        log_message(cluster.run_cli("n0", "status")[1])
        failures = [*find_growth(samples), *find_missing_keys(cluster, load, "outage")]
        if any(sample["free_mib"] <= 2 * RESERVED_MIB for sample in samples):
            failures.append("a disk filled during the outage")
        replica_sets = list_replica_sets(cluster)
        if kills_zone and replica_sets != initial_sets:
            failures.append("copies moved during the outage of a zone")
        if not kills_zone and (count := sum(not replicas.isdisjoint(absent_names) for replicas in replica_sets)):
            failures.append(f"{count} partitions still have a replica on {absent_names}")

        cluster.start_nodes(absent_names)
        if wait_until(lambda: cluster.is_healthy() and set().union(*list_replica_sets(cluster)) == set(names), 120):
            log_message("the nodes have rejoined")
        else:
            failures.append(f"120 s after the return: {cluster.get_failed_checks()}")
        load.is_stopped.set()
        load.join()
        log_message(f"{len(load.errors)} of {load.write_count} writes failed: {load.errors[:1]}")
        return failures + find_missing_keys(cluster, load, "return")


if __name__ == "__main__":
    run_main(run_scenario)
