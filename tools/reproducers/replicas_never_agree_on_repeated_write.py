#!/usr/bin/env python3
"""The replicas must agree on a repeated write, also if only one of them stored an earlier retry (docs/guarantees.md, promise 3).

Sequence 10 has a TTL. Its retry gets UNAVAILABLE from n0, which receives no packets and can send only to n2. The partition heals.
After the first attempt's TTL and grace period, the same write gets OK. It may count as new or as a retry, but after 65 s the quorum reads
through all nodes must give one answer.

--control has the partition without the retry. tombstone.grace_ms is 5000.
"""
import time

from harness.namespaces import NamespaceCluster, enter_private_namespaces
from harness.scenario import (
    IS_CONTROL,
    build_keys,
    count_reply_codes,
    log_message,
    require_precondition,
    run_main,
    wait_until,
)

GRACE_S, TTL_S, RETRY_DELAY_S = 5, 80, 60
KEYS = build_keys("vehicle", 40)


def write_sequence(cluster, node, sequence, *options):
    commands = [("KV.PUT", key, f"report-{sequence}", "WRITER", key, "SEQ", sequence, *options) for key in KEYS]
    counts = count_reply_codes(cluster.execute_pipeline(node, commands))
    log_message(f"sequence {sequence} through n{node}: {counts}")
    return counts


def run_scenario():
    enter_private_namespaces()
    with NamespaceCluster(3, settings={"tombstone.grace_ms": 1000 * GRACE_S}) as cluster:
        cluster.form_ring()

        def wait_for_watermark(time_s):
            require_precondition(
                wait_until(lambda: min(cluster.get_watermarks_ms(0).values()) > 1000 * time_s, 120),
                "the watermark did not advance",
            )

        require_precondition(write_sequence(cluster, 0, 10, "TTL", TTL_S) == {"OK": len(KEYS)}, "sequence 10 failed")
        written_s = time.time()
        wait_for_watermark(written_s + 1)
        time.sleep(max(0, written_s + RETRY_DELAY_S - time.time()))
        cluster.block_links([0], [1])
        cluster.block_links([2], [0], one_way=True)
        if not IS_CONTROL:
            write_sequence(cluster, 0, 10, "TTL", TTL_S)
        time.sleep(6)
        cluster.unblock_links()
        require_precondition(cluster.wait_until_healthy(60), "not HEALTHY after the partition")
        wait_for_watermark(written_s + (TTL_S + GRACE_S) * 17 / 16)
        require_precondition(write_sequence(cluster, 0, 10, "TTL", TTL_S) == {"OK": len(KEYS)}, "the repetition failed")

        def count_values(command):
            pages = [cluster.execute_pipeline(node, [(command, key) for key in KEYS]) for node in cluster.members]
            require_precondition(
                all(isinstance(reply, list) for page in pages for reply in page), f"a {command} failed"
            )
            return [sum(bool(reply[1]) for reply in page) for page in pages]

        time.sleep(65)
        quorum_counts, local_counts = count_values("KV.GET"), count_values("KV.LOCAL")
        if len({*quorum_counts, *local_counts}) == 1:
            return []
        return [
            f"of {len(KEYS)} values, KV.GET shows {quorum_counts} and KV.LOCAL {local_counts} through n0, n1 and n2"
        ]


run_main(run_scenario)
