#!/usr/bin/env python3
"""`weir host can-stop` exits with 0 although the host's stop leaves partitions without a quorum (M19).

Host h0 runs n0 and n1, and three other hosts run one node each. The link between n2 and n3 is down, so they cannot
replicate to each other or renew each other's lease. can-stop refuses h0 for that lag, until n0 is killed, as by a failed
disk. It then skips the lag check for n1's partitions too. The control leaves n0 running. Default settings.
"""
import time

from harness.membership_support import TopologyCluster
from harness.namespaces import enter_private_namespaces
from harness.scenario import IS_CONTROL, build_keys, log_message, require_precondition, run_main

HOST_IDS = {0: "h0", 1: "h0", 2: "h1", 3: "h2", 4: "h3"}


def run_scenario():
    with TopologyCluster(5, host_ids=HOST_IDS) as cluster:
        cluster.form_ring()
        cluster.move_leader_to([4, 1])
        replicas_by_key = cluster.locate_replicas(4, build_keys("vehicle", 600))
        keys = [key for key, replicas in replicas_by_key.items() if 1 in replicas]
        cluster.require_ok_writes(4, keys)
        cluster.block_links([2], [3])
        time.sleep(15)
        require_precondition(cluster.read_keys(4, keys) == {"present": len(keys)}, "reads fail before the stop")
        log_message(f"with both nodes of h0 running: {cluster.run_cli(4, 'host', 'can-stop', 'h0')}")
        if not IS_CONTROL:
            cluster.kill_node(0)
            time.sleep(8)
        require_precondition(cluster.read_keys(4, keys) == {"present": len(keys)}, "reads fail before the stop")
        exit_status, output = cluster.run_cli(4, "host", "can-stop", "h0")
        log_message(f"can-stop exited with {exit_status}: {output}")
        if exit_status != 0:
            return []
        cluster.stop_nodes([node for node in (0, 1) if node in cluster.processes])
        time.sleep(20)
        counts = cluster.read_keys(4, keys)
        log_message(f"quorum reads 20 s after the stop: {counts}")
        return (
            [] if counts == {"present": len(keys)} else [f"can-stop exited with 0, and quorum reads then gave {counts}"]
        )


enter_private_namespaces()
run_main(run_scenario)
