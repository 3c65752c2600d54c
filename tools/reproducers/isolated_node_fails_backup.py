#!/usr/bin/env python3
"""One node that is cut off from its peers, but reachable by the command, fails a backup of an idle cluster (K3).

No write ever gets HINTED, and all have three copies. The first replica of partition 0 is cut off from the four other
nodes, and is the --host. With --partial it is cut off from two nodes only, and --host is a node that reaches all.
--control cuts off and selects nodes in the same way, but around a node that is no replica of partition 0.
--link also runs `replication wait`.
"""
import sys
import time

from lib.backup_support import Link, run_weir, share_secrets, write_until_acknowledged
from lib.cluster import Cluster
from lib.harness import IS_CONTROL, build_keys, build_put, log_message, run_main
from lib.namespaces import NamespaceCluster, enter_private_namespaces

TIMEOUT_S = 20


def take_backup(cluster, name, node):
    address = "%s:%d" % cluster.get_address(node)
    arguments = ["backup", "--dir", cluster.directory / name, "--host", address, "--timeout", TIMEOUT_S]
    exit_status, output = run_weir(*arguments, timeout_s=120)
    log_message(f"backup {name} through n{node} exited with {exit_status}: {output[-400:]}")
    return [] if exit_status == 0 else [f"backup {name} through n{node} exited with {exit_status}"]


def run_scenario():
    with NamespaceCluster(5, 8) as cluster, Cluster() as standby, Link(cluster, standby) as link:
        cluster.form_ring()
        if "--link" in sys.argv:
            share_secrets(standby)
            standby.form_cluster(3, 8, 90)
            link.start_process()
            link.require_wait()
        write_until_acknowledged(cluster, 0, [build_put(key) for key in build_keys("vehicle", 500)])
        cluster.require_cli(0, "status", "--wait")
        replicas = [int(name[1:]) for name in cluster.call_api(0, "/v1/backup/layout")["replicas"][0]]
        isolated = min(set(cluster.members) - set(replicas)) if IS_CONTROL else replicas[0]
        others = sorted(set(cluster.members) - {isolated}, key=lambda node: node in replicas)
        is_partial = "--partial" in sys.argv
        cluster.block_links([isolated], others[:2] if is_partial else others)
        log_message(f"partition 0 has replicas {replicas}; blocked links: {sorted(cluster.blocked_links)}")
        time.sleep(8)
        host = others[-1] if is_partial else isolated
        failures = take_backup(cluster, "backup", host)
        if link.process:
            exit_status, output = link.run_wait(2 * TIMEOUT_S)
            log_message(f"wait exited with {exit_status}: {output}")
            failures += [f"replication wait exited with {exit_status}"] if exit_status else []
        return failures


enter_private_namespaces()
run_main(run_scenario)
