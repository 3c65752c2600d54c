#!/usr/bin/env python3
"""A clean restart after a repaired corruption counts as the loss of the node's whole disk.

One byte of n0 is corrupted and repaired, and `weir status --wait` passes. n0 then restarts while n1 is stopped.
Quorum reads must work. n1 then returns with an empty directory, which must raise no DATA_LOSS.

--control: no byte is corrupted.
--delay-s N: the time from HEALTHY to the restart. The default of 35 includes a checkpoint, and 0 does not.
"""
import shutil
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
from lib.storage_support import flip_byte, get_option

KEYS = build_keys("key", 1000)
ALL_PRESENT = {"present": len(KEYS)}


def require_healthy_status(cluster):
    exit_status, output = cluster.run_cli("n2", "status", "--wait", "--timeout", 60)
    require_precondition(exit_status == 0, output)


def run_scenario():
    failures = []
    with Cluster() as cluster:
        cluster.form_cluster(3, 16)
        log_message(f"writes: {write_keys(cluster.ports['n0'], KEYS)}")
        require_healthy_status(cluster)
        cluster.stop_node("n0")
        if not IS_CONTROL:
            require_precondition(flip_byte(cluster.directory / "n0", b"key:300/1/") > 0, "n0 lacks key:300")
        cluster.start_nodes(["n0"])
        require_healthy_status(cluster)
        require_precondition(read_keys(cluster.ports["n0"], KEYS, "KV.LOCAL") == ALL_PRESENT, "n0 is not repaired")
        log_message("the cluster is HEALTHY, and n0 holds every value")
        time.sleep(get_option("--delay-s", 35))

        cluster.stop_node("n1")
        cluster.stop_node("n0")
        cluster.start_nodes(["n0"])
        if not wait_until(lambda: read_keys(cluster.ports["n2"], KEYS) == ALL_PRESENT, 20, 1):
            failures.append(f"quorum reads 20 s after a clean restart: {read_keys(cluster.ports['n2'], KEYS)}")

        shutil.rmtree(cluster.directory / "n1")
        cluster.start_nodes(["n1"])
        wait_until(lambda: cluster.get_failed_checks("n2") in ([], ["DATA_LOSS"]), 60)
        log_message(f"checks: {cluster.get_failed_checks('n2')}, reads: {read_keys(cluster.ports['n2'], KEYS)}")
        failures += [str(check)[:330] for check in cluster.get_status("n2")["health"] if check["code"] == "DATA_LOSS"]
    return failures


run_main(run_scenario)
