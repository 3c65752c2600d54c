#!/usr/bin/env python3
"""A key at the metadata limit must accept writes again after a write with its context (docs/data-model.md, Metadata limit).

Different writers put values with a TTL of 1 s until the key refuses one for its metadata. After they have expired, a write with the current
context gets OK, as the error advises. A new writer's put and a put without a writer must then be acknowledged. All settings are defaults.

--control reaches the limit with deletes instead.
"""
import time

from harness.cluster import Cluster
from harness.scenario import IS_CONTROL, log_message, require_precondition, run_main

KEY = "depot:7"


def reach_limit(cluster):
    for batch_index in range(20):
        writers = [("WRITER", f"vehicle-{batch_index}-{index}", "SEQ", 1) for index in range(60)]
        commands = [("KV.DEL", KEY, *it) if IS_CONTROL else ("KV.PUT", KEY, "arrived", *it, "TTL", 1) for it in writers]
        replies = cluster.execute_pipeline("n0", commands)
        time.sleep(2)
        if any("metadata entries or" in reply for reply in replies):
            return True
    return False


def run_scenario():
    with Cluster() as cluster:
        cluster.form_cluster(3)
        if not reach_limit(cluster):
            return []
        context, siblings, _ = cluster.execute_command("n0", "KV.GET", KEY)
        reply = cluster.execute_command("n0", "KV.PUT", KEY, "merged", "CONTEXT", context)
        log_message(f"the key had {len(siblings)} values, and the write with its context got {reply}")
        require_precondition(reply == "OK", f"the write with the context got {reply}")
        time.sleep(2)
        writes = {"a new writer": ("WRITER", "vehicle-new", "SEQ", 1), "no writer": ()}
        replies = {
            name: cluster.execute_command("n0", "KV.PUT", KEY, "next", *options) for name, options in writes.items()
        }
        return [f"a write with {name} got: {reply}" for name, reply in replies.items() if reply not in ("OK", "HINTED")]


run_main(run_scenario)
