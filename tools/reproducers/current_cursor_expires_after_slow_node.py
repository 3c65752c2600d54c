#!/usr/bin/env python3
"""A consumer that polls ten times a second and has every write gets CURSOREXPIRED when a slow disk is repaired.

The feed does not ask a cooled node, so its position there is trimmed, and the resolved stamp stops. The gap of a node
that is added meanwhile therefore never ends. When the slow node recovers, neither log reaches back far enough.

Promise: the feed continues across transfers, and keeps changes for changes.retention_ms. That setting is 20 s here
instead of an hour, with tombstone.grace_ms=5000, and the disk is slow for 3 times that. --control adds no node.
"""
import itertools
import threading
import time

from lib.feed_support import Consumer, require_health
from lib.cluster import Cluster
from lib.harness import IS_CONTROL, build_put, log_message, require_precondition, run_main, wait_until

RETENTION_S = 20
SETTINGS = [f"changes.retention_ms={RETENTION_S * 1000}", "tombstone.grace_ms=5000", "fault_injection.enabled=true"]


def run_scenario():
    with Cluster(SETTINGS) as cluster:
        cluster.form_cluster(3, 16)
        consumer, stop_event, acknowledged_keys = Consumer(cluster, "n0", "START"), threading.Event(), set()
        require_precondition(consumer.read_until_caught_up(), f"the consumer did not start: {consumer.error}")

        def write_and_consume():
            for index in itertools.count(step=10):
                keys = [f"vehicle:{index + offset}" for offset in range(10)]
                replies = cluster.execute_pipeline("n0", [build_put(key, value_bytes=50) for key in keys])
                acknowledged_keys.update(key.encode() for key, reply in zip(keys, replies) if reply == "OK")
                has_failed = not consumer.read_page() and consumer.error["error"] == "CURSOREXPIRED"
                if index % 500 == 0 or has_failed:
                    log_message(
                        f"{len(consumer.values)} keys, caught_up={consumer.is_caught_up}, error={consumer.error}"
                    )
                if has_failed or stop_event.wait(0.1):
                    return

        thread = threading.Thread(target=write_and_consume, daemon=True)
        thread.start()
        time.sleep(RETENTION_S)
        cluster.require_cli("n2", "fault", "disk-delay", 100)
        time.sleep(3)
        if not IS_CONTROL:
            cluster.assign_port("n3", 3)
            cluster.start_nodes(["n3"])
            require_precondition(wait_until(lambda: cluster.run_cli("n0", "node", "add", "n3")[0] == 0, 30), "no n3")
        time.sleep(3 * RETENTION_S)
        log_message(
            f"states={cluster.get_node_states('n0')} caught_up={consumer.is_caught_up}; the consumer has"
            f" {len(consumer.values)} of {len(acknowledged_keys)} keys, error={consumer.error}"
        )
        cluster.require_cli("n2", "fault", "clear")
        require_health(cluster)
        time.sleep(5)
        stop_event.set()
        thread.join()
        if not consumer.read_until_caught_up():
            return [f"after {len(consumer.values)} of {len(acknowledged_keys)} keys, the consumer got {consumer.error}"]
        missing_count = len(acknowledged_keys - set(consumer.values))
        return [f"the consumer lacks {missing_count} keys"] if missing_count else []


run_main(run_scenario)
