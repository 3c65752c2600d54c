#!/usr/bin/env python3
"""The slot table of a node without peers must lead a stock cluster client to nodes that can serve it.

One of three nodes loses its peer links. A client takes CLUSTER SLOTS from it, and sends each write to the key's primary.
The links then return and the other two nodes are killed, after which the same kind of client needs its STALE reads.

Needs root, for private network namespaces.
"""
import time

from lib.harness import log_message, run_main
from lib.namespaces import NamespaceCluster, enter_private_namespaces

ISOLATED_INDEX = 2
KEYS = [f"key{index}" for index in range(30)]
DETECTION_DELAY_S = 8


def count_errors(cluster, command, argument):
    table = cluster.execute_command(ISOLATED_INDEX, "CLUSTER", "SLOTS")
    indexes_by_host = {cluster.get_address(index)[0].encode(): index for index in range(3)}
    error_count = 0
    for key in KEYS:
        slot = cluster.execute_command(ISOLATED_INDEX, "CLUSTER", "KEYSLOT", key)
        host = next(primary[0] for first, last, primary, *_ in table if first <= slot <= last)
        try:
            reply = cluster.execute_command(indexes_by_host[host], command, key, argument)
            error_count += isinstance(reply, str) and reply not in ("OK", "HINTED")
        except OSError:
            error_count += 1
    log_message(f"{command}: {error_count} of {len(KEYS)} failed")
    return error_count


def run_scenario():
    enter_private_namespaces()
    with NamespaceCluster(3) as cluster:
        cluster.form_ring()
        cluster.block_links([ISOLATED_INDEX], cluster.members)
        time.sleep(DETECTION_DELAY_S)
        error_counts = {"writes": count_errors(cluster, "KV.PUT", "value")}
        cluster.unblock_links()
        cluster.kill_node(0)
        cluster.kill_node(1)
        time.sleep(DETECTION_DELAY_S)
        error_counts["STALE reads"] = count_errors(cluster, "KV.GET", "STALE")
    return [f"{count} of {len(KEYS)} {kind} failed" for kind, count in error_counts.items() if count > 0]


if __name__ == "__main__":
    run_main(run_scenario)
