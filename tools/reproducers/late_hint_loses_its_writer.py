#!/usr/bin/env python3
"""A late hint must stay replaceable by its writer, whichever replicas have collected a higher sequence (limit L-12, CK-1).

Sequence 100 has TTLs from 40 to 69 s. A fallback is cut off, and stores sequence 1 without an acknowledgement. It is fenced, so the
replicas collect the keys, each at its own time. The partition heals meanwhile. Sequence 101 must then be each key's only value.
No disk is rolled back. This is a race, so one pass shows no fix.

--control heals the partition after all keys are collected. tombstone.grace_ms is 5000, and node.absence_timeout_ms is 15000.
"""
import time

from lib.harness import (
    IS_CONTROL,
    build_keys,
    build_put,
    count_reply_codes,
    log_message,
    require_precondition,
    run_main,
    wait_until,
)
from lib.namespaces import NamespaceCluster, enter_private_namespaces

FILLER_KEY_COUNT = 200_000


def execute_batches(cluster, node, commands):
    batches = (commands[offset : offset + 500] for offset in range(0, len(commands), 500))
    return [reply for batch in batches for reply in cluster.execute_pipeline(node, batch)]


def get_watermark_ms(cluster):
    members = cluster.call_api(0, "/v1/repair/status").get("nodes", [])
    return min((it["repair"]["oldest_watermark_millis"] for it in members if it.get("repair")), default=0)


def run_scenario():
    enter_private_namespaces()
    with NamespaceCluster(5, settings={"tombstone.grace_ms": 5000, "node.absence_timeout_ms": 15000}) as cluster:
        cluster.form_ring()
        placements = cluster.locate_replicas(0, build_keys("vehicle", 6000))
        groups = {frozenset(replicas) for replicas in placements.values()}
        pairs = [(it, other) for it in groups for other in groups if 0 in it & other and len(it & other) == 2]
        require_precondition(pairs, "no two partitions share n0 and one other replica")
        replicas, filler_replicas = pairs[0]
        (fallback,) = set(cluster.members) - replicas - filler_replicas
        keys = [key for key in placements if set(placements[key]) == replicas][:600]
        # Few of a large store's keys are due at once, so it collects them seconds after a small store does.
        tag = next(key for key in placements if set(placements[key]) == filler_replicas)
        execute_batches(
            cluster, 0, [build_put(key, value_bytes=1) for key in build_keys(f"{{{tag}}}", FILLER_KEY_COUNT)]
        )
        puts = [build_put(key, 100, 40 + index % 30, 20) for index, key in enumerate(keys)]
        require_precondition(set(execute_batches(cluster, 0, puts)) == {"OK"}, "sequence 100 failed")
        written_s = time.time()
        require_precondition(wait_until(lambda: get_watermark_ms(cluster) > 1000 * written_s, 60), "no watermark")
        cluster.block_links([fallback], cluster.members)
        time.sleep(4)
        puts = [build_put(key, 1, None, 20) for key in keys]
        log_message(f"sequence 1: {count_reply_codes(execute_batches(cluster, fallback, puts))}")
        target_ms = 1000 * (written_s + (95 if IS_CONTROL else 62))
        require_precondition(
            wait_until(lambda: get_watermark_ms(cluster) > target_ms, 150), "the fallback was not fenced"
        )
        log_message(f"the replicas store {[cluster.get_metric(node, 'weir_store_keys') for node in replicas]} keys")
        cluster.unblock_links()
        require_precondition(cluster.wait_until_healthy(120), "not HEALTHY after the partition")
        time.sleep(5)
        for node in replicas:
            replies = execute_batches(cluster, node, [("KV.GET", key) for key in keys])
            log_message(f"n{node} shows sequence 1 for {sum(b'/1/' in str(reply).encode() for reply in replies)} keys")
        time.sleep(5)
        puts = [build_put(key, 101, None, 20) for key in keys]
        require_precondition(set(execute_batches(cluster, 0, puts)) == {"OK"}, "sequence 101 failed")
        replies = execute_batches(cluster, 0, [("KV.GET", key) for key in keys])
        require_precondition(all(isinstance(reply, list) for reply in replies), "a quorum read failed")
        stale = [[it[:3] for it in reply[1]] for reply in replies if [it[2] for it in reply[1]] != [b"101"]]
        return [f"{len(stale)} of {len(keys)} keys do not hold only sequence 101, such as {stale[0]}"] if stale else []


run_main(run_scenario)
