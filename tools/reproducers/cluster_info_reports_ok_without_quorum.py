#!/usr/bin/env python3
"""CLUSTER INFO reports cluster_state:ok on a node that can serve no write and no quorum read.

Two of three nodes are killed. Health checks such as Spring Boot's read cluster_state, so they stay UP.
--control kills one node: all requests succeed, and cluster_state:ok is correct.
"""
import signal
import sys

from harness.cluster import Cluster
from harness.scenario import (
    build_keys,
    execute_commands,
    log_message,
    read_keys,
    require_precondition,
    run_main,
    wait_until,
    write_keys,
)

DETECTION_TIMEOUT_S = 30


def get_cluster_info(port):
    reply = execute_commands(port, [("CLUSTER", "INFO")])[0]
    if isinstance(reply, str):
        return {"cluster_state": reply}
    return dict(line.split(":", 1) for line in reply.decode().splitlines())


def run_scenario():
    is_control = "--control" in sys.argv
    with Cluster() as cluster:
        cluster.form_cluster(3)
        port = cluster.ports["n0"]
        require_precondition(
            get_cluster_info(port)["cluster_state"] == "ok", "cluster_state is not ok before the fault"
        )
        for name in ["n1"] if is_control else ["n1", "n2"]:
            cluster.stop_node(name, signal.SIGKILL)
        wait_until(lambda: get_cluster_info(port)["cluster_state"] != "ok", DETECTION_TIMEOUT_S)
        keys = build_keys("vehicle", 200)
        write_counts, read_counts, info = write_keys(port, keys), read_keys(port, keys), get_cluster_info(port)
        summary = (
            f"cluster_state:{info['cluster_state']} and cluster_slots_fail:{info.get('cluster_slots_fail')} "
            f"with writes {write_counts} and reads {read_counts}"
        )
        log_message(summary)
        is_available = bool({"OK", "HINTED"} & write_counts.keys())
        require_precondition(is_available == is_control, f"unexpected write replies: {write_counts}")
        return [] if (info["cluster_state"] == "ok") == is_available else [summary]


run_main(run_scenario)
