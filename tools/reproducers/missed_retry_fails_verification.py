#!/usr/bin/python3
"""A replica that has missed only the retries of expiring writes must pass `weir repair verify`."""
import signal
import time

from harness.cluster import Cluster
from harness.scenario import execute_commands, require_precondition, run_main, wait_until


def run_scenario():
    with Cluster(["tombstone.grace_ms=10000"]) as cluster:
        cluster.form_cluster(3)
        commands = [("KV.PUT", f"key-{index}", "v", "WRITER", "a", "SEQ", 1, "TTL", 40) for index in range(100)]

        def send_writes():
            require_precondition(set(execute_commands(cluster.ports["n0"], commands)) == {"OK"}, "a write failed")

        send_writes()
        time.sleep(25)
        cluster.stop_node("n2", signal.SIGKILL)
        send_writes()
        deadline = time.monotonic() + 70
        cluster.start_nodes(["n2"])
        require_precondition(wait_until(cluster.is_healthy, 30), "the cluster did not become healthy")
        while time.monotonic() < deadline:
            _, output = cluster.run_cli("n0", "repair", "verify")
            if "lack a write" in output:
                return [f"repair verify: {output}"]
            time.sleep(2)
    return []


if __name__ == "__main__":
    run_main(run_scenario)
