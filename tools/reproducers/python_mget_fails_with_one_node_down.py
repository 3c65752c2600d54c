#!/usr/bin/python3
"""With one of three nodes down, the Python dispatcher example must work through a running node (A9, P19, J15).

docs/protocol.md and the example send KV.MGET to `client.get_random_node()`. CLUSTER SLOTS keeps listing a node that
is down, so that call picks it for as long as it is down, and redis-py does not move a command with `target_nodes`.
Needs redis-py.

--control stops no node.
"""
import signal
import subprocess
import sys
import time

from harness.cluster import Cluster
from harness.resp import HOST
from harness.scenario import log_message, require_precondition, run_main, wait_until

RUN_COUNT = 20


def run_dispatcher(port):
    return subprocess.run(
        [sys.executable, "-B", "examples/python/dispatcher.py", f"{HOST}:{port}", "3", "parcel-1"],
        capture_output=True,
        text=True,
        timeout=90,
    )


def run_scenario():
    with Cluster() as cluster:
        cluster.form_cluster(3)
        port = cluster.ports["n0"]
        first_result = run_dispatcher(port)
        require_precondition(first_result.returncode == 0, f"the example failed without a fault: {first_result.stderr}")
        if "--control" not in sys.argv:
            cluster.stop_node("n2", signal.SIGKILL)
            require_precondition(wait_until(lambda: "NODE_DOWN" in cluster.get_failed_checks(), 30), "no NODE_DOWN")
        time.sleep(5)
        errors = [
            result.stderr.splitlines()[-1]
            for result in (run_dispatcher(port) for _ in range(RUN_COUNT))
            if result.returncode != 0
        ]
        summary = f"{len(errors)} of {RUN_COUNT} runs failed: {set(errors)}"
        log_message(summary)
        return [summary] if errors else []


if __name__ == "__main__":
    run_main(run_scenario)
