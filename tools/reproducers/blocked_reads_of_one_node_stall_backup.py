#!/usr/bin/env python3
"""One node whose disk reads block makes a full backup wait 20 s for each page, although every partition has a healthy quorum.

The backup of 30,000 keys must end within 60 s, or 10 times its duration without the fault. --control blocks no read.
storage.checkpoint_interval_ms=3000 only shortens the time until the keys are in the index files.
"""
import time

from harness.backup_support import run_weir, write_until_acknowledged
from harness.cluster import Cluster
from harness.scenario import IS_CONTROL, build_keys, build_put, log_message, require_precondition, run_main, wait_until
from harness.storage_faults import BLOCK, READ, FaultyDisk


def run_scenario():
    with Cluster(["storage.checkpoint_interval_ms=3000"]) as cluster:
        disk = FaultyDisk(cluster, "n1")
        cluster.form_cluster(3, 32, 90)
        write_until_acknowledged(cluster, "n0", [build_put(key) for key in build_keys("vehicle", 30000)])
        start_s = time.monotonic()
        cluster.require_cli("n0", "backup", "--dir", cluster.directory / "baseline")
        baseline_s = time.monotonic() - start_s
        require_precondition(baseline_s < 15, f"the backup without a fault took {baseline_s:.0f} s")
        time.sleep(7)
        cluster.stop_node("n1")
        cluster.start_nodes(["n1"])
        require_precondition(wait_until(cluster.is_healthy, 90), "the cluster is not HEALTHY after the restart of n1")
        if not IS_CONTROL:
            disk.set_fault(READ, BLOCK)
        timeout_s = max(60, 10 * baseline_s)
        address = "%s:%d" % cluster.get_address("n0")
        exit_status, output = run_weir(
            "backup", "--dir", cluster.directory / "second", "--host", address, timeout_s=timeout_s
        )
        last_line = output.splitlines()[-1] if output else ""
        log_message(
            f"baseline {baseline_s:.1f} s; exit status {exit_status}: {last_line}; {cluster.get_node_states('n0')}"
        )
        return [] if exit_status == 0 else [f"the backup did not end within {timeout_s:.0f} s: {last_line}"]


run_main(run_scenario)
