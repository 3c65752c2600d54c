#!/usr/bin/env python3
"""A start must not merge a skipped write that the watermark has passed (docs/storage.md, Failures).

n0 and n1 acknowledge keys while n2 is down. The disk of n1 is destroyed, and n0 starts with unreadable log blocks.
The operator acknowledges the loss. Clients replace the `replaced` keys by values that expire and are forgotten, and
restart the sequences of the `restarted` keys. Two nodes join. The blocks recover, and n0 restarts.
Quorum reads must not change. tombstone.grace_ms is 5,000, and storage.read_error_timeout_ms is 2,000.

--control  adds no node.
--release  omits storage.read_error_timeout_ms, which 0.4.0 lacks.
"""
import collections
import shutil
import signal
import sys
import time

from lib.cluster import Cluster, delete_evidence
from lib.harness import (
    IS_CONTROL,
    build_keys,
    build_put,
    execute_commands,
    log_message,
    require_precondition,
    run_main,
    wait_until,
)
from lib.history_files import execute_until_acknowledged
from lib.storage_ranges import BadRange

GROUPS = {group: build_keys(group, 40) for group in ("replaced", "restarted", "restarted-after-delete")}


def execute_writes(cluster, commands):
    require_precondition(not execute_until_acknowledged(cluster.ports["n0"], commands, 30), "writes were refused")


def count_results(cluster):
    """Return the number of keys by group and the sequences that a quorum read shows."""
    counts = collections.Counter()
    for group, keys in GROUPS.items():
        for reply in execute_commands(cluster.ports["n2"], [("KV.GET", key) for key in keys]):
            result = reply[:11] if isinstance(reply, str) else sorted(int(it[0].split(b"/")[1]) for it in reply[1])
            counts[f"{group}={result}"] += 1
    return dict(counts)


def wait_for_watermark(cluster):
    start_ms = time.time() * 1000
    has_passed = wait_until(lambda: min(cluster.get_watermarks_ms().values()) > start_ms, 120, 2)
    require_precondition(has_passed, "the watermark did not advance within 120 s")


def run_scenario():
    timeout_settings = [] if "--release" in sys.argv else ["storage.read_error_timeout_ms=2000"]
    with Cluster(["tombstone.grace_ms=5000", *timeout_settings]) as cluster:
        bad_range = BadRange(cluster, "n0")
        settings = cluster.settings
        cluster.settings = [*settings, "storage.checkpoint_interval_ms=3600000"]
        names = cluster.form_cluster(3, 16, 90)
        cluster.stop_node("n2")
        execute_writes(cluster, [build_put("range-start", value_bytes=9000)])
        execute_writes(cluster, [build_put(key, 5, value_bytes=50) for key in GROUPS["replaced"] + GROUPS["restarted"]])
        deletes = [("KV.DEL", key, "WRITER", "gateway", "SEQ", 5) for key in GROUPS["restarted-after-delete"]]
        execute_writes(cluster, deletes)
        execute_writes(cluster, [build_put("range-end", value_bytes=9000)])
        cluster.stop_nodes(["n0", "n1"], signal.SIGKILL)
        delete_evidence(cluster.get_data_directory("n1"))
        shutil.rmtree(cluster.get_data_directory("n1"))
        for path in (cluster.get_data_directory("n0") / "store" / "segments").glob("*.log"):
            if b"range-end" in (content := path.read_bytes()):
                bad_range.set_range(path, content.find(b"range-start") + 4096, content.find(b"range-end"))
        cluster.settings = [*settings, "storage.checkpoint_interval_ms=3000"]
        cluster.start_nodes(names)
        require_precondition(wait_until(lambda: "DATA_LOSS" in cluster.get_failed_checks(), 60), "no DATA_LOSS")
        time.sleep(15)
        log_message(cluster.require_cli("n0", "repair", "acknowledge-loss"))
        log_message(f"after the loss: {count_results(cluster)}")
        wait_for_watermark(cluster)
        execute_writes(cluster, [build_put(key, 6, ttl_s=2) for key in GROUPS["replaced"]])
        execute_writes(cluster, [build_put(key, 1) for key in GROUPS["restarted"] + GROUPS["restarted-after-delete"]])
        if not IS_CONTROL:
            cluster.assign_port("n3", 3)
            cluster.assign_port("n4", 4)
            cluster.start_nodes(["n3", "n4"])
            require_precondition(
                wait_until(lambda: cluster.run_cli("n0", "node", "add", "n3", "n4")[0] == 0, 30), "no n3"
            )
        time.sleep(15)
        require_precondition(wait_until(cluster.is_healthy, 90), f"not healthy: {cluster.get_failed_checks()}")
        wait_for_watermark(cluster)
        expected = count_results(cluster)
        log_message(f"before the restart: {expected}")
        bad_range.clear_block()
        cluster.stop_node("n0")
        cluster.start_nodes(["n0"])
        time.sleep(30)
        actual = count_results(cluster)
        log_message(f"after the restart: {actual}; failed checks: {cluster.get_failed_checks()}")
        return [] if actual == expected else [f"the restart changed quorum reads from {expected} to {actual}"]


run_main(run_scenario)
