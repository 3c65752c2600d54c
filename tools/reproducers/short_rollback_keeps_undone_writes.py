#!/usr/bin/env python3
"""After all disks return to recent snapshots, no consumer, increment or standby may pass for complete (F2, Y2).

The snapshots are a few seconds old. A consumer and a full backup have read 200 keys that the rollback undoes, so the
consumer must end without them, and an increment must fail. With --standby the rolled-back cluster is the standby that
received those keys, and has them again when `replication wait` succeeds. --control keeps the disks.
"""
import shutil
import signal
import sys
import time

from lib.backup_support import Link, compare_values, read_values, write_until_acknowledged
from lib.cluster import Cluster, delete_evidence
from lib.feed_support import Consumer
from lib.harness import IS_CONTROL, build_keys, require_precondition, run_main, wait_until

KEYS = build_keys("vehicle", 200)


def write_keys(cluster):
    write_until_acknowledged(cluster, "n0", [("KV.PUT", key, "report", "WRITER", "w", "SEQ", 1) for key in KEYS])


def take_snapshots(cluster, nodes):
    """Copy the directories of the running nodes, which are paused meanwhile."""
    for node in nodes:
        cluster.pause_node(node)
    time.sleep(0.2)
    for node in nodes:
        shutil.copytree(cluster.get_data_directory(node), cluster.directory / f"{node}-snapshot")
    for node in nodes:
        cluster.resume_node(node)


def restore_snapshots(cluster, nodes):
    cluster.stop_nodes(nodes, signal.SIGKILL)
    for node in nodes:
        delete_evidence(cluster.get_data_directory(node))
        if not IS_CONTROL:
            shutil.rmtree(cluster.get_data_directory(node))
            (cluster.directory / f"{node}-snapshot").rename(cluster.get_data_directory(node))
    cluster.start_nodes(nodes)
    require_precondition(wait_until(cluster.is_healthy, 90), f"not HEALTHY: {cluster.get_failed_checks()}")


def check_consumer_and_increment(cluster):
    nodes = cluster.form_cluster(3, 8, 90)
    take_snapshots(cluster, nodes)
    write_keys(cluster)
    consumer = Consumer(cluster, "n0", "START")
    require_precondition(consumer.read_until_caught_up(), f"the consumer did not start: {consumer.error}")
    cluster.require_cli("n0", "backup", "--dir", cluster.directory / "full")
    restore_snapshots(cluster, nodes)

    failures = []
    stored_count = sum(1 for values in read_values(cluster, "n0", KEYS).values() if values)
    require_precondition(stored_count == (len(KEYS) if IS_CONTROL else 0), f"the cluster has {stored_count} keys")
    is_caught_up = consumer.read_until_caught_up()
    is_expired = not is_caught_up and consumer.error and consumer.error["error"] == "CURSOREXPIRED"
    if not (is_caught_up and len(consumer.values) == stored_count) and not (is_expired and not IS_CONTROL):
        failures.append(f"the consumer has {len(consumer.values)} keys, and KV.GET {stored_count}: {consumer.error}")
    exit_status, output = cluster.run_cli(
        "n0", "backup", "--dir", cluster.directory / "increment", "--since", cluster.directory / "full"
    )
    if (exit_status == 0) != IS_CONTROL:
        failures.append(f"the increment exited with {exit_status}: {output}")
    return failures


def check_standby(primary):
    with Cluster(port_offset=20) as standby, Link(primary, standby) as link:
        primary.form_cluster(3, 8, 90)
        nodes = standby.form_cluster(3, 8, 90)
        link.start_process()
        link.require_wait()
        take_snapshots(standby, nodes)
        write_keys(primary)
        link.require_wait()
        restore_snapshots(standby, nodes)
        link.require_wait()
        return compare_values("standby", read_values(standby, "n0", KEYS), {key: [b"report"] for key in KEYS})


def run_scenario():
    with Cluster() as cluster:
        return check_standby(cluster) if "--standby" in sys.argv else check_consumer_and_increment(cluster)


run_main(run_scenario)
