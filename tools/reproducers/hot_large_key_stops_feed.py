#!/usr/bin/env python3
"""One key above 2 MiB that is written continuously must not stop the scan of a START consumer.

The key has WRITER_COUNT siblings of VALUE_BYTES. Four more writers update small siblings RATE times a second in total.
There is no fault. Each of five START consumers in turn must get 2,000 other keys within 5 s.
--control divides VALUE_BYTES by 2, to below 2 MiB. Environment: RATE, WRITER_COUNT, VALUE_BYTES.
"""
import collections
import os
import threading
import time

from lib.cluster import Cluster
from lib.feed_support import Consumer, require_writes
from lib.harness import IS_CONTROL, build_keys, build_put, log_message, require_precondition, run_main

WRITER_COUNT = int(os.environ.get("WRITER_COUNT", 40))
VALUE_BYTES = int(os.environ.get("VALUE_BYTES", 64000)) // (2 if IS_CONTROL else 1)
RATE = int(os.environ.get("RATE", 1000))
DURATION_S = 30
TIMEOUT_S = 5


def build_hot_put(index):
    if index < WRITER_COUNT:
        return "KV.PUT", "hot", b"x" * VALUE_BYTES, "WRITER", f"camera-{index}", "SEQ", 1
    return "KV.PUT", "hot", index, "WRITER", f"sensor-{index % 4}", "SEQ", index


def write_hot_key(cluster, thread_index, thread_count, end_time, counts):
    start_time, index = time.monotonic(), WRITER_COUNT + thread_index
    with cluster.open_connection("n1") as connection:
        while time.monotonic() < end_time:
            counts["hot " + connection.execute_pipeline([build_hot_put(index)])[0].split()[0]] += 1
            index += thread_count
            time.sleep(max(0, start_time + (index - WRITER_COUNT) / RATE - time.monotonic()))


def run_scenario():
    with Cluster() as cluster:
        cluster.form_cluster(3, 8, 90)
        keys = build_keys("small", 2000)
        require_writes(cluster, "n0", [build_put(key, value_bytes=20) for key in keys])
        require_writes(cluster, "n0", [build_hot_put(index) for index in range(WRITER_COUNT)], 4)
        require_precondition(Consumer(cluster, "n0").read_until_caught_up(), "the first consumer did not catch up")
        end_time, counts, failures = time.monotonic() + DURATION_S, collections.Counter(), []
        threads = [threading.Thread(target=write_hot_key, args=(cluster, i, 4, end_time, counts)) for i in range(4)]
        for thread in threads:
            thread.start()
        time.sleep(2)
        for _ in range(5):
            consumer, start_time = Consumer(cluster, "n0"), time.monotonic()
            while len(consumer.values) <= len(keys) and time.monotonic() - start_time < TIMEOUT_S:
                counts["pages" if consumer.read_page() else consumer.error["message"]] += 1
            summary = f"{len(consumer.values)} of {len(keys) + 1} keys after {time.monotonic() - start_time:.1f} s"
            log_message(summary)
            failures += [summary] if len(consumer.values) <= len(keys) else []
        log_message(f"KV.GET has {len(cluster.execute_command('n0', 'KV.GET', 'hot')[1])} siblings")
        for thread in threads:
            thread.join()
        log_message(dict(counts))
        return failures


run_main(run_scenario)
