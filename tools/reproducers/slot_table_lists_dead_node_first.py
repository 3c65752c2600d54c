#!/usr/bin/python3
"""With one node killed, every node's CLUSTER SLOTS must list a live replica first, and a cluster library must write.

A node tracks the health of its replication peers only, and takes every other member for healthy. A node that shares no
partition with the dead one therefore names it the primary of its ranges for as long as it is down.

The script kills one of 12 nodes, waits 20 s and asks every node for its table. It then runs the unchanged Python gateway
example through a node that is no peer of the dead one. --control runs it through a peer. --nodes N sets the cluster size.
"""
import subprocess
import sys
import time

from lib.cluster import Cluster
from lib.harness import HOST, IS_CONTROL, execute_commands, log_message, require_precondition, run_main, wait_until

NODE_COUNT = int(sys.argv[sys.argv.index("--nodes") + 1]) if "--nodes" in sys.argv else 12
RUN_COUNT = 3


def get_replica_ports(port):
    return [[node[1] for node in entry[2:]] for entry in execute_commands(port, [("CLUSTER", "SLOTS")])[0]]


def run_gateway(port):
    command = [sys.executable, "examples/python/gateway.py", f"{HOST}:{port}", "reports", "200"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=200)
    log_message(f"gateway exited with {result.returncode}: {(result.stdout + result.stderr).strip()[-200:]}")
    return result.returncode


def run_scenario():
    with Cluster() as cluster:
        names = [f"n{index}" for index in range(NODE_COUNT)]
        for index, name in enumerate(names):
            cluster.assign_port(name, index)
        cluster.start_nodes(names)
        log_message(cluster.run_cli("n0", "cluster", "init", "--expect-nodes", NODE_COUNT))
        require_precondition(wait_until(cluster.is_healthy, 90), "the cluster is not healthy after 90 s")
        table = get_replica_ports(cluster.ports["n0"])
        peer_ports = {
            name: {port for ports in table if cluster.ports[name] in ports for port in ports} for name in names
        }
        dead_name = min(names, key=lambda name: len(peer_ports[name]))
        dead_port = cluster.ports[dead_name]
        names.remove(dead_name)
        seeds = [name for name in names if (cluster.ports[name] in peer_ports[dead_name]) == IS_CONTROL]
        require_precondition(seeds, f"every node is a peer of {dead_name}")
        require_precondition(run_gateway(cluster.ports[seeds[0]]) == 0, "the gateway fails without a fault")
        cluster.stop_node(dead_name, 9)
        time.sleep(20)
        log_message(f"killed {dead_name} 20 s ago; status of {seeds[0]}: {cluster.get_failed_checks(seeds[0])}")
        failure_count = sum(run_gateway(cluster.ports[seeds[index % len(seeds)]]) != 0 for index in range(RUN_COUNT))
        range_counts = {
            name: sum(ports[0] == dead_port for ports in get_replica_ports(cluster.ports[name])) for name in names
        }
        log_message(f"ranges of {len(table)} whose primary is {dead_name}, by answering node: {range_counts}")
    failures = [f"{name} lists the dead {dead_name} first" for name in seeds if range_counts[name]]
    if failure_count:
        failures.append(f"{failure_count} of {RUN_COUNT} gateway runs failed with one of {NODE_COUNT} nodes down")
    return failures


if __name__ == "__main__":
    run_main(run_scenario)
