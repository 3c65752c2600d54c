#!/usr/bin/env python3
"""One replica with slow disk reads stops the change feed, although the other two are healthy and KV.GET works.

That replica lists its keys in time, but answers the read of their states late, and is not cooled. Each page
selects the same keys from the head of its log, passes none of them, and ends the selection there, so the logs of the
healthy replicas do not advance either. The pages are empty and have no error.

Promise: the feed needs only a quorum for each slot. The consumer uses the nodes in turn, as the Java client does.
Only reads of segments are delayed: those use direct I/O, whereas the recent change log is in the page cache.
--delay-ms N sets the latency of a read, 100 by default, and 0 blocks reads. --limit N sets LIMIT.
--control leaves the disk healthy.
"""
import sys
import time

from harness.cluster import Cluster
from harness.feed_support import Consumer, require_health, require_writes
from harness.scenario import IS_CONTROL, build_keys, build_put, log_message, read_keys, require_precondition, run_main
from harness.storage_faults import BLOCK, READ, FaultyDisk

KEY_COUNT = 30_000
MAX_STALL_S = 10
TIMEOUT_S = 45
DELAY_MS = int(sys.argv[sys.argv.index("--delay-ms") + 1]) if "--delay-ms" in sys.argv else 100
LIMIT = int(sys.argv[sys.argv.index("--limit") + 1]) if "--limit" in sys.argv else 200


def run_scenario():
    with Cluster() as cluster:
        disk = FaultyDisk(cluster, "n2")
        nodes = cluster.form_cluster(3)
        consumer = Consumer(cluster, "n0", "NOW", limit=LIMIT)
        consumer.nodes = nodes
        require_precondition(consumer.read_until_caught_up(), f"the consumer did not start: {consumer.error}")
        keys = build_keys("vehicle", KEY_COUNT)
        require_writes(cluster, "n0", [build_put(key) for key in keys], 1000)
        require_health(cluster)
        if not IS_CONTROL:
            disk.set_fault(READ, 0 if DELAY_MS else BLOCK, path_part="segments", delay_us=DELAY_MS * 1000)
        start_time = progress_time = time.monotonic()
        max_stall_s = 0
        while len(consumer.values) < KEY_COUNT and time.monotonic() < start_time + TIMEOUT_S:
            key_count = len(consumer.values)
            consumer.read_page()
            max_stall_s = max(max_stall_s, time.monotonic() - progress_time)
            if len(consumer.values) > key_count:
                progress_time = time.monotonic()
        log_message(
            f"{len(consumer.values)} of {KEY_COUNT} keys in {consumer.page_count} pages and"
            f" {time.monotonic() - start_time:.1f} s; longest stall {max_stall_s:.1f} s; {cluster.get_node_states('n0')}"
        )
        counts = read_keys(cluster.ports["n0"], keys[::100])
        require_precondition(counts == {"present": KEY_COUNT // 100}, f"quorum reads fail too: {counts}")
        if max_stall_s > MAX_STALL_S:
            return [f"the feed delivered no new key for {max_stall_s:.0f} s, with two healthy replicas"]
        return []


run_main(run_scenario)
