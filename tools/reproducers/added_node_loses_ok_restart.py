#!/usr/bin/env python3
"""A restart that got OK must survive an earlier write that was never acknowledged, also after `weir node add` (VE-77).

The history is that of down_fallback_loses_ok_restart.py. A sixth node is added while the fallback with sequence 5 is cut off.
The added node is down for 15 s, in which that fallback returns. Every key must still show sequence 1.

--control adds the node before the partition. --other-down stops the other fallback instead, and --none-down stops no node.
tombstone.grace_ms is 5000.
"""
import sys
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

ADDED_NODE = 5


def run_scenario():
    enter_private_namespaces()
    with NamespaceCluster(5, settings={"tombstone.grace_ms": 5000}) as cluster:
        cluster.form_ring()

        def add_node():
            cluster.start_node(ADDED_NODE)
            path = f"/v1/nodes/n{ADDED_NODE}/add"
            require_precondition(
                wait_until(lambda: "error" not in cluster.call_api(1, path, "POST", 30), 30, 2),
                "the node was not added",
            )
            cluster.members.append(ADDED_NODE)

        if IS_CONTROL:
            add_node()
            require_precondition(cluster.wait_until_healthy(60), "not HEALTHY after the addition")
        placements = cluster.locate_replicas(0, build_keys("vehicle", 4000))
        replicas = sorted(placements["vehicle:0"])
        holder, *_, source = [node for node in range(ADDED_NODE) if node not in replicas]
        keys = [key for key in placements if sorted(placements[key]) == replicas][:100]
        log_message(f"replicas={replicas} holder=n{holder} source=n{source}")

        def write_keys(node, sequence, ttl_s=None):
            counts = count_reply_codes(
                cluster.execute_pipeline(node, [build_put(key, sequence, ttl_s, 20) for key in keys])
            )
            log_message(f"sequence {sequence} through n{node}: {counts}")
            return set(counts)

        def list_missing_keys():
            replies = cluster.execute_pipeline(replicas[0], [("KV.GET", key) for key in keys])
            require_precondition(all(isinstance(reply, list) for reply in replies), "a quorum read failed")
            return [key for key, reply in zip(keys, replies) if not any(int(it[2]) == 1 for it in reply[1])]

        cluster.block_links([source], [*cluster.members, ADDED_NODE])
        cluster.block_links(set(cluster.members) - set(replicas[:2]), replicas[:2])
        time.sleep(4)
        require_precondition(not write_keys(source, 5) & {"OK", "HINTED"}, "sequence 5 was acknowledged")
        require_precondition(any(write_keys(holder, 6, 1) == {"HINTED"} for _ in range(3)), "sequence 6 failed")
        time.sleep(15)
        require_precondition(write_keys(replicas[0], 1) == {"OK"}, "sequence 1 failed")
        healed_links = {link for link in cluster.blocked_links if source not in link}
        cluster.change_rules("del", healed_links)
        cluster.blocked_links -= healed_links
        if not IS_CONTROL:
            add_node()
        time.sleep(15)
        log_message(f"replicas: {cluster.locate_replicas(replicas[0], keys[:1])}")
        log_message(f"before n{source} returns, reads lack {len(list_missing_keys())} keys")
        down_node = None if "--none-down" in sys.argv else holder if "--other-down" in sys.argv else ADDED_NODE
        if down_node is not None:
            cluster.kill_node(down_node)
        cluster.unblock_links()
        time.sleep(15)
        if down_node is not None:
            cluster.start_node(down_node)
        log_message(f"HEALTHY: {cluster.wait_until_healthy(40)}")
        lost_keys = list_missing_keys()
        return [f"{len(lost_keys)} of {len(keys)} keys have lost sequence 1"] if lost_keys else []


run_main(run_scenario)
