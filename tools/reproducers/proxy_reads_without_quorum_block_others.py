#!/usr/bin/env python3
"""Reads of keys without a quorum must not fail the proxy's reads of other keys.

Two of five nodes are paused three times for 5 s. One application reads values of 512 KiB whose three replicas run, one at a time.
Another reads keys that have both paused nodes as replicas, in pipelines. No read of the first may fail.

--control  leaves out the second application.
"""
import collections
import random
import threading
import time

from lib.clients_support import Proxy, get_reply_code, run_threads
from lib.cluster import Cluster
from lib.harness import IS_CONTROL, build_keys, build_put, log_message, require_precondition, run_main, wait_until

VALUE_BYTES = 512 << 10
PAUSED_NODES = {"n3", "n4"}
READER_COUNT = 4


def run_load(proxy, available_keys, unavailable_keys, duration_s):
    end_time = time.monotonic() + duration_s
    latencies_s, other_counts = [], collections.Counter()

    def read_available_keys(_index):
        counts = collections.Counter()
        with proxy.open_connection() as connection:
            while time.monotonic() < end_time:
                start_time = time.monotonic()
                reply = connection.execute_command("GET", random.choice(available_keys))
                latencies_s.append(time.monotonic() - start_time)
                counts[reply[:29] if isinstance(reply, str) else "VALUE"] += 1
                time.sleep(0.02)
        return counts

    def read_unavailable_keys():
        with proxy.open_connection() as connection:
            while time.monotonic() < end_time:
                replies = connection.execute_pipeline([("GET", key) for key in random.sample(unavailable_keys, 20)])
                other_counts.update(map(get_reply_code, replies))
                time.sleep(random.uniform(0, 0.4))

    threads = [threading.Thread(target=read_unavailable_keys) for _ in range(10 if unavailable_keys else 0)]
    for thread in threads:
        thread.start()
    counts = run_threads(read_available_keys, READER_COUNT)
    for thread in threads:
        thread.join()
    latencies_s.sort()
    log_message(
        f"reads={dict(counts)}, p90={latencies_s[len(latencies_s) * 9 // 10]:.3f} s, max={latencies_s[-1]:.3f} s,"
        f" over_500_ms={sum(latency_s > 0.5 for latency_s in latencies_s)}, other_reads={dict(other_counts)}"
    )
    return counts


def run_scenario():
    with Cluster() as cluster:
        cluster.form_cluster(5, 32, 150)
        keys = build_keys("image", 600)
        replicas = cluster.locate_replicas("n0", keys)
        available_keys = [key for key in keys if not PAUSED_NODES & replicas[key]][:10]
        unavailable_keys = [key for key in keys if PAUSED_NODES <= replicas[key]]
        require_precondition(available_keys and len(unavailable_keys) >= 20, "the placement lacks such keys")
        for key in available_keys:
            put = build_put(key, value_bytes=VALUE_BYTES)
            require_precondition(wait_until(lambda: cluster.execute_command("n0", *put) == "OK", 20), "no OK")
        with Proxy(cluster) as proxy:
            run_load(proxy, available_keys, [], 6)
            counts = collections.Counter()
            for _ in range(3):
                run_load(proxy, available_keys, [], 5)
                for node in PAUSED_NODES:
                    cluster.pause_node(node)
                counts += run_load(proxy, available_keys, [] if IS_CONTROL else unavailable_keys, 5)
                for node in PAUSED_NODES:
                    cluster.resume_node(node)
    failure_count = sum(counts.values()) - counts["VALUE"]
    return [f"{failure_count} of {sum(counts.values())} reads with three replicas failed"] if failure_count else []


if __name__ == "__main__":
    run_main(run_scenario)
