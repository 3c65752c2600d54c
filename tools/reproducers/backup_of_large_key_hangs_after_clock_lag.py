#!/usr/bin/env python3
"""A backup must copy a key of several large siblings after two rebooted nodes have acknowledged a write on their own.

Their stamp clocks lag by the outage, and every later peer frame then ends with a trailer.
--control restarts the two nodes beside the third, so that no clock lags.
"""
import signal
import time

from lib.cluster import Cluster, delete_evidence
from lib.harness import IS_CONTROL, require_precondition, run_main, wait_until
from lib.operator_tools import require_ok

PAIR = ["n0", "n1"]


def run_scenario():
    with Cluster() as cluster:
        cluster.form_cluster(3, 4)
        require_ok(cluster.ports["n0"], [("KV.PUT", "large", it * 900_000, "WRITER", it, "SEQ", 1) for it in "abc"])
        cluster.stop_nodes(PAIR, signal.SIGKILL)
        for node in PAIR:
            delete_evidence(cluster.get_data_directory(node))
        time.sleep(15)
        if not IS_CONTROL:
            cluster.pause_node("n2")
        cluster.start_nodes(PAIR)
        write = ("KV.PUT", "report", "value", "WRITER", "vehicle", "SEQ", 1, "TTL", 3600)
        require_precondition(
            wait_until(lambda: cluster.execute_command("n0", *write) in ("OK", "HINTED"), 30), "no acknowledgement"
        )
        cluster.resume_node("n2")
        cluster.require_cli("n0", "status", "--wait", "--timeout", 90)
        require_precondition(IS_CONTROL or "a clock that lagged" in cluster.read_log("n2"), "no clock has lagged")
        exit_status, output = cluster.run_cli("n0", "backup", "--dir", cluster.directory / "backup", "--timeout", 30)
        return [f"weir backup exited with {exit_status}: {output[-300:]}"] if exit_status else []


run_main(run_scenario)
