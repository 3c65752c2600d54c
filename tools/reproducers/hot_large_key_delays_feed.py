#!/usr/bin/env python3
"""One key above 1 MiB that is written continuously must not delay the change feed for all other keys.

The key has WRITER_COUNT siblings of VALUE_BYTES. Four more writers update small siblings RATE times a second in total.
Another client writes 50 small keys a second. There is no fault. A consumer must have each within 10 s.
--two-keys alternates between two such keys. --control divides VALUE_BYTES by 4. Environment: RATE, WRITER_COUNT, VALUE_BYTES.
"""
import collections
import os
import sys
import threading
import time

from lib.cluster import Cluster
from lib.feed_support import Consumer, require_writes
from lib.harness import IS_CONTROL, build_keys, build_put, log_message, require_precondition, run_main

WRITER_COUNT = int(os.environ.get("WRITER_COUNT", 40))
VALUE_BYTES = int(os.environ.get("VALUE_BYTES", 32000)) // (4 if IS_CONTROL else 1)
RATE = int(os.environ.get("RATE", 200))
HOT_KEY_COUNT = 2 if "--two-keys" in sys.argv else 1
DURATION_S = 25
MAX_LAG_S = 10


def build_hot_put(index, key_index):
    key = f"hot{key_index % HOT_KEY_COUNT or ''}"
    if index < WRITER_COUNT:
        return "KV.PUT", key, b"x" * VALUE_BYTES, "WRITER", f"camera-{index}", "SEQ", 1
    return "KV.PUT", key, index, "WRITER", f"sensor-{index % 4}", "SEQ", index


def write_hot_key(cluster, thread_index, thread_count, end_time, counts):
    start_time, index = time.monotonic(), WRITER_COUNT + thread_index
    with cluster.open_connection("n1") as connection:
        while time.monotonic() < end_time:
            counts["hot " + connection.execute_pipeline([build_hot_put(index, thread_index)])[0].split()[0]] += 1
            index += thread_count
            time.sleep(max(0, start_time + (index - WRITER_COUNT) / RATE - time.monotonic()))


def write_small_keys(cluster, end_time, write_times):
    while time.monotonic() < end_time:
        keys = build_keys(f"small-{len(write_times)}", 10)
        require_writes(cluster, "n2", [build_put(key, value_bytes=20) for key in keys])
        write_times.update({key.encode(): time.monotonic() for key in keys})
        time.sleep(0.2)


def run_scenario():
    with Cluster() as cluster:
        cluster.form_cluster(3, 8, 90)
        for key_index in range(HOT_KEY_COUNT):
            require_writes(cluster, "n0", [build_hot_put(index, key_index) for index in range(WRITER_COUNT)], 4)
        consumer = Consumer(cluster, "n0", "START", block=200)
        require_precondition(consumer.read_until_caught_up(), f"the consumer did not start: {consumer.error}")
        end_time, counts, write_times, read_times = time.monotonic() + DURATION_S, collections.Counter(), {}, {}
        threads = [threading.Thread(target=write_hot_key, args=(cluster, i, 4, end_time, counts)) for i in range(4)]
        threads.append(threading.Thread(target=write_small_keys, args=(cluster, end_time, write_times)))
        for thread in threads:
            thread.start()
        while time.monotonic() < end_time:
            counts["pages" if consumer.read_page() else str(consumer.error)] += 1
            read_times.update({key: time.monotonic() for key in consumer.values.keys() - read_times.keys()})
        for thread in threads:
            thread.join()
        lag_s = max(read_times.get(key, end_time) - write_time for key, write_time in write_times.items())
        summary = f"{len(read_times)} of {len(write_times) + HOT_KEY_COUNT} keys delivered, maximum lag {lag_s:.1f} s"
        log_message(f"{summary}; {dict(counts)}; failed checks: {cluster.get_failed_checks()}")
        return [summary] if lag_s > MAX_LAG_S else []


run_main(run_scenario)
