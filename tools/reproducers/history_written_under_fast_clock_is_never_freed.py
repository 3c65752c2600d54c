#!/usr/bin/env python3
"""Expired keys must leave the disk once the watermark has passed them, whatever wall time says (docs/time.md, Freeing).

n2 is stopped, and the wall clock of n0 is a year fast while it coordinates writes with a TTL of 30 s. The clock is corrected and n2
returns. Within 90 s of the watermark passing those writes, no node may store their keys.

--control keeps the clock correct. --untagged uses keys without a hash tag, which no sorted run takes.
tombstone.grace_ms is 5000, and storage.checkpoint_interval_ms is 3000.
"""
import os
import sys
import time

from lib.cluster import Cluster
from lib.harness import (
    IS_CONTROL,
    count_reply_codes,
    execute_commands,
    log_message,
    require_precondition,
    run_main,
    wait_until,
)
from lib.storage_clocks import install_clock_offsets, set_clock_offset

TTL_S = 30
KEY_FORMAT = "vehicle:%d:report:%d" if "--untagged" in sys.argv else "vehicle:{%d}:report:%d"
KEYS = [KEY_FORMAT % (index % 200, index) for index in range(20_000)]


def count_keys(cluster):
    return [int(cluster.get_metric(node, "weir_store_keys")) for node in cluster.ports]


def run_scenario():
    with Cluster(["tombstone.grace_ms=5000", "storage.checkpoint_interval_ms=3000"]) as cluster:
        install_clock_offsets(cluster, ["n0"])
        cluster.form_cluster(3, 8)
        cluster.stop_node("n2")
        set_clock_offset(cluster, ["n0"], 0 if IS_CONTROL else 365 * 86_400)
        time.sleep(5)
        commands = [("KV.PUT", key, os.urandom(1000), "WRITER", "gateway", "SEQ", 1, "TTL", TTL_S) for key in KEYS]
        log_message(f"writes: {count_reply_codes(execute_commands(cluster.ports['n0'], commands))}")
        written_s = time.time()
        set_clock_offset(cluster, ["n0"], 0)
        cluster.start_nodes(["n2"])
        require_precondition(wait_until(cluster.is_healthy, 60), "not HEALTHY after the start of n2")
        require_precondition(
            wait_until(lambda: min(cluster.get_watermarks_ms().values()) > 1000 * (written_s + TTL_S + 10), 120),
            "the watermark did not advance",
        )
        if wait_until(lambda: not any(count_keys(cluster)), 90, 2):
            return []
        run_mb = [
            sum(it.stat().st_size for it in cluster.directory.glob(f"{node}/store/segments/*.runs")) // 10**6
            for node in cluster.ports
        ]
        return [f"the nodes still store {count_keys(cluster)} of {len(KEYS)} expired keys, in {run_mb} MB of runs"]


run_main(run_scenario)
