#!/usr/bin/env python3
"""`replication wait` must not succeed for a standby that lacks keys after a rollback of all disks (docs/replication.md).

Two of the standby's five nodes are down, so some partitions have no quorum. Snapshots of all disks are taken during that
outage, and the link then copies keys to the other partitions. The standby returns to the snapshots with all five nodes.
--control takes the snapshots and copies the keys with only one node down.
"""
import shutil
import signal
import time

from lib.backup_support import Link, compare_values, read_values, write_until_acknowledged
from lib.cluster import Cluster, delete_evidence
from lib.harness import IS_CONTROL, build_keys, log_message, require_precondition, run_main, wait_until


def run_scenario():
    with Cluster() as primary, Cluster(port_offset=16) as standby, Link(primary, standby) as link:
        primary.form_cluster(3, 8, 90)
        nodes = standby.form_cluster(5, 8, 90)
        link.start_process()
        link.require_wait()
        keys = build_keys("vehicle", 500)
        stopped_nodes = sorted(standby.locate_replicas("n0", keys[:1])[keys[0]])[: 1 if IS_CONTROL else 2]
        running_nodes = [node for node in nodes if node not in stopped_nodes]
        standby.stop_nodes(stopped_nodes, signal.SIGKILL)
        time.sleep(5)
        for node in running_nodes:
            standby.pause_node(node)
        for node in nodes:
            shutil.copytree(standby.get_data_directory(node), standby.directory / f"{node}-snapshot")
        for node in running_nodes:
            standby.resume_node(node)
        time.sleep(5)
        write_until_acknowledged(primary, "n0", [("KV.PUT", key, "report", "WRITER", "w", "SEQ", 1) for key in keys])
        require_precondition(wait_until(lambda: link.count_sent_keys() > 0, 30), "the link has sent no key")
        time.sleep(10)
        log_message(f"the link has sent {link.count_sent_keys()} keys")
        standby.stop_nodes(running_nodes, signal.SIGKILL)
        for node in nodes:
            shutil.rmtree(standby.get_data_directory(node))
            (standby.directory / f"{node}-snapshot").rename(standby.get_data_directory(node))
            delete_evidence(standby.get_data_directory(node))
        standby.start_nodes(nodes)
        require_precondition(wait_until(standby.is_healthy, 90), f"not HEALTHY: {standby.get_failed_checks()}")
        exit_status, output = link.run_wait(60)
        log_message(f"wait exited with {exit_status}: {output}")
        log_message(f"the link copied all keys again: {'all keys again' in link.log_path.read_text()}")
        if exit_status != 0:
            return [f"wait exited with {exit_status}"]
        return compare_values("standby", read_values(standby, "n0", keys), {key: [b"report"] for key in keys})


run_main(run_scenario)
