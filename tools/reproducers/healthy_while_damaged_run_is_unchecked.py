#!/usr/bin/python3
"""A node that has found a damaged file of history reports HEALTHY before it has checked the file's other values.

DISK_ERROR must last until the node has checked every value of a damaged segment (weir-storage/README.md, "Failures"),
and `weir status --wait` must give 0 only once earlier writes have 3 copies. The script overwrites the last tenth of
one segment of n0 with zeros, reads one of those values there so that n0 finds the damage, runs `weir status --wait`,
and then reads n0's own copies of the others.

scheduler.max_bytes_per_second is 2 MiB, as for a disk with a throughput quota, which lengthens the rewrite of the
segment to about 25 s. storage.checkpoint_interval_ms is 5,000 to shorten the wait for the flush.

--control gives the keys no hash tag, so that they stay outside runs.
"""
import os
import time

from lib.cluster import Cluster
from lib.harness import IS_CONTROL, log_message, require_precondition, run_main
from lib.history_files import build_history_put, execute_until_acknowledged

KEY_COUNT, VALUE_BYTES, VEHICLE_COUNT = 3000, 30_000, 100
SETTINGS = ["storage.checkpoint_interval_ms=5000", f"scheduler.max_bytes_per_second={2 << 20}"]


def build_key(index):
    vehicle = index % VEHICLE_COUNT
    return f"vehicle:{vehicle if IS_CONTROL else '{%d}' % vehicle}:photo:{index:06}"


def count_absent_keys(cluster, keys):
    replies = cluster.execute_pipeline("n0", [("KV.LOCAL", key) for key in keys])
    return sum(not isinstance(reply, str) and not reply[1] for reply in replies)


def damage_segment(cluster, keys):
    """Overwrite the last tenth of the largest segment of n0 with zeros. Return the keys of the values in that part."""
    directory = cluster.get_data_directory("n0") / "store" / "segments"
    paths = list(directory.glob("*.values" if IS_CONTROL else "*.runs"))
    require_precondition(paths, "n0 has no segment with the values")
    path = max(paths, key=lambda each: each.stat().st_size)
    content = path.read_bytes()
    offset = len(content) * 9 // 10 & -4096
    with open(path, "r+b") as file:
        file.seek(offset)
        file.write(bytes(len(content) - offset))
    damaged_keys = [key for key in keys if content.find(f"<{key}>".encode(), offset) >= 0]
    log_message(f"overwrote {len(damaged_keys)} values in {path.name}, which has {len(content) >> 20} MiB")
    return damaged_keys


def run_scenario():
    with Cluster() as cluster:
        cluster.use_default_configuration()
        cluster.settings = SETTINGS
        cluster.form_cluster(3, 16, timeout_s=90)
        keys = [build_key(index) for index in range(KEY_COUNT)]
        commands = [build_history_put(key, f"<{key}>".encode() + os.urandom(VALUE_BYTES)) for key in keys]
        require_precondition(not execute_until_acknowledged(cluster.ports["n0"], commands, 30), "writes were refused")
        time.sleep(12)
        # The restart empties the value cache.
        cluster.stop_node("n0")
        damaged_keys = damage_segment(cluster, keys)
        cluster.start_nodes(["n0"])
        cluster.require_cli("n1", "status", "--wait")
        count_absent_keys(cluster, damaged_keys[:1])
        time.sleep(0.5)
        require_precondition("dropped" in cluster.read_log("n0"), "n0 has not found the damage")
        log_message(f"n0 has found the damage: {cluster.get_failed_checks('n1')}")

        output = cluster.require_cli("n1", "status", "--wait", "--timeout", 120)
        log_message(f"weir status --wait exited with 0: {output.splitlines()[0]}")
        absent_count = count_absent_keys(cluster, damaged_keys)
        return [f"at HEALTHY, n0 lacks {absent_count} of {len(damaged_keys)} damaged values"] if absent_count else []


run_main(run_scenario)
