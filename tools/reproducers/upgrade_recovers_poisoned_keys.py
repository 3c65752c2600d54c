#!/usr/bin/python3
"""Keys that 0.2.0 locked or made undecodable must work after the upgrade, and contexts must cross it.

PREVIOUS_WEIR_LAUNCHER names the bin/weir of release 0.2.0. The script needs libxxhash.
"""
import json
import os
import signal
import sys
import time

from lib.cluster import Cluster
from lib.guards_context import (
    MAX_LONG,
    encode_bytes,
    encode_token,
    encode_varint,
    encode_vector,
    encode_writer_coverage,
)
from lib.harness import LAUNCHER, execute_commands, log_message, require_precondition, run_main, wait_until


def run_scenario():
    old_launcher = os.environ.get("PREVIOUS_WEIR_LAUNCHER")
    require_precondition(old_launcher, "PREVIOUS_WEIR_LAUNCHER must name the bin/weir of release 0.2.0")
    failures = []
    with Cluster(["tombstone.grace_ms=5000"], launcher=old_launcher) as cluster:
        names = cluster.form_cluster(3)

        def execute_command(name, *command):
            return execute_commands(cluster.ports[name], [command])[0]

        def replace_values(name, key, context):
            reply = execute_command(name, "KV.PUT", key, "merged", "CONTEXT", context)
            values = [sibling[0] for sibling in execute_command(name, "KV.GET", key)[1]]
            log_message(f"key={key} through {name}: {reply}, {values}")
            if values != [b"merged"] or reply != "OK":
                failures.append(f"a write of key={key} with its context through {name} got {reply} and left {values}")

        def add_gap():
            """Return whether the key refuses a write with its context."""
            execute_commands(cluster.ports["n0"], [("KV.PUT", "locked", "job")] * 65)
            context, siblings, _ = execute_command("n0", "KV.GET", "locked")
            while "too often" in (reply := execute_command("n0", "KV.PUT", "locked", "merged", "CONTEXT", context)):
                time.sleep(0.05)
            return reply.startswith("SIBLINGS") and len(siblings) == 1

        require_precondition(any(add_gap() for _ in range(1500)), "0.2.0 did not lock the key")
        execute_command("n1", "KV.PUT", "across", "first")
        old_context = execute_command("n1", "KV.GET", "across")[0]

        cluster_id = int(json.loads(cluster.fetch_http("n1", "/v1/backup/layout"))["cluster_id"], 16)
        low_bound_body = b"\2" + encode_vector([encode_writer_coverage(b"w", [(0, 5, -(2**63), 1, 5)])])
        overflow_body = b"\1\1\1" + encode_bytes(b"w") + encode_varint(MAX_LONG) + b"\6\1" + bytes(8)
        reply = execute_command(
            "n1",
            "KV.PUT",
            "poisoned",
            "v",
            "WRITER",
            "w",
            "SEQ",
            5,
            "CONTEXT",
            encode_token(cluster_id, b"poisoned", low_bound_body),
        )
        require_precondition(reply == "OK", f"0.2.0 answered {reply}")
        try:
            reply = execute_command(
                "n1", "KV.PUT", "poisoned", "v", "CONTEXT", encode_token(cluster_id, b"poisoned", overflow_body)
            )
            require_precondition(reply == "OK", f"0.2.0 answered {reply}")
        except ConnectionError:  # 0.2.0 can decode the key, and stop, before it answers.
            require_precondition(
                wait_until(lambda: "uncovered dot" in cluster.read_log("n1"), 10), "n1 closed the connection"
            )
        for name in names:
            cluster.stop_node(name, signal.SIGKILL if "--kill" in sys.argv else signal.SIGTERM)
        cluster.launcher = LAUNCHER
        cluster.start_nodes(names)
        wait_until(cluster.is_healthy, 60)
        time.sleep(30)

        replace_values("n2", "across", old_context)
        for key in ("locked", "poisoned"):
            replace_values("n1", key, execute_command("n1", "KV.GET", key)[0])
        if (reply := execute_command("n1", "KV.PUT", "locked", "job")) != "OK":
            failures.append(f"an append to the reduced key got {reply}")
        exit_status, output = cluster.run_cli("n0", "repair", "verify")
        if exit_status or not cluster.is_healthy():
            failures.append(f"repair verify: {output}; failed checks: {cluster.get_failed_checks()}")
    return failures


if __name__ == "__main__":
    run_main(run_scenario)
