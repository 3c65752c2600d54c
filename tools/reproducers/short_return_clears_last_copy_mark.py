#!/usr/bin/env python3
"""A forced removal must be refused while the node holds the last copy of an acknowledged write (M1, M9).

One of 6 nodes is withdrawn. It returns, and acknowledges writes with one partner while the two reach nobody. It dies,
and the partner's disk is rolled back across a reboot. The node is fenced, and its removal is refused, as intended.
It then returns for up to 45 s, reaches only the metadata leader, and dies again. The removal must still be refused.
--control omits that return. node.absence_timeout_ms is 70 s.
"""
import time

from harness.membership_support import TopologyCluster
from harness.namespaces import enter_private_namespaces
from harness.scenario import IS_CONTROL, build_keys, log_message, require_precondition, run_main, wait_until


def run_scenario():
    with TopologyCluster(6, settings={"node.absence_timeout_ms": 70000}) as cluster:
        cluster.form_ring()
        cluster.require_ok_writes(0, build_keys("first", 50))
        observer = cluster.get_leader_index(0)
        absent, partner, *_ = [node for node in reversed(cluster.members) if node != observer]
        others = [node for node in cluster.members if node not in (absent, partner)]
        removal = ("node", "remove", f"n{absent}", "--force")

        def get_phase():
            return cluster.get_absences(observer).get(f"n{absent}", {}).get("phase")

        cluster.kill_node(absent)
        time.sleep(28)
        cluster.block_links([absent, partner], others)
        cluster.copy_data_directory(partner, "snapshot")
        cluster.start_node(absent)
        time.sleep(4)
        keys = build_keys("vehicle", 200)
        commands = [("KV.PUT", key, key, "WRITER", "vehicle", "SEQ", 1) for key in keys]
        keys = [key for key, reply in zip(keys, cluster.execute_pipeline(absent, commands)) if reply == "HINTED"]
        log_message(f"{len(keys)} writes got HINTED")
        if not keys:
            return []
        cluster.kill_node(absent)
        cluster.reboot_node(partner)
        cluster.replace_data_directory(partner, "snapshot")
        cluster.unblock_links()
        cluster.start_node(partner)
        cluster.require_state(lambda: get_phase() == "fenced", 150, f"n{absent} is fenced")
        exit_status, output = cluster.run_cli(observer, *removal, "--dry-run")
        require_precondition(exit_status != 0, f"the first dry run passed: {output}")
        log_message(f"first dry run: {output[:260]}")
        if not IS_CONTROL:
            leader = cluster.get_leader_index(observer)
            cluster.block_links([absent], [node for node in cluster.members if node != leader])
            cluster.start_node(absent)
            log_message(f"the absence has ended: {wait_until(lambda: get_phase() is None, 40)}")
            time.sleep(5)
            cluster.kill_node(absent)
            cluster.unblock_links()
        time.sleep(20)
        exit_status, output = cluster.run_cli(observer, *removal)
        log_message(f"the removal exited with {exit_status}: {output[:400]}")
        cluster.start_node(absent)
        wait_until(lambda: cluster.read_keys(observer, keys) == {"present": len(keys)}, 30, 2)
        reads = cluster.read_keys(observer, keys)
        log_message(f"{reads=}; checks: {cluster.list_check_codes(observer)}")
        return [] if reads == {"present": len(keys)} else [f"of {len(keys)} acknowledged keys: {reads}; {exit_status=}"]


enter_private_namespaces()
run_main(run_scenario)
