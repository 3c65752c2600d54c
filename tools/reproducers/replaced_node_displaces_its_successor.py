#!/usr/bin/env python3
"""A node that `weir node replace NAME` has replaced takes its name back while its successor is down.

n2 is replaced by an empty n2 at another address. Later only n1 and that successor run, and acknowledge writes. Both
stop, and the disk of n1 is destroyed. All hosts start again, the replaced one too, and the successor last. One disk was
destroyed and no command accepted data loss, so no quorum read may miss a write. All settings are the defaults.

--control leaves the replaced node stopped.
--restart-only has no fault: it restarts the successor while the replaced node runs. The successor must rejoin.
"""
import shutil
import signal
import sys
import time

from lib.cluster import Cluster
from lib.harness import (
    IS_CONTROL,
    build_keys,
    build_put,
    execute_commands,
    log_message,
    read_keys,
    require_precondition,
    run_main,
    wait_until,
)


def get_recorded_port(cluster):
    return int(
        next(node for node in cluster.get_status()["nodes"] if node["name"] == "n2")["address"].rpartition(":")[2]
    )


def run_scenario():
    with Cluster() as cluster, Cluster() as successor:
        cluster.form_cluster(5)
        port, original_port = cluster.ports["n0"], cluster.ports["n2"]
        cluster.stop_node("n2", signal.SIGKILL)
        successor.ports = {**cluster.ports, "n2": cluster.base_port + 24}
        successor.start_nodes(["n2"])
        require_precondition(
            wait_until(lambda: cluster.run_cli("n0", "node", "replace", "n2")[0] == 0, 60, 2),
            "node replace was refused for 60 s",
        )
        cluster.require_cli("n0", "status", "--wait", "--timeout", 90)
        keys = []
        if "--restart-only" in sys.argv:
            cluster.start_nodes([] if IS_CONTROL else ["n2"])
            time.sleep(15)
            log_message(cluster.require_cli("n0", "status", "--wait", "--timeout", 30))
            successor.stop_node("n2")
        else:
            cluster.stop_nodes(["n0", "n3", "n4"], signal.SIGKILL)
            candidates = build_keys("vehicle", 2000)
            replies = execute_commands(cluster.ports["n1"], [build_put(key) for key in candidates])
            keys = [key for key, reply in zip(candidates, replies) if reply == "OK"]
            require_precondition(keys, "no write got OK")
            cluster.stop_node("n1", signal.SIGKILL)
            successor.stop_node("n2", signal.SIGKILL)
            shutil.rmtree(cluster.directory / "n1")
            cluster.start_nodes(["n0", "n1", "n3", "n4"] + ([] if IS_CONTROL else ["n2"]))
        wait_until(lambda: get_recorded_port(cluster) == original_port, 30)
        log_message(
            f"the ring lists n2 at port {get_recorded_port(cluster)}; the replaced node has port {original_port}"
        )
        successor.start_nodes(["n2"])
        time.sleep(65)
        counts = read_keys(port, keys)
        log_message(f"quorum reads: {counts}\n{cluster.run_cli('n0', 'status')[1]}")
        failures = []
        if get_recorded_port(cluster) == original_port:
            failures.append("the replaced node is the member n2 again, and its successor cannot rejoin")
        if counts.get("absent"):
            failures.append(
                f"quorum reads miss {counts['absent']} of {len(keys)} OK writes, 65 s after all nodes started"
            )
        return failures


run_main(run_scenario)
