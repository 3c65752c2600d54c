#!/usr/bin/env python3
"""A retry must not bring back a value that its writer has deleted or replaced (docs/data-model.md, Deletes and expiry).

Two replicas are cut off from the third and the fallbacks. On their side, sequence 4 gets OK, and so does sequence 5: a delete, or a value
without a TTL. Both are remembered for ever. On the other side, sequence 6 has a TTL of 1 s, and sequence 4 is retried after its grace
period, while the third replica restarts. The partition heals. No key may show sequence 4.

--control leaves out sequence 6. tombstone.grace_ms is 5000.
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
        groups = {"deleted": keys[::2], "replaced": keys[1::2]}

        def execute_writes(name, node, commands):
            counts = count_reply_codes(cluster.execute_pipeline(node, commands))
            log_message(f"{name} through n{node}: {counts}")
            return set(counts)

        cluster.block_links(replicas[:2], [replicas[2], *fallbacks])
        time.sleep(5)
        reports = [build_put(key, 4, None, 20) for key in keys]
        successors = [("KV.DEL", key, "WRITER", "gateway", "SEQ", 5) for key in groups["deleted"]]
        successors += [build_put(key, 5, None, 20) for key in groups["replaced"]]
        require_precondition(execute_writes("sequence 4", replicas[0], reports) == {"OK"}, "sequence 4 failed")
        require_precondition(execute_writes("sequence 5", replicas[0], successors) == {"OK"}, "sequence 5 failed")
        if not IS_CONTROL:
            execute_writes("sequence 6", fallbacks[0], [build_put(key, 6, 1, 20) for key in keys])
        time.sleep(8)
        cluster.kill_node(replicas[2])
        time.sleep(6)
        execute_writes("the retry of sequence 4", fallbacks[0], reports)
        cluster.start_node(replicas[2])
        time.sleep(12)
        cluster.unblock_links()
        require_precondition(cluster.wait_until_healthy(60), "not HEALTHY after the partition")
        time.sleep(15)
        failures = []
        for name, group in groups.items():
            replies = cluster.execute_pipeline(replicas[0], [("KV.GET", key) for key in group])
            require_precondition(all(isinstance(reply, list) for reply in replies), "a quorum read failed")
            revived_count = sum(any(b"/4/" in sibling[0] for sibling in reply[1]) for reply in replies)
            if revived_count:
                failures.append(f"{revived_count} of {len(group)} keys show the {name} sequence 4")
        return failures


run_main(run_scenario)
