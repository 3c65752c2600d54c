#!/usr/bin/env python3
"""A restart that got OK must survive an earlier write that was never acknowledged.

Five nodes split three ways. One fallback stores sequence 5 without an acknowledgement. The other fallback and a replica acknowledge
sequence 6 with a TTL of 1 s. After its grace period, the two other replicas answer OK to sequence 1. The nodes with sequence 6 return.
Their fallback is down for 20 s, in which the first fallback returns. Every key must still show sequence 1.

--control keeps that fallback running. tombstone.grace_ms is 5000.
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


def run_scenario():
    enter_private_namespaces()
    with NamespaceCluster(5, settings={"tombstone.grace_ms": 5000}) as cluster:
        cluster.form_ring()
        placements = cluster.locate_replicas(0, build_keys("vehicle", 4000))
        replicas = sorted(placements["vehicle:0"])
        fallbacks = [node for node in cluster.members if node not in replicas]
        keys = [key for key in placements if sorted(placements[key]) == replicas][:100]

        def write_keys(node, sequence, ttl_s=None):
            counts = count_reply_codes(
                cluster.execute_pipeline(node, [build_put(key, sequence, ttl_s, 20) for key in keys])
            )
            log_message(f"sequence {sequence} through n{node}: {counts}")
            return set(counts)

        def list_missing_keys(node, command="KV.GET", sequence=1):
            replies = cluster.execute_pipeline(node, [(command, key) for key in keys])
            return {
                key
                for key, reply in zip(keys, replies)
                if isinstance(reply, list) and not any(int(sibling[2]) == sequence for sibling in reply[1])
            }

        cluster.block_links(fallbacks[1:], cluster.members)
        cluster.block_links([fallbacks[0], replicas[2]], replicas[:2])
        time.sleep(4)
        require_precondition(not write_keys(fallbacks[1], 5) & {"OK", "HINTED"}, "sequence 5 was acknowledged")
        require_precondition(any(write_keys(fallbacks[0], 6, 1) == {"HINTED"} for _ in range(3)), "sequence 6 failed")
        time.sleep(16)
        require_precondition(write_keys(replicas[0], 1) == {"OK"}, "sequence 1 failed")
        healed_links = {link for link in cluster.blocked_links if fallbacks[1] not in link}
        cluster.change_rules("del", healed_links)
        cluster.blocked_links -= healed_links
        time.sleep(15)
        log_message(f"before the last fallback returns, reads lack {len(list_missing_keys(replicas[0]))} keys")
        if not IS_CONTROL:
            cluster.kill_node(fallbacks[0])
        cluster.unblock_links()
        time.sleep(20)
        if not IS_CONTROL:
            cluster.start_node(fallbacks[0])
        require_precondition(cluster.wait_until_healthy(60), "not HEALTHY after the partition")
        lost_keys = list_missing_keys(replicas[0])
        return [f"{len(lost_keys)} of {len(keys)} keys have lost sequence 1"] if lost_keys else []


run_main(run_scenario)
