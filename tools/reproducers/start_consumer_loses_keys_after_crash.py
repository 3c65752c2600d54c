#!/usr/bin/env python3
"""A START consumer keeps the effect of writes that a crash undoes, and so never gets acknowledged values.

The initial scan, unlike the later pages, does not wait until the states that it reads are durable. It sees deletes and
overwrites that are still in memory. All nodes are then killed, as in a power cut. No disk is lost, KV.GET returns the
earlier acknowledged values, and no change log has an entry for them.

Promise: each acknowledged write, or a state that replaces it, is delivered across restarts, and the consumer ends with
what KV.GET returns. `weir fault disk-stall` only widens the time between a write and its sync. --control starts the
consumer's scan before those writes, so that it reads the same keys from the change logs.
"""
import signal
import time

from lib.feed_support import Consumer, list_values, require_health, require_writes
from lib.cluster import Cluster
from lib.harness import IS_CONTROL, build_keys, build_put, log_message, require_precondition, run_main

KEY_COUNT = 200
CHECKPOINT_INTERVAL_S = 30


def run_scenario():
    with Cluster(["fault_injection.enabled=true"]) as cluster:
        nodes = cluster.form_cluster(3)
        keys = build_keys("vehicle", KEY_COUNT)
        require_writes(cluster, "n0", [build_put(key, value_bytes=20) for key in keys])
        time.sleep(CHECKPOINT_INTERVAL_S + 5)  # A replay would list these keys again.
        consumer = Consumer(cluster, "n0", "START")
        warm_consumer = consumer if IS_CONTROL else Consumer(cluster, "n0", "START")
        require_precondition(warm_consumer.read_until_caught_up(), f"the feed fails: {warm_consumer.error}")
        for node in nodes:
            cluster.send_http(node, "POST", "/v1/faults/disk-stall")
        with cluster.open_connection("n0") as connection:
            connection.send_commands([build_put("first-commit")])
            time.sleep(0.05)
            connection.send_commands([("KV.DEL", key, "WRITER", "gateway", "SEQ", 2) for key in keys[::2]])
            connection.send_commands([build_put(key, 2, value_bytes=20) for key in keys[1::2]])
            time.sleep(0.5)
            consumer.read_until_caught_up(3)
            log_message(f"before the crash, the consumer has {len(consumer.values)} keys, error={consumer.error}")
            cluster.stop_nodes(nodes, signal.SIGKILL)
        cluster.start_nodes(nodes)
        require_health(cluster)
        time.sleep(3)
        require_precondition(consumer.read_until_caught_up(), f"the consumer did not catch up: {consumer.error}")
        replies = cluster.execute_pipeline("n0", [("KV.GET", key) for key in keys])
        stored_values = {key.encode(): list_values(reply) for key, reply in zip(keys, replies)}
        missing_count = sum(bool(values) and key not in consumer.values for key, values in stored_values.items())
        wrong_count = sum(consumer.values.get(key, values) != values for key, values in stored_values.items())
        log_message(f"KV.GET returns {sum(map(bool, stored_values.values()))} of {KEY_COUNT} keys")
        if missing_count or wrong_count:
            return [
                f"caught_up, but the consumer lacks {missing_count} keys, and has other values than KV.GET for {wrong_count}"
            ]
        return []


run_main(run_scenario)
