#!/usr/bin/env python3
"""A restart that got OK must stay visible if only one holder has a higher sequence, and all answer (docs/data-model.md, VE-63).

Five nodes split three ways. One replica stores sequence 5 without an acknowledgement. Two fallbacks acknowledge sequence 6 with a
TTL of 1 s. After its grace period, the two other replicas answer OK to sequence 1. The fallbacks return, and then the third replica.
Quorum reads run meanwhile, unless --no-reads is given. Every read must show sequence 1.

--sibling also stores another writer's value on the third replica, so that reads repair the key.
--control leaves out sequence 5. tombstone.grace_ms is 5000.
"""
import collections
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

        cluster.block_links(replicas[2:], cluster.members)
        cluster.block_links(fallbacks, replicas)
        time.sleep(4)
        if not IS_CONTROL:
            write_keys(replicas[2], 5)
            require_precondition(not list_missing_keys(replicas[2], "KV.LOCAL", 5), "sequence 5 was not stored")
        if "--sibling" in sys.argv:
            cluster.execute_pipeline(
                replicas[2], [("KV.PUT", key, "note", "WRITER", "other", "SEQ", 9) for key in keys]
            )
        require_precondition(write_keys(fallbacks[0], 6, 1) == {"HINTED"}, "sequence 6 failed")
        time.sleep(16)
        require_precondition(write_keys(replicas[0], 1) == {"OK"}, "sequence 1 failed")
        healed_links = {link for link in cluster.blocked_links if replicas[2] not in link}
        cluster.change_rules("del", healed_links)
        cluster.blocked_links -= healed_links
        time.sleep(15)
        log_message(f"before the third replica returns, reads lack {len(list_missing_keys(replicas[0]))} keys")
        cluster.unblock_links()
        start_time, miss_counts, miss_times = time.monotonic(), collections.Counter(), []
        while (elapsed_s := time.monotonic() - start_time) < 30:
            for node in [] if "--no-reads" in sys.argv else replicas:
                missing_keys = list_missing_keys(node)
                miss_counts.update(missing_keys)
                miss_times += [elapsed_s] if missing_keys else []
            time.sleep(0.1)
        require_precondition(cluster.wait_until_healthy(60), "not HEALTHY after the partition")
        lost_keys = list_missing_keys(replicas[0])
        log_message(f"copies without sequence 1: {[len(list_missing_keys(node, 'KV.LOCAL')) for node in replicas]}")
        failures = [f"{len(lost_keys)} of {len(keys)} keys have lost sequence 1"] if lost_keys else []
        if returned_keys := miss_counts.keys() - lost_keys:
            failures.append(
                f"{sum(miss_counts[key] for key in returned_keys)} quorum reads of {len(returned_keys)} keys lacked sequence 1,"
                f" which then returned (misses from {miss_times[0]:.1f} s to {miss_times[-1]:.1f} s)"
            )
        return failures


run_main(run_scenario)
