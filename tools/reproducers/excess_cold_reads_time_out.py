#!/usr/bin/env python3
"""Reads of a Java client beyond the disks' capacity must be refused, as excess writes are, and few may time out.

Three restarted nodes take 4 ms for each disk read. The client starts 6,000 reads of uncached keys at once.

--control  starts 300.
"""
from harness.clients_java import JavaClient, build_driver_keys
from harness.cluster import Cluster
from harness.scenario import IS_CONTROL, log_message, read_keys, require_precondition, run_main, write_keys
from harness.storage_faults import READ, FaultyDisk

READ_COUNT = 300 if IS_CONTROL else 6000
READ_DELAY_US = 4000


def run_scenario():
    with Cluster() as cluster:
        disks = [FaultyDisk(cluster, f"n{index}") for index in range(3)]
        nodes = cluster.form_cluster(3)
        keys = build_driver_keys("key", 30_000)
        require_precondition(write_keys(cluster.ports["n0"], keys) == {"OK": len(keys)}, "not every write got OK")
        cluster.stop_nodes(nodes)
        cluster.start_nodes(nodes)
        cluster.require_cli("n0", "status", "--wait")
        for disk in disks:
            disk.set_fault(READ, 0, delay_us=READ_DELAY_US)
        log_message(f"an ordered pipeline: {read_keys(cluster.ports['n0'], keys[10_000:12_000])}")
        with JavaClient(cluster.directory, cluster.get_seeds()) as client:
            client.run_operation("get", "absent", 2000)
            counts = client.run_operation("get", "key", READ_COUNT)
    log_message(f"the Java client: {counts}")
    timeout_count = sum(count for result, count in counts.items() if result.endswith("UNAVAILABLE"))
    success_count = counts.get("QUORUM present", 0)
    return [f"{timeout_count} reads timed out, and {success_count} succeeded"] * (2 * timeout_count > success_count)


if __name__ == "__main__":
    run_main(run_scenario)
