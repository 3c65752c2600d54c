#!/usr/bin/env python3
"""A write that gets SUPERSEDED must be replaced by a later write.

One node's disk stalls while it is cut off, and sequence 3 gets UNAVAILABLE there. After the cut, the late sequence 2
arrives at a healthy node, with a context. The stalled node is then killed and started on its intact directory. No key
whose sequence 2 got SUPERSEDED may show sequence 1. --control sends sequence 2 without a context.
--disk-loss erases the node's directory instead of stalling its disk.
"""
import sys
import time

from lib.harness import IS_CONTROL, count_reply_codes, log_message, require_precondition, run_main
from lib.history_cluster import FaultCluster, get_values
from lib.namespaces import enter_private_namespaces

LOSES_DISK = "--disk-loss" in sys.argv
KEYS = [f"vehicle:{index}" for index in range(100)]


def build_put(key, sequence):
    return ("KV.PUT", key, f"report {sequence}", "WRITER", "w", "SEQ", sequence)


def run_scenario():
    enter_private_namespaces()
    with FaultCluster(3, settings={"fault_injection.enabled": "true"}) as cluster:
        cluster.form_ring()
        for key in KEYS:
            cluster.write_acknowledged(0, *build_put(key, 1))
        contexts = {key: cluster.read_key(0, key)[0] for key in KEYS}
        cluster.block_links([2], [0, 1])
        time.sleep(5)
        if not LOSES_DISK:
            cluster.call_api(2, "/v1/faults/disk-stall", "POST")
        codes = count_reply_codes(cluster.execute_pipeline(2, [build_put(key, 3) for key in KEYS]))
        require_precondition(set(codes) == {"UNAVAILABLE"}, f"sequence 3 got {codes}")
        cluster.unblock_links()
        while isinstance(cluster.execute_command(2, "KV.GET", "probe"), str):
            time.sleep(0.05)
        time.sleep(0.5 if LOSES_DISK else 2)
        replies = [
            cluster.execute_command(0, *build_put(key, 2), *(() if IS_CONTROL else ("CONTEXT", contexts[key])))
            for key in KEYS
        ]
        log_message(f"sequence 2: {count_reply_codes(replies)}")
        cluster.kill_node(2)
        if LOSES_DISK:
            cluster.replace_data_directory(2)
        cluster.start_node(2)
        require_precondition(cluster.wait_until_healthy(60), "not HEALTHY 60 s after the restart")
        time.sleep(5)
        superseded = [key for key, reply in zip(KEYS, replies) if reply.startswith(("SUPERSEDED", "OK"))]
        outdated = [key for key in superseded if get_values(cluster.read_key(0, key)) == ["report 1"]]
        if outdated:
            return [f"{len(outdated)} of {len(KEYS)} keys show sequence 1 after: {replies[KEYS.index(outdated[0])]}"]
        return []


if __name__ == "__main__":
    run_main(run_scenario)
