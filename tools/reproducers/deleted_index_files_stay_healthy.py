#!/usr/bin/env python3
"""A node whose index tables were deleted while it runs must not count as a healthy copy (a variant of ST-4).

After a checkpoint, store/index/*.sst of n1 are deleted. Within 45 s n1 must stop or fail a health check, or else it
must still hold its data after a restart. --control deletes nothing.
"""
import time

from lib.cluster import Cluster
from lib.harness import (
    IS_CONTROL,
    build_keys,
    log_message,
    read_keys,
    require_precondition,
    run_main,
    wait_until,
    write_keys,
)
from lib.storage_support import list_exited_nodes, try_command


def run_scenario():
    with Cluster() as cluster:
        cluster.form_cluster(3)
        port, index_directory = cluster.ports["n0"], cluster.directory / "n1/store/index"
        write_keys(port, build_keys("old", 5000))
        require_precondition(wait_until(lambda: list(index_directory.glob("0*.sst")), 60), "no checkpoint")
        time.sleep(3)
        for path in [] if IS_CONTROL else list(index_directory.glob("*.sst")):
            path.unlink()
        if wait_until(lambda: list_exited_nodes(cluster) or "DISK_ERROR" in cluster.get_failed_checks(), 45):
            return []
        log_message(f"failed checks after 45 s: {cluster.get_failed_checks()}")
        cluster.stop_node("n2")
        keys = build_keys("new", 1000)
        log_message(f"writes with n2 down: {write_keys(port, keys)}")
        cluster.stop_node("n1")
        cluster.start_node("n1")
        wait_until(lambda: "n1" in list_exited_nodes(cluster) or try_command(cluster.ports["n1"], "PING") == "PONG", 60)
        if "n1" in list_exited_nodes(cluster):
            return [
                f"n1 acknowledged writes without a DISK_ERROR, and cannot start: {list_exited_nodes(cluster)['n1']}"
            ]
        counts = read_keys(cluster.ports["n1"], keys, "KV.LOCAL")
        return [] if counts == {"present": len(keys)} else [f"n1 lacks writes: {counts}"]


run_main(run_scenario)
