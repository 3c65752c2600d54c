#!/usr/bin/env python3
"""One broken link between two followers makes the metadata leader take a healthy node for absent (M10, M24).

From 8 members on, the leader's poll travels along a tree. A relay's failure to reach its child counts as the child's
silence, although the leader and all other members reach it. The script cuts the link between the next two members
after the leader. The control cuts no link. node.absence_timeout_ms is 30 s instead of 10 minutes.
"""
from harness.membership_support import TopologyCluster
from harness.namespaces import enter_private_namespaces
from harness.scenario import IS_CONTROL, build_keys, log_message, require_precondition, run_main, wait_until

NODE_COUNT = 8


def run_scenario():
    with TopologyCluster(NODE_COUNT, settings={"node.absence_timeout_ms": 30000}) as cluster:
        cluster.form_ring()
        keys = build_keys("vehicle", 200)
        cluster.require_ok_writes(0, keys)
        leader = cluster.get_leader_index(0)
        relay, victim = (leader + 1) % NODE_COUNT, (leader + 2) % NODE_COUNT
        if not IS_CONTROL:
            cluster.block_links([relay], [victim])
        log_message(f"leader=n{leader}, relay=n{relay}, victim=n{victim}")
        wait_until(lambda: cluster.get_absences(leader).get(f"n{victim}", {}).get("phase") == "fenced", 60, 1)
        require_precondition(cluster.get_leader_index(victim) == leader, "the leader has changed")
        absence = cluster.get_absences(leader).get(f"n{victim}")
        command = cluster.run_cli(victim, "node", "add", f"n{victim}")
        require_precondition(command[0] == 0, f"n{victim} does not reach the leader: {command}")
        partition_count = sum(f"n{victim}" in it["replicas"] for it in cluster.get_ring(leader)["partitions"])
        summary = f"n{victim} reaches the leader, and has absence={absence} and {partition_count} partitions"
        log_message(f"{summary}; reads {cluster.read_keys(victim, keys)}; checks {cluster.list_check_codes(victim)}")
        return [summary] if absence else []


enter_private_namespaces()
run_main(run_scenario)
