#!/usr/bin/env python3
"""Without any retry, a write that got SUPERSEDED appears in quorum reads and is never replaced (A3, A11, A17).

1. A writer stores sequence 100 with a TTL of 25 s on three nodes.
2. One node hangs and is killed. Meanwhile a late sequence 99 without a TTL arrives, and gets HINTED: the other two
   nodes store its permanent marker. Repair never gives that marker to the restarted node.
3. At any time after sequence 100 is forgotten, sequence 50 arrives and gets SUPERSEDED. No quorum read may return it.
4. The writer sends sequence 101, which gets OK. The key must then have that one value.

No disk is lost. --control leaves the node running. tombstone.grace_ms is 5 s, which only shortens the waits.
Takes about 65 s.
"""
import collections
import signal
import time

from harness.cluster import Cluster
from harness.scenario import IS_CONTROL, log_message, require_precondition, run_main, wait_until

KEYS = [f"vehicle:{index}" for index in range(50)]
TTL_S, GRACE_S = 25, 5


def write_keys(cluster, value, sequence, *options):
    """Return {key: reply code}."""
    commands = [("KV.PUT", key, value, "WRITER", "tracker", "SEQ", sequence, *options) for key in KEYS]
    replies = cluster.execute_pipeline("n0", commands)
    log_message(f"sequence {sequence} {options}: {dict(collections.Counter(reply[:90] for reply in replies))}")
    return {key: reply.partition(" ")[0] for key, reply in zip(KEYS, replies)}


def count_lowest_values(cluster, node, keys):
    """Return how many quorum reads show the value of sequence 50."""
    replies = cluster.execute_pipeline(node, [("KV.GET", key) for key in keys])
    require_precondition(not any(isinstance(reply, str) for reply in replies), f"a read failed: {replies[:3]}")
    siblings = [[(sibling[0], sibling[1]) for sibling in reply[1]] for reply in replies]
    log_message(f"(value, writer) through {node}: {dict(collections.Counter(map(str, siblings)))}")
    return sum(any(value == b"lowest" for value, _ in key_siblings) for key_siblings in siblings)


def wait_for_watermark(cluster, time_s):
    require_precondition(
        wait_until(lambda: cluster.is_healthy() and min(cluster.get_watermarks_ms().values()) > time_s * 1000, 60),
        "the watermark did not advance within 60 s",
    )


def run_scenario():
    failures = []
    with Cluster([f"tombstone.grace_ms={GRACE_S * 1000}"]) as cluster:
        cluster.form_cluster(3, 8)
        require_precondition(
            set(write_keys(cluster, "current", 100, "TTL", TTL_S).values()) == {"OK"}, "a write failed"
        )
        written_at = time.time()
        wait_for_watermark(cluster, written_at + 2)
        if not IS_CONTROL:
            cluster.pause_node("n2")
        write_keys(cluster, "late", 99)
        if not IS_CONTROL:
            cluster.stop_node("n2", signal.SIGKILL)
            cluster.start_nodes(["n2"])
        wait_for_watermark(cluster, written_at + TTL_S + GRACE_S + 3)

        results = write_keys(cluster, "lowest", 50)
        refused_keys = [key for key in KEYS if results[key] == "SUPERSEDED"]
        time.sleep(1)
        if visible_count := count_lowest_values(cluster, "n2", refused_keys):
            failures.append(f"quorum reads return {visible_count} of {len(refused_keys)} writes that got SUPERSEDED")
        time.sleep(6)
        results = write_keys(cluster, "later", 101)
        replaced_keys = [key for key in KEYS if results[key] == "OK"]
        if remaining_count := count_lowest_values(cluster, "n0", replaced_keys):
            failures.append(
                f"{remaining_count} of {len(replaced_keys)} keys still show sequence 50 after sequence 101 got OK"
            )
    return failures


run_main(run_scenario)
