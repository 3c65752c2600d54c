#!/usr/bin/env python3
"""A new node must keep dialling a seed name until another node answers, also if the name includes its own address.

seeds.weir.test lists the three members and then the new node, as a round-robin or headless-service record does.
The members are unreachable (SIGSTOP) during its first 15 s. `weir node add` must then find it.

--control leaves the new node's address out of the record. --no-outage leaves the members running.
"""
import signal
import sys
import time
from lib.cluster import Cluster
from lib.harness import execute_commands, log_message, require_precondition, run_main, wait_until

HOSTS = {f"n{index}": f"127.0.0.{index + 1}" for index in range(4)}
MEMBER_NAMES = ["n0", "n1", "n2"]


def start_node(cluster, name):
    cluster.environments[name]["WEIR_JAVA_OPTS"] = f"-Djdk.net.hosts.file={cluster.directory}/hosts"
    cluster.hosts[name], cluster.ports[name] = HOSTS[name], cluster.base_port
    cluster.start_node(name, seeds=f"seeds.weir.test:{cluster.base_port}")


def run_scenario():
    with Cluster() as cluster:
        listed_names = MEMBER_NAMES if "--control" in sys.argv else HOSTS
        (cluster.directory / "hosts").write_text("".join(f"{HOSTS[name]} seeds.weir.test\n" for name in listed_names))
        for name in MEMBER_NAMES:
            start_node(cluster, name)
        require_precondition(
            wait_until(lambda: execute_commands(cluster.base_port, [("PING",)]) == ["PONG"], 30),
            f"n0 did not start: {cluster.read_log('n0')[-400:]}",
        )
        output = cluster.run_cli("n0", "cluster", "init", "--expect-nodes", 3, "--partitions", 32)
        require_precondition(wait_until(cluster.is_healthy, 40), f"not healthy after init: {output}")
        stopped_names = [] if "--no-outage" in sys.argv else MEMBER_NAMES
        for name in stopped_names:
            cluster.processes[name].send_signal(signal.SIGSTOP)
        start_node(cluster, "n3")
        time.sleep(15)
        for name in stopped_names:
            cluster.processes[name].send_signal(signal.SIGCONT)
        require_precondition(
            wait_until(lambda: cluster.run_cli("n0", "status")[0] == 0, 60), "the members did not return"
        )
        time.sleep(10)
        status, output = cluster.run_cli("n0", "node", "add", "n3")
        log_message(f"node add: status={status}: {output[-300:]}")
        log_message(f"n3 logged {cluster.read_log('n3').count('cannot connect to seed')} seed warnings")
        return [f"`node add n3` exited with {status}"] if status else []


if __name__ == "__main__":
    run_main(run_scenario)
