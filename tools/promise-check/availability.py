"""The record of injected outages and failed reads, and the rule for read availability of docs/runbook.md."""

from collections import defaultdict
from dataclasses import dataclass

from cluster import SLOT_COUNT, compute_slot
from history import Violation


@dataclass
class FailedRead:
    """`node` received the request. For a range read, `key` is any key with its hash tag."""

    key: str
    start: float
    end: float
    node: str
    request: str
    error: str
    allows_stale: bool = False


def check_failed_reads(failed_reads, outages, rings):
    """A read may fail only in an outage of the node that received it, or of 2 replicas (3 with STALE).

    `rings` has no times, so a node counts as a replica if any ring lists it for the key's partition.
    """
    replicas_by_partition = defaultdict(set)
    for _, placements in rings:
        for partition, replicas in enumerate(placements):
            replicas_by_partition[partition].update(replicas)
    for read in failed_reads:
        faulty_nodes = {outage.node for outage in outages if outage.start < read.end and read.start < outage.end}
        replicas = replicas_by_partition.get(compute_slot(read.key) * len(replicas_by_partition) // SLOT_COUNT, set())
        if read.node not in faulty_nodes and len(faulty_nodes & replicas) < (3 if read.allows_stale else 2):
            yield Violation("unavailable read", f"{read} with outages of {sorted(faulty_nodes)}")
