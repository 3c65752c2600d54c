#!/usr/bin/env python3
"""A node whose disk is slower than its peers', but keeps up, must get a share again after an outage (M10).

Every sync of n3 takes 100 ms. It is a member without an absence under the script's writes. It is then down until its
copies are restored, and returns with the same disk. --control omits the sync delay. node.absence_timeout_ms is 40 s.
"""
import itertools
import signal

from harness.membership_support import NamedHostCluster
from harness.scenario import IS_CONTROL, build_keys, log_message, require_precondition, run_main, wait_until, write_keys
from harness.storage_faults import SYNC, FaultyDisk

SYNC_DELAY_US = 100_000
READMISSION_TIMEOUT_S = 60


def run_scenario():
    with NamedHostCluster(["node.absence_timeout_ms=40000"]) as cluster:
        disk, batch_indexes = FaultyDisk(cluster, "n3"), itertools.count()
        cluster.form_cluster(4, timeout_s=90)
        if not IS_CONTROL:
            disk.set_fault(SYNC, 0, delay_us=SYNC_DELAY_US)

        def write_and_count_partitions():
            write_keys(cluster.ports["n0"], build_keys(f"batch{next(batch_indexes)}-", 10))
            return next(row["partition_count"] for row in cluster.get_status()["nodes"] if row["name"] == "n3")

        require_precondition(not wait_until(lambda: write_and_count_partitions() < 24, 20), "n3 does not keep up")
        require_precondition(not cluster.get_status()["absences"], "n3 is absent before its outage")
        log_message(f"before the outage, n3 has 24 partitions and no absence; checks: {cluster.get_failed_checks()}")
        cluster.stop_node("n3", signal.SIGKILL)
        require_precondition(wait_until(lambda: write_and_count_partitions() == 0, 90), "n3 was not restored")
        cluster.start_nodes(["n3"])
        log_message("n3 has returned")
        if wait_until(lambda: write_and_count_partitions() > 0, READMISSION_TIMEOUT_S):
            return []
        log_message(cluster.run_cli("n0", "status")[1])
        log_message(cluster.run_cli("n0", "node", "add", "n3"))
        is_added = wait_until(lambda: write_and_count_partitions() > 0, 10)
        return [f"{READMISSION_TIMEOUT_S} s after its return, n3 has no partitions; after `node add`: {is_added=}"]


run_main(run_scenario)
