#!/usr/bin/env python3
"""After one replica missed a retry, a lower sequence returns without its writer, also after SUPERSEDED (A3, A11, A17).

1. A writer stores sequence 100 with a TTL of 60 s on three nodes.
2. One node is killed for a few seconds. Meanwhile the same write is retried. That prolongs how long the key
   remembers it, but only on the other two nodes.
3. Once the first attempt's period has ended, sequence 99 arrives: for half of the keys with a short TTL, and for the
   others without one. No quorum read may return one that got SUPERSEDED.
4. The writer sends sequence 101, which gets OK. It must replace sequence 99, whatever answer that had.

No disk is lost. --control leaves out the retry. tombstone.grace_ms is 5 s, which only shortens the
waits. Takes about 100 s.
"""
import collections
import signal
import time

from harness.cluster import Cluster
from harness.scenario import IS_CONTROL, log_message, require_precondition, run_main, wait_until

KEYS = [f"vehicle:{index}" for index in range(100)]
TTL_S, SHORT_TTL_S, GRACE_S, RETRY_DELAY_S = 60, 20, 5, 53


def write_keys(cluster, keys, value, sequence, *options):
    """Return {key: reply code}."""
    commands = [("KV.PUT", key, value, "WRITER", "tracker", "SEQ", sequence, *options) for key in keys]
    replies = cluster.execute_pipeline("n0", commands)
    log_message(f"sequence {sequence} {options}: {dict(collections.Counter(reply[:90] for reply in replies))}")
    return {key: reply.partition(" ")[0] for key, reply in zip(keys, replies)}


def count_lower_values(cluster, node, keys):
    """Return how many quorum reads show the value of sequence 99."""
    replies = cluster.execute_pipeline(node, [("KV.GET", key) for key in keys])
    require_precondition(not any(isinstance(reply, str) for reply in replies), f"a read failed: {replies[:3]}")
    siblings = [[(sibling[0], sibling[1]) for sibling in reply[1]] for reply in replies]
    log_message(f"(value, writer) through {node}: {dict(collections.Counter(map(str, siblings)))}")
    return sum(any(value == b"lower" for value, _ in key_siblings) for key_siblings in siblings)


def write_current_value(cluster):
    results = write_keys(cluster, KEYS, "current", 100, "TTL", TTL_S)
    require_precondition(set(results.values()) == {"OK"}, "a write of sequence 100 did not get OK")


def run_scenario():
    failures = []
    with Cluster([f"tombstone.grace_ms={GRACE_S * 1000}"]) as cluster:
        cluster.form_cluster(3, 8)
        write_current_value(cluster)
        first_period_end_ms = (time.time() + TTL_S + GRACE_S + 5) * 1000
        time.sleep(RETRY_DELAY_S)
        cluster.stop_node("n2", signal.SIGKILL)
        if not IS_CONTROL:
            write_current_value(cluster)
        cluster.start_nodes(["n2"])
        require_precondition(
            wait_until(
                lambda: cluster.is_healthy() and min(cluster.get_watermarks_ms().values()) > first_period_end_ms, 45
            ),
            "the watermark did not pass the first attempt's period",
        )

        results = write_keys(cluster, KEYS[::2], "lower", 99, "TTL", SHORT_TTL_S) | write_keys(
            cluster, KEYS[1::2], "lower", 99
        )
        refused_keys = [key for key in KEYS if results[key] == "SUPERSEDED"]
        time.sleep(1)
        if visible_count := count_lower_values(cluster, "n2", refused_keys):
            failures.append(f"quorum reads return {visible_count} of {len(refused_keys)} writes that got SUPERSEDED")
        time.sleep(6)
        results = write_keys(cluster, KEYS, "later", 101)
        replaced_keys = [key for key in KEYS if results[key] == "OK"]
        if remaining_count := count_lower_values(cluster, "n0", replaced_keys):
            failures.append(
                f"{remaining_count} of {len(replaced_keys)} keys still show sequence 99 after sequence 101 got OK"
            )
        log_message(f"GET {KEYS[1]}: {cluster.execute_command('n0', 'GET', KEYS[1])}")
    return failures


run_main(run_scenario)
