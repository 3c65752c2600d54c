#!/usr/bin/env python3
"""A retry with a longer TTL, or none, that gets OK must last for that TTL (docs/data-model.md, promise 1).

n3 is cut off, stores sequence 100 without an acknowledgement, and is fenced. Sequence 1 gets OK with a TTL of 20 s.
n3 returns, and reads show both values. The writer then repeats sequence 1 with a TTL of one hour or without a TTL,
and for the last group just after the first TTL has ended. Each retry must be refused, or be visible 25 s after the first attempt.

--control leaves out sequence 100. tombstone.grace_ms is 30000, and node.absence_timeout_ms is 10000.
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

FIRST_TTL_S = 20


def get_watermark_ms(cluster):
    members = cluster.call_api(0, "/v1/repair/status").get("nodes", [])
    return min((it["repair"]["oldest_watermark_millis"] for it in members if it.get("repair")), default=0)


def run_scenario():
    enter_private_namespaces()
    with NamespaceCluster(4, 16, {"tombstone.grace_ms": 30000, "node.absence_timeout_ms": 10000}) as cluster:
        cluster.form_ring()
        placements = cluster.locate_replicas(0, build_keys("vehicle", 600))
        keys = [key for key in placements if 3 not in placements[key]][:60]
        acknowledged_keys = {}

        def write_keys(name, node, selected_keys, sequence, ttl_s):
            replies = cluster.execute_pipeline(node, [build_put(key, sequence, ttl_s, 20) for key in selected_keys])
            log_message(f"{name} through n{node}: {count_reply_codes(replies)}")
            return [key for key, reply in zip(selected_keys, replies) if reply == "OK"]

        def count_missing(selected_keys, sequence):
            replies = cluster.execute_pipeline(1, [("KV.GET", key) for key in selected_keys])
            require_precondition(all(isinstance(reply, list) for reply in replies), "a quorum read failed")
            return sum(not any(b"/%d/" % sequence in sibling[0] for sibling in reply[1]) for reply in replies)

        def retry_writes(name, selected_keys, ttl_s):
            acknowledged_keys[name] = write_keys(name, 0, selected_keys, 1, ttl_s)

        cluster.block_links([3], cluster.members)
        time.sleep(4)
        if not IS_CONTROL:
            write_keys("sequence 100", 3, keys, 100, None)
        written_ms = 1000 * time.time()
        require_precondition(
            wait_until(lambda: get_watermark_ms(cluster) > written_ms + 3000, 120), "n3 was not fenced"
        )
        require_precondition(write_keys("sequence 1", 0, keys, 1, FIRST_TTL_S) == keys, "sequence 1 failed")
        expiry_time = time.monotonic() + FIRST_TTL_S
        cluster.unblock_links()
        require_precondition(IS_CONTROL or wait_until(lambda: not count_missing(keys, 100), 10), "no sequence 100")
        time.sleep(5)
        require_precondition(not count_missing(keys, 1), "sequence 1 is missing before its retry")
        retry_writes("the retry with TTL 3600", keys[:20], 3600)
        retry_writes("the retry without a TTL", keys[20:40], None)
        time.sleep(max(0, expiry_time + 3 - time.monotonic()))
        retry_writes("the retry with TTL 3600 after the expiry", keys[40:], 3600)
        time.sleep(2)
        return [
            f"{missing_count} of {len(selected_keys)} keys lack {name}, which got OK"
            for name, selected_keys in acknowledged_keys.items()
            if (missing_count := count_missing(selected_keys, 1))
        ]


run_main(run_scenario)
