#!/usr/bin/env python3
"""A paused consumer never gets an acknowledged delete if each replica is refilled before it resumes.

Two writes without a WRITER through one node are siblings with one range in the version vector. A delete removes the
first, and its tombstone is collected. The state then looks like a single old write, so the refilled logs skip it.
No write is lost: the disks are replaced one at a time. The consumer is told caught_up, and keeps the deleted value.

Promise: each acknowledged delete, or a state that replaces it, is delivered across lost disks and transfers, or the
cursor gets CURSOREXPIRED. tombstone.grace_ms=10000 shortens the wait for the collection. --control replaces no disk.
"""
import time

from lib.feed_support import Consumer, list_values, replace_disk, require_writes, wait_for_watermark
from lib.cluster import Cluster
from lib.harness import IS_CONTROL, build_keys, log_message, require_precondition, run_main

KEY_COUNT = 200
GRACE_S = 10


def put_values(cluster, keys, value):
    replies = cluster.execute_pipeline("n0", [("KV.PUT", key, value) for key in keys])
    require_precondition(set(replies) == {"OK"}, f"a write failed: {set(replies)}")


def run_scenario():
    with Cluster([f"tombstone.grace_ms={GRACE_S * 1000}"]) as cluster:
        nodes = cluster.form_cluster(3)
        keys = build_keys("jobs", KEY_COUNT)
        put_values(cluster, keys, "parcel-1")
        contexts = [reply[0] for reply in cluster.execute_pipeline("n0", [("KV.GET", key) for key in keys])]
        put_values(cluster, keys, "parcel-2")
        wait_for_watermark(cluster)
        consumer = Consumer(cluster, "n0", "START")
        require_precondition(consumer.read_until_caught_up(), f"the consumer did not start: {consumer.error}")
        require_writes(cluster, "n1", [("KV.DEL", key, "CONTEXT", context) for key, context in zip(keys, contexts)])
        log_message("deleted parcel-1 from each key")
        time.sleep(GRACE_S + 2)
        wait_for_watermark(cluster)
        time.sleep(10)
        for node in [] if IS_CONTROL else nodes:
            replace_disk(cluster, node)
        stored_values = [
            list_values(reply) for reply in cluster.execute_pipeline("n0", [("KV.GET", key) for key in keys])
        ]
        require_precondition(stored_values == [[b"parcel-2"]] * KEY_COUNT, f"KV.GET returns {stored_values[0]}")
        is_caught_up = consumer.read_until_caught_up()
        if consumer.error and consumer.error["error"] == "CURSOREXPIRED":
            return []
        require_precondition(is_caught_up, f"the consumer did not catch up: {consumer.error}")
        stale_count = sum(consumer.values.get(key.encode()) != [b"parcel-2"] for key in keys)
        if stale_count:
            return [f"caught_up, but {stale_count} of {KEY_COUNT} keys still have the deleted value in the consumer"]
        return []


run_main(run_scenario)
