#!/usr/bin/env python3
"""A delete with a context must remove the value that its read returned (docs/data-model.md).

n3 is cut off, stores sequence 100 without an acknowledgement, and is fenced. Sequence 1 gets OK, and a client reads it. n3 returns.
A delete with that read's context gets OK. No key may show sequence 1.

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

        def execute_writes(name, node, commands):
            counts = count_reply_codes(cluster.execute_pipeline(node, commands))
            log_message(f"{name} through n{node}: {counts}")
            return set(counts)

        def read_keys():
            replies = cluster.execute_pipeline(1, [("KV.GET", key) for key in keys])
            require_precondition(all(isinstance(reply, list) for reply in replies), "a quorum read failed")
            return replies

        cluster.block_links([3], cluster.members)
        time.sleep(4)
        if not IS_CONTROL:
            execute_writes("sequence 100", 3, [build_put(key, 100, None, 20) for key in keys])
        written_ms = 1000 * time.time()
        require_precondition(
            wait_until(lambda: get_watermark_ms(cluster) > written_ms + 5000, 120), "n3 was not fenced"
        )
        puts = [build_put(key, 1, None, 20) for key in keys]
        require_precondition(execute_writes("sequence 1", 0, puts) == {"OK"}, "sequence 1 failed")
        deletes = [("KV.DEL", key, "CONTEXT", reply[0]) for key, reply in zip(keys, read_keys())]
        cluster.unblock_links()
        require_precondition(cluster.wait_until_healthy(90), "not HEALTHY after the partition")
        time.sleep(10)
        require_precondition(execute_writes("the delete", 0, deletes) == {"OK"}, "the delete failed")
        time.sleep(5)
        remaining_count = sum(any(b"/1/" in sibling[0] for sibling in reply[1]) for reply in read_keys())
        return [f"{remaining_count} of {len(keys)} keys show sequence 1 after its delete"] if remaining_count else []


run_main(run_scenario)
