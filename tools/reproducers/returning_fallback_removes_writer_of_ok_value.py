#!/usr/bin/env python3
"""A writer's higher sequence must replace its acknowledged value after a long partition of one fallback (docs/data-model.md).

n3 is cut off, and stores sequence 100 without an acknowledgement. It is fenced, and the watermark passes that write. The writer resets its
counter, and sequence 1 gets OK. The partition heals. Sequence 101 must then be each key's only value. No disk is rolled back.

--control leaves out sequence 100. tombstone.grace_ms is 5000, and node.absence_timeout_ms is 10000.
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


def get_watermark_ms(cluster):
    members = cluster.call_api(0, "/v1/repair/status").get("nodes", [])
    return min((it["repair"]["oldest_watermark_millis"] for it in members if it.get("repair")), default=0)


def run_scenario():
    enter_private_namespaces()
    with NamespaceCluster(4, settings={"tombstone.grace_ms": 5000, "node.absence_timeout_ms": 10000}) as cluster:
        cluster.form_ring()
        placements = cluster.locate_replicas(0, build_keys("vehicle", 400))
        keys = [key for key in placements if 3 not in placements[key]][:50]

        def write_sequence(node, sequence):
            counts = count_reply_codes(
                cluster.execute_pipeline(node, [build_put(key, sequence, None, 20) for key in keys])
            )
            log_message(f"sequence {sequence} through n{node}: {counts}")
            return counts

        cluster.block_links([3], cluster.members)
        time.sleep(4)
        if not IS_CONTROL:
            write_sequence(3, 100)
        written_ms = 1000 * time.time()
        require_precondition(
            wait_until(lambda: get_watermark_ms(cluster) > written_ms + 5000, 120), "n3 was not fenced"
        )
        require_precondition(write_sequence(0, 1) == {"OK": len(keys)}, "sequence 1 failed")
        cluster.unblock_links()
        require_precondition(cluster.wait_until_healthy(90), "not HEALTHY after the partition")
        time.sleep(10)
        require_precondition(write_sequence(0, 101) == {"OK": len(keys)}, "sequence 101 failed")
        replies = cluster.execute_pipeline(1, [("KV.GET", key) for key in keys])
        require_precondition(all(isinstance(reply, list) for reply in replies), "a quorum read failed")
        stale = [[it[:3] for it in reply[1]] for reply in replies if [it[2] for it in reply[1]] != [b"101"]]
        return [f"{len(stale)} of {len(keys)} keys do not hold only sequence 101, such as {stale[0]}"] if stale else []


run_main(run_scenario)
