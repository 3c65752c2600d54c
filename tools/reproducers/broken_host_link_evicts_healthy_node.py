#!/usr/bin/env python3
"""One broken link between two hosts must make no node absent (membership.md, "Absent nodes"; M10).

Host h0 runs n0 and n1, as `weir host run` names them, and three other hosts run one node each. The link between h0 and
one other host breaks. --leader-elsewhere puts the metadata leader on a third host, and --restart then restarts the
other host's node once. --control gives n0 and n1 separate hosts, so that one link is one pair of nodes.
"""
import sys
import time

from harness.membership_support import TopologyCluster
from harness.namespaces import enter_private_namespaces
from harness.scenario import IS_CONTROL, build_keys, log_message, run_main

ABSENCE_TIMEOUT_S = 15
SETTINGS = {"node.absence_timeout_ms": ABSENCE_TIMEOUT_S * 1000}
HOST_IDS = {index: "h0" if index < 2 and not IS_CONTROL else f"h{index}" for index in range(5)}


def run_scenario():
    with TopologyCluster(5, 16, SETTINGS, host_ids=HOST_IDS) as cluster:
        cluster.form_ring()
        cluster.require_ok_writes(0, build_keys("first", 200))
        leader = cluster.move_leader_to([2, 3, 4] if "--leader-elsewhere" in sys.argv else cluster.members)
        node = max(set(cluster.members) - {leader})
        log_message(f"leader=n{leader}; the link between h0 and the host of n{node} breaks")
        cluster.block_links([index for index in cluster.members if HOST_IDS[index] == "h0"], [node])
        if "--restart" in sys.argv:
            cluster.kill_node(node)
            cluster.start_node(node)
        for _ in range(5):
            time.sleep(ABSENCE_TIMEOUT_S * 0.6)
            absences = cluster.get_absences(leader)
            log_message(f"leader=n{cluster.get_leader_index(leader)}; absences: {absences}")
        counts = {
            name: sum(name in it["replicas"] for it in cluster.get_ring(leader)["partitions"]) for name in absences
        }
        log_message(f"writes through n{node}: {cluster.put_keys(node, build_keys('second', 200))}")
        log_message(f"reads through n{node}: {cluster.read_keys(node, build_keys('first', 200))}")
        log_message(f"states: {cluster.get_node_states(leader)}; {cluster.list_check_codes(leader)}")
        return [f"{name} is absent, and has {count} partitions: {absences[name]}" for name, count in counts.items()]


enter_private_namespaces()
run_main(run_scenario)
