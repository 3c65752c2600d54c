#!/usr/bin/python3
"""`node replace --with` removes the old node by force if it does not answer (docs/membership.md).

n2 is destroyed while `weir node replace n2 --with spare` moves its partitions. The runbook's command for a
host that is gone is the same one, and must finish the replacement.
"""
import signal

from lib.cluster import Cluster
from lib.harness import build_keys, log_message, require_precondition, run_main, wait_until, write_keys

REPLACE_COMMAND = ("node", "replace", "n2", "--with", "spare")


def run_scenario():
    with Cluster() as cluster:
        cluster.form_cluster(3)
        write_keys(cluster.ports["n0"], build_keys("vehicle", 1000))
        cluster.assign_port("spare", 3)
        cluster.start_nodes(["spare"])
        require_precondition(wait_until(lambda: cluster.get_status()["unjoined_nodes"], 30), "spare was not discovered")
        exit_status, output = cluster.run_cli("n0", *REPLACE_COMMAND)
        cluster.stop_node("n2", signal.SIGKILL)
        require_precondition(exit_status == 0 and "by force" not in output, f"unexpected first replace: {output}")
        require_precondition(
            not wait_until(lambda: "n2" not in cluster.get_node_states("n0"), 20), "n2 had left before it was destroyed"
        )
        exit_status, output = cluster.run_cli("n0", *REPLACE_COMMAND)
        log_message(f"repeated command: exit status {exit_status}: {output.splitlines()[0]}")
        if not wait_until(lambda: "n2" not in cluster.get_node_states("n0"), 60):
            return [f"n2 is still a member 60 s after the repeated command: {cluster.get_node_states('n0')}"]
        return []


run_main(run_scenario)
