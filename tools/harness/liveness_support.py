"""Helpers for the scenarios that run `weir bench` against nodes with the default footprint."""
import os
import re

from .scenario import require_precondition

PROGRESS_PATTERN = re.compile(r"^ *(\d+) s  (\S+) +(\d+) writes/s  p99 +\S+ ms +\d+ hinted +(\d+) missed", re.MULTILINE)


def pin_nodes(cluster, node_count, node_core_count, generator_core_count=1):
    """Give all nodes the first node_core_count cores, and this process and its generators the next ones."""
    cores = sorted(os.sched_getaffinity(0))
    required_count = node_core_count + generator_core_count
    require_precondition(len(cores) >= required_count, f"core_count={len(cores)}; expected {required_count}")
    for index in range(node_count):
        node_cores = cores[index : index + 1] if node_core_count == node_count else cores[:node_core_count]
        cluster.command_prefixes[f"n{index}"] = ["taskset", "-c", ",".join(map(str, node_cores))]
    os.sched_setaffinity(0, cores[node_core_count:required_count])


def set_sync_delay(cluster, name, delay_ms):
    cluster.post_http(name, f"/v1/faults/disk-delay?delay_ms={delay_ms}")


def count_writes(cluster, phase, skipped_s=0, label="bench"):
    """Return (accepted count, failed count) from the progress lines of `phase`, without its first skipped_s."""
    rows = [row for row in PROGRESS_PATTERN.findall(cluster.read_log(label)) if row[1] == phase][skipped_s:]
    return sum(int(row[2]) for row in rows), sum(int(row[3]) for row in rows)
