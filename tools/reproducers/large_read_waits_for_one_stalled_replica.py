#!/usr/bin/env python3
"""A large key whose siblings are rewritten must stay readable while one of its three replicas is stalled.

pause: SIGSTOP of the first remote replica for 2.5 s, 8 times. disk: all of its disk operations block instead. reads: only its disk reads block.
One client reads through n0, and one rewrites the siblings. --control omits the rewrites.
--other-key also reads an unrelated value of 600 KB.
Run from the project root with PYTHONPATH=tools/reproducers.
"""
import collections
import itertools
import os
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import Cluster
from harness.scenario import execute_commands, log_message, run_main
from harness.storage_faults import ALL_OPERATIONS, BLOCK, READ, FaultyDisk

SIBLING_COUNT = int(os.environ.get("SIBLING_COUNT", 16))
FAULT_COUNT = 8


def run_scenario():
    with Cluster() as cluster:
        cluster.footprint = ""
        disks = {name: FaultyDisk(cluster, name) for name in ("n1", "n2")}
        cluster.form_cluster(3)
        replicas = execute_commands(cluster.ports["n0"], [("KV.REPLICAS", "large")])[0]
        target = next(name.decode() for name in replicas if name != b"n0")
        disk = disks[target]
        is_finished = threading.Event()
        phase = ["warm-up"]
        counts = collections.Counter()

        def write_sibling(index):
            command = ("KV.PUT", "large", bytes(1 << 20), "WRITER", f"w{index % SIBLING_COUNT}", "SEQ", index + 1)
            return execute_commands(cluster.ports["n0"], [command])[0]

        def repeat_writes():
            for index in itertools.count(SIBLING_COUNT):
                if is_finished.wait(0.02) or "--control" in sys.argv:
                    return
                counts["write", write_sibling(index)[:11]] += 1

        def repeat_reads(key, interval_s):
            while not is_finished.wait(interval_s):
                start_time = time.monotonic()
                reply = execute_commands(cluster.ports["n0"], [("KV.GET", key)])[0]
                counts[phase[0], f"{key}: {reply}" if isinstance(reply, str) else "ok"] += 1
                if isinstance(reply, str):
                    log_message(f"{phase[0]}: {key}: {reply} after {time.monotonic() - start_time:.2f} s")

        for index in range(SIBLING_COUNT):
            write_sibling(index)
        execute_commands(cluster.ports["n0"], [("KV.PUT", "other", bytes(600_000))])
        with ThreadPoolExecutor(3) as executor:
            tasks = [executor.submit(repeat_writes), executor.submit(repeat_reads, "large", 0)]
            if "--other-key" in sys.argv:
                tasks.append(executor.submit(repeat_reads, "other", 0.1))
            try:
                time.sleep(5)
                for _ in range(FAULT_COUNT):
                    phase[0] = "fault"
                    if "pause" in sys.argv:
                        cluster.processes[target].send_signal(signal.SIGSTOP)
                    else:
                        disk.set_fault(READ if "reads" in sys.argv else ALL_OPERATIONS, BLOCK)
                    time.sleep(2.5)
                    cluster.processes[target].send_signal(signal.SIGCONT)
                    disk.clear_fault()
                    phase[0] = "healthy"
                    time.sleep(4)
            finally:
                is_finished.set()
            for task in tasks:
                task.result()
        log_message(dict(counts))
    return [f"{count} reads: {text}" for (name, text), count in counts.items() if name == "fault" and text != "ok"]


run_main(run_scenario)
