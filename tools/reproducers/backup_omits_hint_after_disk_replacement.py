#!/usr/bin/env python3
"""A backup and `replication wait` exit with 0, and lack HINTED writes whose one copy is on a node that is down.

Two of six nodes are cut off, and acknowledge writes with HINTED. Both stop, and the network heals. The first returns
with an empty disk, as the runbook says. The commands must fail until the second has returned, or include the writes.
--control keeps the first node's disk.
"""
import itertools
import time

from lib.backup_support import Link, compare_values, read_values, share_secrets, write_until_acknowledged
from lib.cluster import Cluster
from lib.harness import IS_CONTROL, build_keys, log_message, require_precondition, run_main, wait_until
from lib.namespaces import NamespaceCluster, enter_private_namespaces


def select_pair(cluster, replica_sets):
    """Return two nodes that are not replicas of one partition, so that every partition keeps a quorum."""
    pairs = itertools.combinations(cluster.members, 2)
    pair = next((it for it in pairs if not any(set(it) <= set(nodes) for nodes in replica_sets)), None)
    require_precondition(pair, "every two nodes share a partition")
    return pair


def run_scenario():
    with NamespaceCluster(6, 8) as primary, Cluster() as standby, Link(primary, standby) as link:
        share_secrets(standby)
        primary.form_ring()
        standby.form_cluster(3, 8, 90)
        link.start_process()
        link.require_wait()
        replicas = primary.locate_replicas(0, build_keys("vehicle", 400))
        erased, stopped = select_pair(primary, replicas.values())
        others = [node for node in primary.members if node not in (erased, stopped)]
        keys = [key for key, nodes in replicas.items() if stopped not in nodes]
        expected = {key: [b"report"] for key in keys}
        primary.block_links([erased, stopped], others)
        time.sleep(3)
        commands = [("KV.PUT", key, "report", "WRITER", "w", "SEQ", 1) for key in keys]
        write_until_acknowledged(primary, stopped, commands, ("HINTED",))
        primary.kill_node(erased)
        primary.kill_node(stopped)
        primary.unblock_links()
        if not IS_CONTROL:
            primary.replace_data_directory(erased)
        require_precondition(primary.start_node(erased), f"n{erased} did not start")
        time.sleep(20)
        log_message(primary.run_cli(others[0], "status")[1])
        failures = []
        exit_status, output = link.run_wait(30)
        log_message(f"wait exited with {exit_status}: {output}")
        if exit_status == 0:
            failures += compare_values("standby after wait", read_values(standby, "n0", keys), expected)
        link.kill_process()
        directory = primary.directory / "backup"
        exit_status, output = primary.run_cli(others[0], "backup", "--dir", directory, "--timeout", 30)
        log_message(f"backup exited with {exit_status}: {output}")
        if exit_status == 0:
            standby.require_cli("n0", "restore", "--dir", directory)
            failures += compare_values("restored backup", read_values(standby, "n0", keys), expected)
        primary.start_node(stopped)
        is_delivered = wait_until(lambda: read_values(primary, others[0], keys) == expected, 60)
        require_precondition(is_delivered, f"the primary lacks the writes 60 s after the return of n{stopped}")
        log_message(f"the primary has all writes after the return of n{stopped}")
        return failures


enter_private_namespaces()
run_main(run_scenario)
