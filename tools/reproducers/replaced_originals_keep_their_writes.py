#!/usr/bin/env python3
"""Writes that two forcibly replaced processes acknowledged must become readable after the network heals.

n3 and n4 are cut off from the other three nodes, but reach each other. Copies of their directories replace them with
--accept-data-loss, and the originals then acknowledge writes. --control replaces nothing. Needs root, for network
namespaces.
"""
import time

from lib.harness import IS_CONTROL, build_keys, build_put, log_message, require_precondition, run_main, wait_until
from lib.namespaces import NamespaceCluster, enter_private_namespaces, is_stale_read

ORIGINALS_BY_COPY = {5: 3, 6: 4}


def list_check_codes(cluster):
    return [check["code"] for check in cluster.get_status(0)["health"]]


def replace_originals(cluster):
    for copy_index, index in ORIGINALS_BY_COPY.items():
        cluster.start_node(copy_index, name=f"n{index}")
    time.sleep(5)
    for index in ORIGINALS_BY_COPY.values():
        is_replaced = wait_until(
            lambda: cluster.run_cli(0, "node", "replace", f"n{index}", "--accept-data-loss")[0] == 0, 40, 1
        )
        require_precondition(is_replaced, f"n{index} was not replaced")
    # Two outdated replicas of one partition are reported as DATA_LOSS.
    is_recovered = wait_until(lambda: set(list_check_codes(cluster)) <= {"DATA_LOSS"}, 60, 1)
    require_precondition(is_recovered, f"failed checks after the replacements: {cluster.get_status(0)['health']}")


def run_scenario():
    with NamespaceCluster(5) as cluster:
        cluster.form_ring()
        keys = build_keys("vehicle", 500)
        for copy_index, index in ORIGINALS_BY_COPY.items():
            cluster.kill_node(index)
            cluster.copy_data_directory(index, f"n{copy_index}")
            cluster.start_node(index)
            require_precondition(cluster.wait_until_healthy(60), f"not healthy after the restart of n{index}")
        cluster.block_links([3, 4], [0, 1, 2, *ORIGINALS_BY_COPY])
        if IS_CONTROL:
            time.sleep(5)
        else:
            replace_originals(cluster)
        replies = cluster.execute_pipeline(3, [build_put(key) for key in keys])
        keys = [key for key, reply in zip(keys, replies) if reply in ("OK", "HINTED")]
        require_precondition({"OK", "HINTED"} <= {str(reply) for reply in replies}, "the originals did not write")
        cluster.unblock_links()

        def count_missing_writes():
            reads = cluster.execute_pipeline(0, [("KV.GET", key) for key in keys])
            return sum(not isinstance(reply, list) or is_stale_read(reply, 1) for reply in reads)

        wait_until(lambda: count_missing_writes() == 0, 65, 1)
        missing_count = count_missing_writes()
        log_message(f"{missing_count} of {len(keys)} acknowledged writes are missing")
        if missing_count:
            return [f"{missing_count} of {len(keys)} acknowledged writes are missing 65 s after the network healed"]
        exit_code, output = cluster.run_cli(0, "repair", "verify")[:2]
        if exit_code and not wait_until(lambda: cluster.run_cli(0, "repair", "verify")[0] == 0, 30, 2):
            return [f"the replicas did not converge: {output}"]
        return []


if __name__ == "__main__":
    enter_private_namespaces()
    run_main(run_scenario)
