#!/usr/bin/env python3
"""A scan or export that meets a key which is too large to read silently omits ordinary keys, and exits with 0.

The oversized key is the first one of its partition, in a page that already has keys of an earlier partition. The
page's cursor then pairs the new partition with the last key of the earlier one, and the next page starts after it.

Promise: a scan reflects every write that got OK before its first page. At an oversized key it fails with a cursor that
skips that key. With WEIR_FOOTPRINT=small, 26 siblings of 1 MiB are too large. --control writes 2 siblings instead.
--default-heap uses 5 nodes with the default heap, and a pause of the replicas, to reach 84 siblings.
"""
import json
import re
import sys
import time

from lib.feed_support import MIB, require_health, require_writes, write_oversized_key
from lib.cluster import Cluster
from lib.harness import IS_CONTROL, build_keys, build_put, log_message, require_precondition, run_main, wait_until

KEY_COUNT = 3000
PARTITION_COUNT = 32
HAS_DEFAULT_HEAP = "--default-heap" in sys.argv


def scan_keys(cluster):
    """Return the keys of KV.SCAN in order, and the count of TOOLARGE errors, whose cursors it follows."""
    keys, error_count, options = [], 0, ()
    while True:
        reply = cluster.execute_command("n0", "KV.SCAN", *options)
        if isinstance(reply, str):
            require_precondition(reply.startswith("TOOLARGE"), f"KV.SCAN failed: {reply[:200]}")
            error_count += 1
            cursor = re.search(r"CURSOR (\S+)$", reply).group(1)
        else:
            cursor, entries = reply
            keys += [entry[0].decode() for entry in entries]
        if cursor is None:
            return keys, error_count
        options = ("CURSOR", cursor)


def add_hinted_siblings(cluster, key, sibling_count):
    replicas = cluster.locate_replicas("n0", [key])[key]
    fallback = min(set(cluster.ports) - replicas)
    for node in replicas:
        cluster.pause_node(node)
    time.sleep(1)
    for index in range(sibling_count):
        command = ("KV.PUT", key, bytes(MIB), "WRITER", f"scanner-{index}", "SEQ", 1)
        require_precondition(
            wait_until(lambda: cluster.execute_command(fallback, *command) == "HINTED", 10), "no HINTED"
        )
    for node in replicas:
        cluster.resume_node(node)
    is_oversized = wait_until(lambda: cluster.execute_command("n0", "KV.GET", key)[:8] == "TOOLARGE", 90, 2)
    require_precondition(is_oversized, "KV.GET did not get TOOLARGE")
    require_health(cluster)


def run_scenario():
    with Cluster(["jvm.warm_up=false"]) as cluster:
        cluster.footprint = "" if HAS_DEFAULT_HEAP else "small"
        cluster.form_cluster(5 if HAS_DEFAULT_HEAP else 3, PARTITION_COUNT, 90)
        keys = build_keys("vehicle", KEY_COUNT)
        require_writes(cluster, "n0", [build_put(key, value_bytes=50) for key in keys])
        ordered_keys, _ = scan_keys(cluster)
        require_precondition(sorted(ordered_keys) == sorted(keys), "the first scan is incomplete")
        slots = cluster.execute_pipeline("n0", [("CLUSTER", "KEYSLOT", key) for key in ordered_keys])
        large_key = next(key for key, slot in zip(ordered_keys, slots) if slot >= 16384 // PARTITION_COUNT)
        write_oversized_key(cluster, "n0", large_key, 2 if IS_CONTROL else 63 if HAS_DEFAULT_HEAP else 26)
        if HAS_DEFAULT_HEAP and not IS_CONTROL:
            add_hinted_siblings(cluster, large_key, 20)
        expected_keys = set(keys) - {large_key}
        failures = []

        scanned_keys, error_count = scan_keys(cluster)
        missing_count = len(expected_keys - set(scanned_keys))
        log_message(f"KV.SCAN: {len(scanned_keys)} keys, {error_count} TOOLARGE errors, {missing_count} missing")
        if missing_count:
            failures.append(f"KV.SCAN ended with {error_count} errors, but lacks {missing_count} ordinary keys")

        path = cluster.directory / "fleet.jsonl"
        exit_status, output = cluster.run_cli("n0", "export", path)
        log_message(f"weir export exited with {exit_status}: {output[-200:]}")
        if exit_status == 0:
            missing_count = len(expected_keys - {json.loads(line)["key"] for line in path.read_text().splitlines()})
            if missing_count:
                failures.append(f"weir export exited with 0, but its file lacks {missing_count} ordinary keys")
        return failures


run_main(run_scenario)
