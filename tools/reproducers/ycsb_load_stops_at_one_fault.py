#!/usr/bin/env python3
"""YCSB's load phase must store every record although one of three nodes is killed (--pause: paused for 3 s).

An insert no longer has a writer, so the client cannot move it to another node, and a YCSB thread ends at its first
failed insert. --control injects no fault.
"""
import re
import signal
import subprocess
import sys
import time
from harness.clients_java import find_java
from harness.cluster import Cluster
from harness.resp import HOST
from harness.scenario import log_message, require_precondition, run_main

RECORD_COUNT = 48000


def run_scenario():
    with Cluster() as cluster:
        cluster.form_cluster(3)
        with open(cluster.directory / "ycsb.log", "w") as log_file:
            load = subprocess.Popen(
                [
                    find_java(),
                    "-Xmx1g",
                    "-cp",
                    "weir-ycsb/target/weir-ycsb.jar:weir-ycsb/target/lib/*",
                    "site.ycsb.Client",
                    "-load",
                    "-db",
                    "dev.weir.ycsb.WeirBinding",
                    "-threads",
                    "32",
                    "-target",
                    "4000",
                    "-p",
                    f"weir.seeds={HOST}:{cluster.ports['n0']}",
                    "-p",
                    "workload=site.ycsb.workloads.CoreWorkload",
                    "-p",
                    f"recordcount={RECORD_COUNT}",
                ],
                stdout=log_file,
                stderr=log_file,
            )
        try:
            time.sleep(7)
            require_precondition(load.poll() is None, f"YCSB ended early: {cluster.read_log('ycsb')[-500:]}")
            if "--pause" in sys.argv:
                cluster.processes["n1"].send_signal(signal.SIGSTOP)
                time.sleep(3)
                cluster.processes["n1"].send_signal(signal.SIGCONT)
            elif "--control" not in sys.argv:
                cluster.stop_node("n1", signal.SIGKILL)
            load.wait(120)
        finally:
            load.kill()
        counts = dict(re.findall(r"\[INSERT\], Return=(\w+), (\d+)", cluster.read_log("ycsb")))
        log_message(f"exit status={load.returncode}, inserts={counts}")
        return [] if counts == {"OK": str(RECORD_COUNT)} else [f"expected {RECORD_COUNT} inserts, got {counts}"]


if __name__ == "__main__":
    run_main(run_scenario)
