#!/usr/bin/env python3
"""A write must replace its writer's earlier sequences, also if one replica missed a retry (docs/data-model.md).

Sequence 10 has a TTL, and is retried while n2 is stopped. n2 returns, and the cluster is HEALTHY. After the first attempt's TTL
and grace period, the writer sends sequence 1, and the key is read. Whatever that write gets, the key must hold only sequence 11
after that one, and nothing after the writer's delete.

--control restarts n2 before the retry. tombstone.grace_ms is 5000; --default-timers keeps the default and takes 15 minutes.
"""
import sys
import time

from harness.cluster import Cluster
from harness.scenario import (
    IS_CONTROL,
    build_keys,
    count_reply_codes,
    log_message,
    require_precondition,
    run_main,
    wait_until,
)

HAS_DEFAULT_TIMERS = "--default-timers" in sys.argv
GRACE_S, TTL_S, RETRY_DELAY_S = (600, 60, 540) if HAS_DEFAULT_TIMERS else (5, 30, 30)
KEYS = build_keys("vehicle", 100)


def write_sequence(cluster, sequence, *options):
    commands = [("KV.PUT", key, f"report-{sequence}", "WRITER", key, "SEQ", sequence, *options) for key in KEYS]
    counts = count_reply_codes(cluster.execute_pipeline("n0", commands))
    log_message(f"sequence {sequence}: {counts}")
    return counts


def read_siblings(cluster, node="n1"):
    replies = cluster.execute_pipeline(node, [("KV.GET", key) for key in KEYS])
    require_precondition(all(isinstance(reply, list) for reply in replies), "a quorum read failed")
    return [[tuple(sibling[:3]) for sibling in reply[1]] for reply in replies]


def start_stopped_node(cluster):
    cluster.start_nodes(["n2"])
    require_precondition(wait_until(cluster.is_healthy, 60), "not HEALTHY after the start of n2")


def run_scenario():
    with Cluster([] if HAS_DEFAULT_TIMERS else [f"tombstone.grace_ms={1000 * GRACE_S}"]) as cluster:
        cluster.form_cluster(3)

        def wait_for_watermark(time_s):
            require_precondition(
                wait_until(lambda: min(cluster.get_watermarks_ms().values()) > 1000 * time_s, 2 * GRACE_S + 90),
                "the watermark did not advance",
            )

        require_precondition(write_sequence(cluster, 10, "TTL", TTL_S) == {"OK": len(KEYS)}, "sequence 10 failed")
        written_s = time.time()
        wait_for_watermark(written_s + 1)
        cluster.stop_node("n2")
        if IS_CONTROL:
            start_stopped_node(cluster)
        time.sleep(max(0, written_s + RETRY_DELAY_S - time.time()))
        require_precondition(write_sequence(cluster, 10, "TTL", TTL_S) == {"OK": len(KEYS)}, "the retry failed")
        if not IS_CONTROL:
            start_stopped_node(cluster)
        wait_for_watermark(written_s + (TTL_S + GRACE_S) * 17 / 16)
        write_sequence(cluster, 1)
        time.sleep(2)
        for node in cluster.ports:
            read_siblings(cluster, node)
        time.sleep(8)
        require_precondition(write_sequence(cluster, 11) == {"OK": len(KEYS)}, "sequence 11 failed")
        time.sleep(10)
        failures = []
        stale = [siblings for siblings in read_siblings(cluster) if [it[0] for it in siblings] != [b"report-11"]]
        if stale:
            failures.append(f"{len(stale)} of {len(KEYS)} keys do not hold only sequence 11, such as {stale[0]}")
        deletes = [("KV.DEL", key, "WRITER", key, "SEQ", 12) for key in KEYS]
        require_precondition(set(cluster.execute_pipeline("n0", deletes)) == {"OK"}, "the delete failed")
        remaining = [siblings for siblings in read_siblings(cluster) if siblings]
        if remaining:
            failures.append(
                f"{len(remaining)} of {len(KEYS)} keys have a value after the delete, such as {remaining[0]}"
            )
        return failures


run_main(run_scenario)
