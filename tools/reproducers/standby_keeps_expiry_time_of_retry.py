#!/usr/bin/env python3
"""A standby keeps the times of a retry for ever, and serves the value after the primary has expired it.

n0 and n1 of five nodes are cut off, and store the first attempt of each write. A retry gets OK on the other nodes 20 s
later, and the link copies it. After healing, the primary has the first attempt's timestamp and expiry time.
The standby must agree once `replication wait` succeeds. --control leaves the first attempt out.
"""
import time

from lib.backup_support import Link, compare_values, read_replies, read_values, share_secrets
from lib.backup_support import write_until_acknowledged
from lib.cluster import Cluster
from lib.harness import IS_CONTROL, build_keys, log_message, require_precondition, run_main, wait_until
from lib.namespaces import NamespaceCluster, enter_private_namespaces

MINORITY, MAJORITY = [0, 1], [2, 3, 4]
RETRY_DELAY_S = 20
TTL_S = 60


def read_timestamps(cluster, node, keys):
    return {key: [sibling[3] for sibling in reply[1]] for key, reply in read_replies(cluster, node, keys).items()}


def run_scenario():
    with NamespaceCluster(5, 16) as primary, Cluster() as standby, Link(primary, standby) as link:
        share_secrets(standby)
        primary.form_ring()
        standby.form_cluster(3, 8, 90)
        link.start_process()
        link.require_wait()
        replicas = primary.locate_replicas(0, build_keys("vehicle", 300))
        keys = [key for key, nodes in replicas.items() if len(set(nodes) & set(MINORITY)) == 1]
        commands = [("KV.PUT", key, "report", "WRITER", "w", "SEQ", 1, "TTL", TTL_S) for key in keys]
        primary.block_links(MINORITY, MAJORITY)
        if not IS_CONTROL:
            write_until_acknowledged(primary, 0, commands, ("HINTED",))
        time.sleep(RETRY_DELAY_S)
        write_until_acknowledged(primary, 2, commands)
        require_precondition(
            wait_until(lambda: any(read_values(standby, "n0", keys).values()), 10), "the link copied no retry"
        )
        time.sleep(2)
        primary.unblock_links()
        require_precondition(primary.wait_until_healthy(30), "the primary is not HEALTHY 30 s after healing")
        primary.require_cli(2, "status", "--wait")
        link.require_wait()
        expected = read_timestamps(primary, 2, keys)
        require_precondition(all(expected.values()), f"the values expired before the comparison, with TTL_S={TTL_S}")
        failures = compare_values("timestamps", read_timestamps(standby, "n0", keys), expected)
        require_precondition(
            wait_until(lambda: not any(read_values(primary, 2, keys).values()), 2 * TTL_S), "the values did not expire"
        )
        time.sleep(5)
        log_message("the primary has expired all values 5 s ago")
        return failures + compare_values("expired values", read_values(standby, "n0", keys), {key: [] for key in keys})


enter_private_namespaces()
run_main(run_scenario)
