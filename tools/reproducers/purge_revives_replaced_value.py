#!/usr/bin/env python3
"""A replaced value must not return through a late hint while the disks have room for its successor's marker (limit L-11, J-1).

Two fallbacks are cut off, and store sequence 5 without a TTL. Sequence 6, with a TTL of 1 s, gets OK from the replicas and expires.
The partition heals after 50 s. The keys must be empty.

--control sets node.absence_timeout_ms=off, which disables the purge. Otherwise it is 10000, and tombstone.grace_ms is 5000.
"""
import time

from harness.namespaces import NamespaceCluster, enter_private_namespaces
from harness.scenario import (
    IS_CONTROL,
    build_keys,
    build_put,
    count_reply_codes,
    log_message,
    require_precondition,
    run_main,
)


def run_scenario():
    enter_private_namespaces()
    settings = {"tombstone.grace_ms": 5000, "node.absence_timeout_ms": "off" if IS_CONTROL else 10000}
    with NamespaceCluster(5, settings=settings) as cluster:
        cluster.form_ring()
        placements = cluster.locate_replicas(0, build_keys("vehicle", 2000))
        replicas = sorted(placements["vehicle:0"])
        fallbacks = [node for node in cluster.members if node not in replicas]
        keys = [key for key in placements if sorted(placements[key]) == replicas][:50]
        cluster.block_links(fallbacks, replicas)
        time.sleep(5)
        counts = count_reply_codes(cluster.execute_pipeline(fallbacks[0], [build_put(key, 5) for key in keys]))
        require_precondition(counts == {"HINTED": len(keys)}, f"sequence 5 got {counts}")
        counts = count_reply_codes(cluster.execute_pipeline(replicas[0], [build_put(key, 6, 1) for key in keys]))
        require_precondition(counts == {"OK": len(keys)}, f"sequence 6 got {counts}")
        time.sleep(45)
        log_message(f"n{replicas[0]} stores {cluster.get_metric(replicas[0], 'weir_store_keys')} keys")
        cluster.unblock_links()
        require_precondition(cluster.wait_until_healthy(60), "not HEALTHY after the partition")
        time.sleep(15)
        replies = cluster.execute_pipeline(replicas[0], [("KV.GET", key) for key in keys])
        require_precondition(all(isinstance(reply, list) for reply in replies), "a quorum read failed")
        revived_count = sum(bool(reply[1]) for reply in replies)
        return (
            [f"{revived_count} of {len(keys)} keys show sequence 5, which sequence 6 replaced"] if revived_count else []
        )


run_main(run_scenario)
