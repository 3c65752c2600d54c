#!/usr/bin/env python3
"""An acknowledged loss must not be reported again when one node is restored to a snapshot from before the acknowledgement.

The node has given a lost partition to an added node before the snapshot. --control adds no node.
"""
import shutil
import signal
import sys
import time

from lib.cluster import Cluster, delete_evidence
from lib.harness import build_keys, log_message, require_precondition, run_main, wait_until, write_keys


def run_scenario():
    with Cluster() as cluster:

        def wait_for_checks(checks):
            time.sleep(4)
            return wait_until(
                lambda: cluster.get_failed_checks() == checks and not cluster.get_metric("n0", "weir_ring_transfers"),
                45,
            )

        cluster.form_cluster(3, 16)
        write_keys(cluster.ports["n0"], build_keys("key", 200))
        time.sleep(6)
        for name in ["n1", "n2"]:
            cluster.stop_node(name, signal.SIGKILL)
            shutil.rmtree(cluster.directory / name)
        cluster.start_nodes(["n1", "n2"])
        require_precondition(wait_for_checks(["DATA_LOSS"]), "no DATA_LOSS")
        if "--control" not in sys.argv:
            cluster.assign_port("n3", 3)
            cluster.start_nodes(["n3"])
            time.sleep(2)
            log_message(cluster.run_cli("n0", "node", "add", "n3"))
            require_precondition(wait_for_checks(["DATA_LOSS"]), "the transfers did not finish")
        cluster.stop_node("n1")
        shutil.copytree(cluster.directory / "n1", cluster.directory / "snapshot")
        cluster.start_nodes(["n1"])
        wait_for_checks(["DATA_LOSS"])
        log_message(cluster.run_cli("n0", "repair", "acknowledge-loss"))
        require_precondition(wait_for_checks([]), "not healthy after the acknowledgement")
        cluster.stop_node("n1")
        delete_evidence(cluster.directory / "n1")
        shutil.rmtree(cluster.directory / "n1")
        shutil.copytree(cluster.directory / "snapshot", cluster.directory / "n1")
        cluster.start_nodes(["n1"])
        return [] if wait_for_checks([]) else [str(cluster.get_status()["health"])]


run_main(run_scenario)
