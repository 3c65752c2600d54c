#!/usr/bin/env python3
"""A consumer that begins with START can never pass a key that is too large to read.

The TOOLARGE error of the initial scan has a cursor of KV.SCAN, which KV.CHANGES refuses with ERR.

Promise: at a key that is too large, the feed's error has a cursor that skips it. With WEIR_FOOTPRINT=small, 26
siblings of 1 MiB are too large. --control takes the cursor before the writes, so that the key comes from the change log.
"""
import re

from lib.feed_support import Consumer, require_writes, write_oversized_key
from lib.cluster import Cluster
from lib.harness import IS_CONTROL, build_keys, build_put, log_message, require_precondition, run_main

KEY_COUNT = 3000


def run_scenario():
    with Cluster() as cluster:
        cluster.form_cluster(3)
        consumer = Consumer(cluster, "n0", "START")
        if IS_CONTROL:
            require_precondition(consumer.read_until_caught_up(), f"the consumer did not start: {consumer.error}")
        keys = build_keys("vehicle", KEY_COUNT)
        require_writes(cluster, "n0", [build_put(key, value_bytes=50) for key in keys])
        write_oversized_key(cluster, "n0", "depot:photos")
        for _ in range(100):
            if consumer.read_until_caught_up():
                break
            require_precondition(consumer.error, "the consumer has no error, but did not catch up")
            message = consumer.error["message"]
            log_message(f"{consumer.error['error']} after {len(consumer.values)} keys: ...{message[-130:]}")
            advice = re.search(r"use (?:the cursor|CURSOR) (\S+)$", message)
            if consumer.error["error"] != "TOOLARGE" or not advice:
                return [
                    f"stopped after {len(consumer.values)} of {KEY_COUNT} keys: {consumer.error['error']} {message}"
                ]
            consumer.cursor = advice.group(1)
        missing_count = len({key.encode() for key in keys} - set(consumer.values))
        return [f"the consumer lacks {missing_count} of {KEY_COUNT} keys"] if missing_count else []


run_main(run_scenario)
