#!/usr/bin/env python3
"""During the upgrade from 0.4.0, every quorum read must show a restarted sequence that got OK (A1, A18).

One replica and one fallback are cut off from the two other replicas, and acknowledge sequence 100 with a TTL of 1 s. The fifth node
reaches both sides, and runs 0.4.0 (WEIR_0_4_0_LAUNCHER). After the grace period, sequence 1 gets OK. The partition heals, and the
fifth node reads the keys for 40 s. tombstone.grace_ms is 20000.

--control runs this release on all nodes, and --all-previous runs 0.4.0 on all.
"""
import os
import sys
import time

from lib.harness import (
    IS_CONTROL,
    LAUNCHER,
    build_keys,
    build_put,
    count_reply_codes,
    log_message,
    require_precondition,
    run_main,
)
from lib.namespaces import NamespaceCluster, enter_private_namespaces

GRACE_S, OLD_NODE = 20, 0


class MixedCluster(NamespaceCluster):
    def start_node(self, index, wait=True, **options):
        is_old = "--all-previous" in sys.argv or (index == OLD_NODE and not IS_CONTROL)
        self.launcher = os.environ["WEIR_0_4_0_LAUNCHER"] if is_old else LAUNCHER
        return super().start_node(index, wait, **options)


def run_scenario():
    require_precondition("WEIR_0_4_0_LAUNCHER" in os.environ, "WEIR_0_4_0_LAUNCHER is not set")
    enter_private_namespaces()
    with MixedCluster(5, settings={"tombstone.grace_ms": 1000 * GRACE_S}) as cluster:
        cluster.form_ring()
        placements = cluster.locate_replicas(0, build_keys("vehicle", 4000))
        replicas = next(sorted(it) for it in placements.values() if OLD_NODE not in it)
        keys = [key for key in placements if sorted(placements[key]) == replicas][:100]
        minority = [node for node in cluster.members if node not in (OLD_NODE, *replicas[:2])]

        def execute_writes(name, node, commands):
            counts = count_reply_codes(cluster.execute_pipeline(node, commands))
            log_message(f"{name} through n{node}: {counts}")
            return set(counts)

        def count_empty_reads(node):
            replies = cluster.execute_pipeline(node, [("KV.GET", key) for key in keys])
            return sum(isinstance(reply, list) and reply[2] == b"QUORUM" and not reply[1] for reply in replies)

        cluster.block_links(minority, [OLD_NODE, *replicas[:2]])
        time.sleep(7)
        codes = execute_writes("sequence 100", replicas[2], [build_put(key, 100, 1, 20) for key in keys])
        require_precondition(codes == {"HINTED"}, "sequence 100 failed")
        relay_links = {link for link in cluster.blocked_links if OLD_NODE in link}
        cluster.change_rules("del", relay_links)
        cluster.blocked_links -= relay_links
        time.sleep(GRACE_S + 15)
        replies = cluster.execute_pipeline(replicas[0], [build_put(key, 1, None, 20) for key in keys])
        log_message(f"sequence 1: {count_reply_codes(replies)}")
        keys = [key for key, reply in zip(keys, replies) if reply == "OK"]
        require_precondition(keys, "sequence 1 got no OK")
        cluster.unblock_links()
        samples, start_time = [], time.monotonic()
        while (elapsed_s := time.monotonic() - start_time) < 40:
            samples.append((elapsed_s, count_empty_reads(OLD_NODE), count_empty_reads(replicas[0])))
            time.sleep(0.2)
        log_message(f"empty keys at the end: n{OLD_NODE} reads {samples[-1][1]}, n{replicas[0]} {samples[-1][2]}")
        failed = [sample for sample in samples if any(sample[1:])]
        if not failed:
            return []
        return [
            f"from {failed[0][0]:.1f} to {failed[-1][0]:.1f} s after the partition, quorum reads lacked sequence 1: up to "
            f"{max(it[1] for it in failed)} of {len(keys)} keys through n{OLD_NODE}, and {max(it[2] for it in failed)} through n{replicas[0]}"
        ]


run_main(run_scenario)
