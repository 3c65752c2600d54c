#!/usr/bin/env python3
"""With one of four nodes down, a backup of a cluster of 0.4.0 must succeed although spare copies wait for that node.

It needs WEIR_0_4_0_LAUNCHER. --control leaves the node running.
"""
import os
import signal
import time

from lib.backup_support import run_weir, write_until_acknowledged
from lib.cluster import Cluster
from lib.harness import IS_CONTROL, build_keys, build_put, require_precondition, run_main


def run_scenario():
    require_precondition("WEIR_0_4_0_LAUNCHER" in os.environ, "set WEIR_0_4_0_LAUNCHER")
    with Cluster(launcher=os.environ["WEIR_0_4_0_LAUNCHER"]) as cluster:
        nodes = cluster.form_cluster(4, 8, 90)
        if not IS_CONTROL:
            cluster.stop_nodes(nodes[-1:], signal.SIGKILL)
        time.sleep(3)
        write_until_acknowledged(cluster, "n0", [build_put(key) for key in build_keys("vehicle", 200)])
        address = "%s:%d" % cluster.get_address("n0")
        exit_status, output = run_weir(
            "backup", "--dir", cluster.directory / "backup", "--host", address, "--timeout", 20
        )
        return [f"backup exited with {exit_status}: {output}"] if exit_status else []


run_main(run_scenario)
