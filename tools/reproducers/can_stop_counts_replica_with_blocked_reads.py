#!/usr/bin/env python3
"""`weir host can-stop` counts a replica whose disk reads all block, so the stop that it permits fails quorum reads (M19).

`weir status` reports DISK_ERROR for n2, but its state stays `healthy`, which is all that can-stop looks at. The control
leaves the disk fault out. Default settings, except for small caches.
"""
import time

from harness.membership_support import NamedHostCluster
from harness.scenario import (
    IS_CONTROL,
    build_keys,
    log_message,
    read_keys,
    require_precondition,
    run_main,
    wait_until,
    write_keys,
)
from harness.storage_faults import BLOCK, READ, FaultyDisk


def run_scenario():
    with NamedHostCluster() as cluster:
        disk = FaultyDisk(cluster, "n2")
        cluster.form_cluster(3, timeout_s=90)
        port = cluster.ports["n0"]
        keys = build_keys("vehicle", 30_000)  # 30 MB, so the first keys leave the value cache of 8 MiB.
        require_precondition(set(write_keys(port, keys)) <= {"OK", "HINTED"}, "not every write was acknowledged")
        cluster.require_cli("n0", "status", "--wait", "--timeout", 90)
        if not IS_CONTROL:
            disk.set_fault(READ, BLOCK)

            def has_disk_error():
                read_keys(port, keys[:200])
                return "DISK_ERROR" in cluster.get_failed_checks()

            require_precondition(wait_until(has_disk_error, 60, 1), "no DISK_ERROR within 60 s")
        require_precondition(read_keys(port, keys[200:400]) == {"present": 200}, "reads fail before the stop")
        log_message(f"checks {cluster.get_failed_checks()}, states {cluster.get_node_states('n0')}")
        may_stop = wait_until(lambda: cluster.run_cli("n0", "host", "can-stop", "n1")[0] == 0, 15, 1)
        log_message(f"can-stop n1: {cluster.run_cli('n0', 'host', 'can-stop', 'n1')}")
        if not may_stop:
            return []
        cluster.stop_node("n1")
        time.sleep(3)
        counts = read_keys(port, keys[400:1400])
        log_message(f"quorum reads with n1 stopped: {counts}")
        return [] if counts == {"present": 1000} else [f"can-stop exited with 0, and quorum reads then gave {counts}"]


run_main(run_scenario)
