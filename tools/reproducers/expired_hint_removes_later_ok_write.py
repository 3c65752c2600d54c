#!/usr/bin/env python3
"""A write that gets OK after a higher sequence's TTL and grace period must stay (limit L-1, VE-50).

Two fallbacks are cut off, and store sequence 1000 with a TTL of 1 s. Three grace periods later, sequence 1 gets OK from the replicas,
and quorum reads show it. The partition heals. The value must still be there.

--control leaves out sequence 1000. tombstone.grace_ms is 5000.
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
)
from lib.namespaces import NamespaceCluster, enter_private_namespaces


def count_values(cluster, node, keys):
    replies = cluster.execute_pipeline(node, [("KV.GET", key) for key in keys])
    require_precondition(all(isinstance(reply, list) for reply in replies), "a quorum read failed")
    return sum(bool(reply[1]) for reply in replies)


def run_scenario():
    enter_private_namespaces()
    with NamespaceCluster(5, settings={"tombstone.grace_ms": 5000}) as cluster:
        cluster.form_ring()
        placements = cluster.locate_replicas(0, build_keys("vehicle", 2000))
        replicas = sorted(placements["vehicle:0"])
        fallbacks = [node for node in cluster.members if node not in replicas]
        keys = [key for key in placements if sorted(placements[key]) == replicas][:50]
        cluster.block_links(fallbacks, replicas)
        time.sleep(5)
        if not IS_CONTROL:
            counts = count_reply_codes(
                cluster.execute_pipeline(fallbacks[0], [build_put(key, 1000, 1) for key in keys])
            )
            require_precondition(counts == {"HINTED": len(keys)}, f"sequence 1000 got {counts}")
        time.sleep(16)
        replies = cluster.execute_pipeline(replicas[0], [build_put(key, 1) for key in keys])
        log_message(f"sequence 1: {count_reply_codes(replies)}")
        keys = [key for key, reply in zip(keys, replies) if reply == "OK"]
        log_message(f"{count_values(cluster, replicas[0], keys)} values are readable during the partition")
        cluster.unblock_links()
        require_precondition(cluster.wait_until_healthy(60), "not HEALTHY after the partition")
        time.sleep(20)
        lost_count = len(keys) - count_values(cluster, replicas[0], keys)
        return [f"{lost_count} of {len(keys)} keys are empty although their last write got OK"] if lost_count else []


run_main(run_scenario)
