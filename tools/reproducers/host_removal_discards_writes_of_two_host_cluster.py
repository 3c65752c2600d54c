#!/usr/bin/env python3
"""A forced removal must be refused while a dead host has both copies of acknowledged writes (M1, M9).

The cluster has two hosts, so the two nodes of h1 acknowledge writes while h1 is cut off. Then h1 stops, with intact
disks. `host remove h1 --force` asks for more hosts, so the operator adds two and repeats it, never with
--accept-data-loss. Finally h1 starts again. --control does not cut h1 off. Default timeouts.
"""
import time

from harness.membership_support import TopologyCluster
from harness.namespaces import enter_private_namespaces
from harness.scenario import IS_CONTROL, build_keys, build_put, log_message, require_precondition, run_main, wait_until

HOST_IDS = {0: "h0", 1: "h0", 2: "h0", 3: "h0", 4: "h1", 5: "h1", 6: "h2", 7: "h3"}
DEAD_NODES = [4, 5]
RETRY_DURATION_S = 40


def run_command(cluster, *arguments):
    exit_status, output = cluster.run_cli(0, *arguments)
    log_message(f"weir {' '.join(arguments)}: exit status {exit_status}: {output[:200]}")
    return exit_status == 0


def run_scenario():
    with TopologyCluster(6, 16, host_ids=HOST_IDS) as cluster:
        cluster.form_ring()
        cluster.require_ok_writes(4, build_keys("first", 100))
        if not IS_CONTROL:
            cluster.block_links(DEAD_NODES, cluster.members[:4])
        time.sleep(3)
        keys = build_keys("vehicle", 200)
        replies = cluster.execute_pipeline(4, [build_put(key) for key in keys])
        keys = [key for key, reply in zip(keys, replies) if reply in ("OK", "HINTED")]
        log_message(f"n4 acknowledged {len(keys)} writes, {replies.count('OK')} of them with OK")
        require_precondition(keys, "n4 acknowledged no write")
        time.sleep(2)
        for index in DEAD_NODES:
            cluster.kill_node(index)
        cluster.unblock_links()
        run_command(cluster, "host", "remove", "h1", "--force")
        for index in (6, 7):
            require_precondition(cluster.start_node(index), f"n{index} did not start")
            is_added = wait_until(lambda: run_command(cluster, "node", "add", f"n{index}"), 30, 2)
            require_precondition(is_added, f"n{index} was not added")
        wait_until(lambda: run_command(cluster, "host", "remove", "h1", "--force"), RETRY_DURATION_S, 8)
        for index in DEAD_NODES:
            cluster.start_node(index, wait=False)
        wait_until(lambda: cluster.read_keys(0, keys) == {"present": len(keys)}, 40, 2)
        counts = cluster.read_keys(0, keys)
        log_message(f"checks: {cluster.list_check_codes(0)}; states: {cluster.get_node_states(0)}")
        return [] if counts == {"present": len(keys)} else [f"reads of {len(keys)} acknowledged writes gave {counts}"]


enter_private_namespaces()
run_main(run_scenario)
