#!/usr/bin/python3
"""The Python gateway example must keep writing when one of three nodes is killed (A9, P19, J15).

It kills the node whose address the gateway was given. --control kills another node. Needs Debian's redis-py 4.3.4.
"""
import signal
import subprocess
import sys

from lib.cluster import Cluster
from lib.harness import HOST, execute_commands, log_message, require_precondition, run_main, wait_until

VEHICLE_COUNT = 3000


def run_scenario():
    with Cluster() as cluster:
        cluster.form_cluster(3)
        port = cluster.ports["n0"]
        command = [sys.executable, "-B", "examples/python/gateway.py", f"{HOST}:{port}", "reports", str(VEHICLE_COUNT)]
        gateway = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        cluster.processes["gateway"] = gateway
        require_precondition(
            wait_until(lambda: execute_commands(port, [("KV.RANGE", 100)])[0][1], 30, 0.05), "the gateway wrote nothing"
        )
        cluster.stop_node("n2" if "--control" in sys.argv else "n0", signal.SIGKILL)
        output = gateway.communicate(timeout=90)[0]
        log_message("\n".join(line for line in output.splitlines() if line and not line.startswith(" "))[-900:])
    return [f"the gateway exited with {gateway.returncode}"] if gateway.returncode else []


if __name__ == "__main__":
    run_main(run_scenario)
