#!/usr/bin/env python3
"""Automatic restoration must not start if a target would become over 80% full (M11).

Of four nodes, n3 has a volume of 512 MiB. One hash tag with 450 MB of values is on n0, n1 and n2. n2 dies, and n3 is the
only possible target. It must stay under 80%. --control spreads 250 MB over all partitions.
node.absence_timeout_ms=15000 shortens the wait. Needs a mount namespace.
"""
import os
import shutil
import signal
import subprocess
import time

from harness.cluster import Cluster
from harness.reports_support import write_until_ok
from harness.scenario import IS_CONTROL, build_keys, log_message, require_precondition, run_main, wait_until, write_keys
from harness.volumes import enter_mount_namespace

VOLUME_MIB = 512


def run_scenario():
    with Cluster(["node.absence_timeout_ms=15000"]) as cluster:
        volume = cluster.get_data_directory("n3")
        volume.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={VOLUME_MIB}m", "tmpfs", volume], check=True)
        try:
            nodes = [f"n{index}" for index in range(4)]
            for index, node in enumerate(nodes):
                cluster.assign_port(node, index)
            cluster.start_nodes(nodes)
            cluster.require_cli("n0", "cluster", "init", "--expect-nodes", 4, "--partitions", 32)
            require_precondition(
                wait_until(lambda: set(cluster.get_failed_checks()) <= {"DISK_FULL"}, 90), "the cluster did not form"
            )
            tag = next(
                key
                for key, replicas in cluster.locate_replicas("n0", build_keys("tag", 100)).items()
                if "n3" not in replicas
            )
            keys = build_keys(tag, 2500) if IS_CONTROL else build_keys(f"{{{tag}}}", 4500)
            value = os.urandom(100_000)
            write_until_ok(cluster, "n0", [("KV.PUT", key, value, "WRITER", "w", "SEQ", 1) for key in keys], 10)

            def get_used_percent():
                return 100 * shutil.disk_usage(volume).used // (VOLUME_MIB << 20)

            time.sleep(5)
            log_message(f"before the failure, n3 is {get_used_percent()}% full")
            require_precondition(get_used_percent() <= 80, "n3 is over 80% full before the failure")
            cluster.stop_node("n2", signal.SIGKILL)
            is_overfilled = wait_until(lambda: get_used_percent() > 80, 90, 1)
            time.sleep(10)
            log_message(
                f"n3 is {get_used_percent()}% full; writes: {write_keys(cluster.ports['n0'], build_keys('later', 500))}"
            )
            log_message(cluster.run_cli("n0", "status")[1])
            return [f"restoration filled n3 to {get_used_percent()}%, and the limit is 80%"] if is_overfilled else []
        finally:
            subprocess.run(["umount", "--lazy", volume])


enter_mount_namespace()
run_main(run_scenario)
