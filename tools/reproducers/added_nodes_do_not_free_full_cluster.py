#!/usr/bin/env python3
"""Adding nodes to a full cluster frees almost nothing on the old nodes, and the cluster stays degraded.

Client writes fill the volumes of NODE_COUNT nodes. The operator follows step 3 of the runbook's "Full disk", and adds
ADDED_NODE_COUNT nodes with large disks. 120 s after the last transfer, with no load, the old nodes must have dropped
the partitions that they gave away, and `weir repair verify` must exit with 0. There is no fault.
Needs unshare, and NODE_COUNT * VOLUME_MIB of memory for tmpfs volumes. --defaults selects the default footprint.

--control adds the nodes while 28% of each volume is free.
"""
import contextlib
import os
import shutil
import subprocess
import sys
import time

from harness.cluster import Cluster
from harness.scenario import build_keys, log_message, read_keys, require_precondition, run_main, wait_until, write_keys
from harness.volumes import VALUE_BYTES, enter_mount_namespace, fill_volumes

NODE_COUNT = int(os.environ.get("NODE_COUNT", 4))
ADDED_NODE_COUNT = int(os.environ.get("ADDED_NODE_COUNT", 2))
VOLUME_MIB = int(os.environ.get("VOLUME_MIB", 800))
OLD_NAMES = [f"n{index}" for index in range(NODE_COUNT)]
NEW_NAMES = [f"n{NODE_COUNT + index}" for index in range(ADDED_NODE_COUNT)]


def get_free_mib(cluster):
    return [shutil.disk_usage(cluster.directory / name).free >> 20 for name in OLD_NAMES]


def get_hint_counts(cluster):
    return [int(cluster.get_metric(name, "weir_hints")) for name in OLD_NAMES]


def is_rebalanced(cluster):
    return cluster.get_metric("n0", "weir_ring_transfers") == 0 and all(
        task["kind"] != "rebalance" for task in cluster.get_status()["tasks"]
    )


def run_scenario():
    with Cluster() as cluster, contextlib.ExitStack() as mounts:
        if "--defaults" in sys.argv:
            cluster.use_default_configuration()
        for name in OLD_NAMES:
            path = cluster.directory / name
            path.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={VOLUME_MIB}m", "tmpfs", path], check=True)
            mounts.callback(subprocess.run, ["umount", "--lazy", path])
        for index, name in enumerate(OLD_NAMES + NEW_NAMES):
            cluster.assign_port(name, index)
        cluster.start_nodes(OLD_NAMES)
        exit_status, output = cluster.run_cli(
            "n0", "cluster", "init", "--expect-nodes", NODE_COUNT, "--partitions", 256
        )
        require_precondition(exit_status == 0, output)
        port = cluster.ports["n0"]
        if "--control" in sys.argv:
            keys = []
            while min(get_free_mib(cluster)) > 0.28 * VOLUME_MIB:
                keys += build_keys(f"report-{len(keys)}", 400)
                write_keys(port, keys[-400:], ttl_s=86400, value_bytes=VALUE_BYTES)
        else:
            keys = fill_volumes(port, "report", 300)
        log_message(f"{len(keys)} keys; free MiB: {get_free_mib(cluster)}")
        cluster.start_nodes(NEW_NAMES)
        exit_status, output = cluster.run_cli("n0", "node", "add", *NEW_NAMES)
        require_precondition(exit_status == 0, output)
        time.sleep(3)
        require_precondition(wait_until(lambda: is_rebalanced(cluster), 300, 2), "transfers remain after 300 s")
        log_message(f"{output}; all have moved; hints: {get_hint_counts(cluster)}")
        failures = []
        if not wait_until(lambda: not any(get_hint_counts(cluster)), 120, 2):
            failures.append(
                f"120 s after the last transfer, the old nodes hold {get_hint_counts(cluster)} hints "
                f"and have {get_free_mib(cluster)} of {VOLUME_MIB} MiB free"
            )
        else:
            time.sleep(60)
        log_message(cluster.run_cli("n0", "status")[1])
        log_message(f"quorum reads: {read_keys(port, keys[::20] + keys[-1000:])}")
        log_message(f"new writes: {write_keys(port, build_keys('new', 3000), value_bytes=VALUE_BYTES)}")
        exit_status, output = cluster.run_cli("n0", "repair", "verify")
        if exit_status != 0:
            failures.append(f"weir repair verify: {output.splitlines()[0]}")
        return failures


enter_mount_namespace()
run_main(run_scenario)
