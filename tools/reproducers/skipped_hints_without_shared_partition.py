#!/usr/bin/env python3
"""Skipped HINTED writes must return although their holders replicate no common partition (docs/storage.md, Failures).

Of nine nodes, n0 and a fallback acknowledge keys and are killed. The fallback's disk is destroyed, and n0 skips its log
blocks. The blocks recover 40 s later, and n0 restarts. tombstone.grace_ms is 5,000.

--control      keeps the fallback's disk.
"""
import signal
import time

from lib.cluster import Cluster
from lib.harness import (
    IS_CONTROL,
    build_keys,
    build_put,
    log_message,
    read_keys,
    require_precondition,
    run_main,
    wait_until,
    write_keys,
)
from lib.storage_ranges import BadRange, destroy_disk, set_marked_range


def select_partner(replica_sets, names):
    """Return the node that shares no partition with n0, and the most replication peers."""
    peers = {name: set().union(*(it for it in replica_sets if name in it)) for name in names}
    candidates = [name for name in names if name not in peers["n0"]]
    require_precondition(candidates, "every node shares a partition with n0")
    return max(candidates, key=lambda name: len(peers[name] & peers["n0"]))


def start_upgraded_node(cluster):
    cluster.start_node("n0", ["storage.read_error_timeout_ms=1000"])


def run_scenario():
    with Cluster(["tombstone.grace_ms=5000", "storage.checkpoint_interval_ms=3600000"]) as cluster:
        bad_range = BadRange(cluster, "n0")
        names = cluster.form_cluster(9, 32, 90)
        replicas_by_tag = cluster.locate_replicas("n0", [f"{{{key}}}" for key in build_keys("vehicle", 300)])
        partner = select_partner(replicas_by_tag.values(), names)
        others = [name for name in names if name not in ("n0", partner)]
        cluster.stop_nodes(others)
        time.sleep(3)
        tags = [tag for tag, replicas in replicas_by_tag.items() if "n0" in replicas]
        replies = cluster.execute_pipeline("n0", [build_put(tag) for tag in tags])
        tags = [tag for tag, reply in zip(tags, replies) if "HINTED" in str(reply)]
        require_precondition(tags, f"n0 and {partner} acknowledged no write: {replies[:1]}")
        keys = [tags[index % len(tags)] + key for index, key in enumerate(build_keys("key", 200))]
        cluster.execute_pipeline("n0", [build_put(tags[0] + "range-start", value_bytes=9000)])
        outcomes = write_keys(cluster.ports["n0"], keys, value_bytes=50)
        cluster.execute_pipeline("n0", [build_put(tags[0] + "range-end", value_bytes=9000)])
        require_precondition(outcomes == {"HINTED": len(keys)}, f"the writes got {outcomes}")

        cluster.stop_nodes(["n0", partner], signal.SIGKILL)
        if not IS_CONTROL:
            destroy_disk(cluster, partner)
        set_marked_range(cluster, "n0", bad_range)
        cluster.settings = [*cluster.settings, "storage.checkpoint_interval_ms=2000"]
        start_upgraded_node(cluster)
        cluster.start_nodes([partner, *others])
        time.sleep(40)
        port = cluster.ports[others[0]]
        checks = cluster.get_failed_checks(others[0])
        log_message(f"partner={partner} reads={read_keys(port, keys)} checks={checks}")
        bad_range.clear_block()
        cluster.stop_node("n0")
        start_upgraded_node(cluster)

        failures = [] if ("DATA_LOSS" in checks) != IS_CONTROL else [f"before the recovery, checks={checks}"]
        if not wait_until(lambda: read_keys(port, keys) == {"present": len(keys)}, 30):
            failures.append(f"quorum reads give {read_keys(port, keys)}")
        return failures


run_main(run_scenario)
