#!/usr/bin/env python3
"""A replay must not put a delivered hint back over a later hint with a lower sequence.

Two fallbacks are cut off and store sequence 5 with a TTL of 1 s. They deliver it, and the replicas forget it. Cut off
again, they store a restarted sequence 0, and are killed before any checkpoint. Every key must end with sequence 0.
tombstone.grace_ms is 5000, and storage.checkpoint_interval_ms is one hour.
"""
import time

from harness.namespaces import NamespaceCluster, enter_private_namespaces
from harness.scenario import (
    build_keys,
    build_put,
    count_reply_codes,
    log_message,
    require_precondition,
    run_main,
    wait_until,
)


def run_scenario():
    enter_private_namespaces()
    settings = {"tombstone.grace_ms": 5000, "storage.checkpoint_interval_ms": 3600000}
    with NamespaceCluster(5, settings=settings) as cluster:
        cluster.form_ring()
        placements = cluster.locate_replicas(0, build_keys("vehicle", 2000))
        replicas = sorted(placements["vehicle:0"])
        fallbacks = [node for node in cluster.members if node not in replicas]
        keys = [key for key in placements if sorted(placements[key]) == replicas][:50]

        def write_hints(sequence, ttl_s):
            cluster.block_links(fallbacks, replicas)
            time.sleep(5)
            commands = [build_put(key, sequence, ttl_s) for key in keys]
            counts = count_reply_codes(cluster.execute_pipeline(fallbacks[0], commands))
            require_precondition(counts == {"HINTED": len(keys)}, f"sequence {sequence} got {counts}")

        def list_sequences(node, command):
            replies = cluster.execute_pipeline(node, [(command, key) for key in keys])
            return [reply if isinstance(reply, str) else [int(sibling[2]) for sibling in reply[1]] for reply in replies]

        write_hints(5, 1)
        cluster.unblock_links()
        is_forgotten = wait_until(
            lambda: not any(cluster.get_metric(node, "weir_store_keys") for node in cluster.members), 120, 2
        )
        require_precondition(is_forgotten, "sequence 5 was not delivered and collected")
        write_hints(0, None)
        for node in fallbacks:
            cluster.kill_node(node)
        for node in fallbacks:
            cluster.start_node(node)
        cluster.unblock_links()
        expected = [[0]] * len(keys)
        if wait_until(lambda: all(list_sequences(node, "KV.LOCAL") == expected for node in replicas), 60, 2):
            time.sleep(20)  # The watermark passes sequence 0.
            if list_sequences(replicas[0], "KV.GET") == expected:
                return []
        for node in cluster.members:
            log_message(f"sequences on n{node}: {list_sequences(node, 'KV.LOCAL')}")
        return [f"expected sequence 0 for every key; quorum reads gave {list_sequences(replicas[0], 'KV.GET')}"]


run_main(run_scenario)
