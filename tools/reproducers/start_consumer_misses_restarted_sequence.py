#!/usr/bin/env python3
"""A START consumer never gets an acknowledged restart that the watermark had not passed while its scan ran.

A writer restarts its sequence after its old values have expired, while the replicas are paused, and gets HINTED. In
release 0.4.0, quorum reads and the initial scan hid such a value until the watermark passed the old marker, and no log
entry followed when KV.GET began to return it.

Promise: each acknowledged write is delivered, and the consumer ends with what KV.GET returns. tombstone.grace_ms=10000
only shortens the run. --control starts the consumer before the restarted writes.
"""
import signal
import time

from lib.feed_support import Consumer, list_values, require_health, require_writes, wait_for_watermark
from lib.cluster import Cluster
from lib.harness import IS_CONTROL, log_message, require_precondition, run_main, wait_until

KEYS = [f"vehicle:{{17}}:sensor:{index}" for index in range(160)]
GRACE_S = 10


def list_visible_keys(cluster, node):
    replies = cluster.execute_command(node, "KV.MGET", *KEYS)
    return {
        key.encode() for key, reply in zip(KEYS, replies) if isinstance(reply, list) and list_values(reply) == [b"new"]
    }


def get_max_watermark_ms(cluster, node):
    """Ignore the members that are down."""
    members = cluster.call_api(node, "/v1/repair/status")["nodes"]
    return max(member["repair"]["oldest_watermark_millis"] for member in members if member.get("repair"))


def run_scenario():
    with Cluster([f"tombstone.grace_ms={GRACE_S * 1000}"]) as cluster:
        nodes = cluster.form_cluster(5, 16, 90)
        replicas = sorted(cluster.locate_replicas("n0", KEYS[:1])[KEYS[0]])
        fallback = min(set(nodes) - set(replicas))
        consumer = Consumer(cluster, fallback, "START")
        min_bounds_ms = {}
        for key in KEYS:  # The grace periods of some keys end just before the fault.
            min_bounds_ms[key.encode()] = (time.time() + 1 + GRACE_S) * 1000
            require_writes(cluster, fallback, [("KV.PUT", key, "old", "WRITER", "w", "SEQ", 100, "TTL", 1)])
            time.sleep(0.2)
        if IS_CONTROL:
            require_precondition(consumer.read_until_caught_up(), f"the consumer did not start: {consumer.error}")
        cluster.stop_node(replicas[2], signal.SIGKILL)  # This stops the watermark.
        for node in replicas[:2]:
            cluster.pause_node(node)
        time.sleep(1)
        commands = [("KV.PUT", key, "new", "WRITER", "w", "SEQ", 1) for key in KEYS]
        is_acknowledged = wait_until(lambda: set(cluster.execute_pipeline(fallback, commands)) == {"HINTED"}, 10)
        for node in replicas[:2]:
            cluster.resume_node(node)
        require_precondition(is_acknowledged, "the restarted writes did not get HINTED")
        time.sleep(15)
        require_precondition(consumer.read_until_caught_up(), f"the consumer did not start: {consumer.error}")
        earlier_keys = list_visible_keys(cluster, fallback)
        log_message(f"KV.GET shows {len(earlier_keys)} keys; the consumer has {len(consumer.values)}")
        scan_watermark_ms = get_max_watermark_ms(cluster, fallback)
        cluster.start_nodes([replicas[2]])
        require_health(cluster)
        wait_for_watermark(cluster)
        visible_keys = list_visible_keys(cluster, fallback)
        early_keys = {key for key in visible_keys if min_bounds_ms[key] > scan_watermark_ms}
        log_message(f"during the scan, the watermark had not passed the old markers of {len(early_keys)} visible keys")
        require_precondition(early_keys, "the watermark had passed the old marker of every visible key before the scan")
        require_precondition(consumer.read_until_caught_up(), f"the consumer did not catch up: {consumer.error}")
        log_message(f"KV.GET shows {len(visible_keys)} keys; the consumer has {len(consumer.values)}")
        missing_count = sum(consumer.values.get(key) != [b"new"] for key in visible_keys)
        if missing_count:
            return [
                f"caught_up, but the consumer lacks {missing_count} of the {len(visible_keys)} keys that KV.GET returns"
            ]
        return []


run_main(run_scenario)
