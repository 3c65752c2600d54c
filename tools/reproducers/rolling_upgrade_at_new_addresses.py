#!/usr/bin/env python3
"""Each node of release 0.3.0 restarts on this release at another port. Each must rejoin without a command."""

from lib.cluster import Cluster
from lib.harness import LAUNCHER, build_keys, build_put, read_keys, run_main
from lib.operator_tools import get_last_launcher, require_ok


def run_scenario():
    with Cluster(launcher=get_last_launcher()) as cluster:
        names = cluster.form_cluster(5)
        keys = build_keys("vehicle", 1000)
        require_ok(cluster.ports["n0"], [build_put(key) for key in keys])
        cluster.launcher = LAUNCHER
        for port_index, name in enumerate(names, len(names)):
            cluster.stop_node(name)
            cluster.assign_port(name, port_index)
            cluster.start_nodes([name])
            exit_status, output = cluster.run_cli(name, "status", "--wait", "--timeout", 60)
            if exit_status:
                return [f"{name} did not rejoin: {output}"]
        counts = read_keys(cluster.ports["n0"], keys)
        return [] if counts == {"present": len(keys)} else [f"quorum reads: {counts}"]


run_main(run_scenario)
