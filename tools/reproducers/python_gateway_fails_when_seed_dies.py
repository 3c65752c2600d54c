#!/usr/bin/python3
"""The Python gateway example must keep writing when one of three nodes is killed (A9, P19, J15).

The gateway writes through `weir proxy`, whose only seed is killed. --control kills another node. Needs redis-py.
"""
import signal
import subprocess
import sys

from harness.cluster import Cluster
from harness.resp import HOST
from harness.scenario import execute_commands, log_message, require_precondition, run_main, wait_until

VEHICLE_COUNT = 10_000


def run_scenario():
    with Cluster() as cluster:
        cluster.form_cluster(3)
        port, proxy_port = cluster.ports["n0"], cluster.base_port + 20
        cluster.processes["proxy"] = subprocess.Popen(
            [cluster.launcher, "proxy", "--listen", f"{HOST}:{proxy_port}", "--host", f"{HOST}:{port}"]
        )
        require_precondition(
            wait_until(lambda: execute_commands(proxy_port, [("PING",)]) == ["PONG"], 60), "the proxy did not start"
        )
        command = [
            sys.executable,
            "-B",
            "examples/python/gateway.py",
            f"{HOST}:{proxy_port}",
            "reports",
            str(VEHICLE_COUNT),
        ]
        gateway = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        cluster.processes["gateway"] = gateway
        require_precondition(
            wait_until(lambda: execute_commands(port, [("KV.RANGE", 100)])[0][1], 30, 0.05), "the gateway wrote nothing"
        )
        cluster.stop_node("n2" if "--control" in sys.argv else "n0", signal.SIGKILL)
        require_precondition(gateway.poll() is None, "the gateway ended before the node was killed")
        output = gateway.communicate(timeout=90)[0]
        log_message("\n".join(line for line in output.splitlines() if line and not line.startswith(" "))[-900:])
    return [f"the gateway exited with {gateway.returncode}"] if gateway.returncode else []


if __name__ == "__main__":
    run_main(run_scenario)
