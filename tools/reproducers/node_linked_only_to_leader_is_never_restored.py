#!/usr/bin/env python3
"""A node that reaches only the metadata leader keeps its partitions, which it cannot replicate (M10).

The node is cut off from the three other followers. After four absence timeouts, every new
write must be on three of its replicas, and the watermarks must have advanced. --control cuts the last link too.
"""
import collections
import time

from harness.membership_support import TopologyCluster
from harness.namespaces import enter_private_namespaces
from harness.scenario import IS_CONTROL, build_keys, log_message, require_precondition, run_main, wait_until

ABSENCE_TIMEOUT_S = 20
SETTINGS = {"node.absence_timeout_ms": ABSENCE_TIMEOUT_S * 1000, "tombstone.grace_ms": 5000}


def count_incomplete_keys(cluster, entry, keys):
    """Return the number of keys that fewer than three of their replicas store."""
    replicas, copy_counts = cluster.locate_replicas(entry, keys), collections.Counter()
    for node in cluster.members:
        for key, reply in zip(keys, cluster.execute_pipeline(node, [("KV.LOCAL", key) for key in keys])):
            copy_counts[key] += node in replicas[key] and not isinstance(reply, str) and bool(reply[1])
    return sum(copy_counts[key] < 3 for key in keys)


def get_watermark_ms(cluster, index):
    """Return the oldest watermark of any replica. A node without partitions has none, and reports 0."""
    replicas = {name for partition in cluster.get_ring(index)["partitions"] for name in partition["replicas"]}
    rows = [row for row in cluster.get_status(index)["nodes"] if row["name"] in replicas]
    return min(row["report"]["repair"]["oldest_watermark_millis"] for row in rows if row["report"])


def run_scenario():
    with TopologyCluster(5, 16, SETTINGS) as cluster:
        cluster.form_ring()
        cluster.require_ok_writes(0, build_keys("first", 200))
        leader = cluster.get_leader_index(0)
        peer, node = leader, max(set(cluster.members) - {leader})
        log_message(f"leader=n{leader}; n{node} loses its links, except to n{peer} unless this is the control")
        cluster.block_links([node], set(cluster.members) - (set() if IS_CONTROL else {peer}))
        time.sleep(5)
        keys, start_ms = build_keys("vehicle", 400), time.time() * 1000
        cluster.require_ok_writes(leader, keys)
        wait_until(
            lambda: count_incomplete_keys(cluster, leader, keys) == 0 and get_watermark_ms(cluster, leader) > start_ms,
            4 * ABSENCE_TIMEOUT_S,
            5,
        )
        require_precondition(cluster.get_leader_index(leader) == leader, "the metadata leader has changed")
        state = cluster.get_node_states(leader)[f"n{node}"]
        log_message(f"n{node} is {state}; absences: {cluster.get_absences(leader)}; {cluster.list_check_codes(leader)}")
        failures = []
        if incomplete_count := count_incomplete_keys(cluster, leader, keys):
            failures.append(f"{incomplete_count} of {len(keys)} keys are on fewer than 3 replicas; n{node} is {state}")
        if (watermark_ms := get_watermark_ms(cluster, leader)) <= start_ms:
            failures.append(f"watermark_ms={watermark_ms} has not passed the writes at {start_ms:.0f}")
        return failures


enter_private_namespaces()
run_main(run_scenario)
