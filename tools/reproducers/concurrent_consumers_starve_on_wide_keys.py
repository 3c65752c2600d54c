#!/usr/bin/env python3
"""Concurrent feed consumers of one idle node must each get entries of keys with many earlier writers.

KEY_COUNT keys each get ROUND_COUNT rounds of 60 writers, and a delete after each round but the last. There is no fault
and no write load. Consumers read the change log from before those writes, and repeat each request after UNAVAILABLE or
OVERLOADED, as docs/change-feed.md says. Each must get an entry within DURATION_S.

--control has one consumer. --default uses the default footprint. WEIR selects another launcher.
"""
import collections
import json
import os
import re
import sys
import time

from lib.clients_support import run_threads
from lib.cluster import Cluster
from lib.feed_support import require_writes
from lib.harness import IS_CONTROL, LAUNCHER, build_keys, log_message, require_precondition, run_main

KEY_COUNT = int(os.environ.get("KEY_COUNT", 33))
ROUND_COUNT = int(os.environ.get("ROUND_COUNT", 12))
DURATION_S = int(os.environ.get("DURATION_S", 20))
CONSUMER_COUNTS = [1] if IS_CONTROL else [int(it) for it in os.environ.get("CONSUMER_COUNTS", "8").split(",")]


def request_page(cluster, cursor):
    return json.loads(cluster.send_http("n0", "GET", f"/v1/changes?cursor={cursor}")[1])


def run_consumer(cluster, first_cursor, deadline):
    cursor, counts = first_cursor, collections.Counter()
    while time.monotonic() < deadline:
        page = request_page(cluster, cursor)
        if "error" in page:
            counts[page["error"] + " " + re.sub(r"\d+", "N", page["message"])[:40]] += 1
            time.sleep(0.1)
        else:
            counts.update(pages=1, entries=len(page["entries"]))
            cursor = first_cursor if page["caught_up"] else page["cursor"]
    counts["stalled_consumers"] += not counts["entries"]
    return counts


def write_keys(cluster, node, keys):
    for round_index in range(ROUND_COUNT):
        if round_index:
            replies = [cluster.execute_command(node, "KV.GET", key) for key in keys]
            require_precondition(all(isinstance(it, list) for it in replies), "a KV.GET failed")
            require_writes(cluster, node, [("KV.DEL", key, "CONTEXT", it[0]) for key, it in zip(keys, replies)])
        writers = [f"w{round_index}-{index}" for index in range(60)]
        require_writes(cluster, node, [("KV.PUT", key, "v", "WRITER", it, "SEQ", 1) for it in writers for key in keys])
    return collections.Counter(keys=len(keys))


def run_scenario():
    with Cluster(launcher=os.environ.get("WEIR", LAUNCHER)) as cluster:
        if "--default" in sys.argv:
            cluster.use_default_configuration()
            cluster.settings = ["jvm.warm_up=false"]
        cluster.form_cluster(3, timeout_s=90)
        cursor = request_page(cluster, "NOW")["cursor"]
        keys = build_keys("wide", KEY_COUNT)
        written = run_threads(lambda index: write_keys(cluster, f"n{index}", keys[index::3]), 3)
        require_precondition(written["keys"] == KEY_COUNT, f"wrote only {dict(written)}")
        log_message("wrote the keys")
        failures = []
        for consumer_count in CONSUMER_COUNTS:
            deadline = time.monotonic() + (DURATION_S if consumer_count > 1 else 5)
            counts = run_threads(lambda _index: run_consumer(cluster, cursor, deadline), consumer_count)
            log_message(f"consumers={consumer_count} load={os.getloadavg()[0]:.0f}: {dict(counts)}")
            if counts["stalled_consumers"]:
                failures.append(f"{counts['stalled_consumers']} of {consumer_count} consumers got no entry")
        return failures


if __name__ == "__main__":
    run_main(run_scenario)
