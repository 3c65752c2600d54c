#!/usr/bin/env python3
"""A large key must stay readable while one replica lacks it and the other two read their disks slowly.

n2 restarts with an empty disk. Each disk read of n0 and n1 takes DELAY_MS longer. Each key is read once.
--control keeps the disk of n2. Run from the project root with PYTHONPATH=tools/reproducers.
"""
import os
import shutil
import sys
import time

from harness.cluster import Cluster
from harness.scenario import execute_commands, log_message, run_main, wait_until
from harness.storage_faults import READ, FaultyDisk

SIBLING_COUNT = 6
KEY_COUNT = 20
DELAYS_MS = [int(text) for text in os.environ.get("DELAY_MS", "30,30").split(",")]


def run_scenario():
    failures = []
    with Cluster() as cluster:
        cluster.footprint = ""
        disks = [FaultyDisk(cluster, name) for name in ("n0", "n1")]
        cluster.form_cluster(3)
        keys = [f"large:{index}" for index in range(KEY_COUNT)]
        for key in keys:
            for index in range(SIBLING_COUNT):
                command = ("KV.PUT", key, os.urandom(1 << 20), "WRITER", f"w{index}", "SEQ", 1)
                wait_until(lambda: execute_commands(cluster.ports["n0"], [command]) == ["OK"], 10, 0.1)
        time.sleep(2)
        cluster.stop_node("n2")
        if "--control" not in sys.argv:
            shutil.rmtree(cluster.directory / "n2")
        for disk in disks:
            disk.set_fault(READ, 0, delay_us=DELAYS_MS[0] * 1000)
        cluster.start_nodes(["n2"])
        time.sleep(3)
        for delay_ms in DELAYS_MS:
            for disk in disks:
                disk.set_fault(READ, 0, delay_us=delay_ms * 1000)
            results = []
            for _ in range(5):
                key = keys.pop(0)
                local = execute_commands(cluster.ports["n2"], [("KV.LOCAL", key)])[0]
                start_time = time.monotonic()
                reply = execute_commands(cluster.ports["n0"], [("KV.GET", key)])[0]
                elapsed_ms = round((time.monotonic() - start_time) * 1000)
                is_error = isinstance(reply, str)
                results.append(
                    (
                        local[:12] if isinstance(local, str) else len(local[1]),
                        reply[:11] if is_error else len(reply[1]),
                        elapsed_ms,
                    )
                )
                if is_error:
                    failures.append(f"delay_ms={delay_ms} {key}: {reply}")
            log_message(f"delay_ms={delay_ms} (siblings on n2, result, elapsed_ms): {results}")
    return failures


run_main(run_scenario)
