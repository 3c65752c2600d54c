#!/usr/bin/env python3
"""One rolled-back and one empty disk must raise DATA_LOSS.

n0 stops, n1's directory is copied, and n1 and n2 acknowledge writes. n1 is rolled back without a reboot, and n2 is erased.
--control takes the copy before n0 has seen later writes. --previous runs PREVIOUS_WEIR_LAUNCHER.
"""
import os
import shutil
import signal
import subprocess
import sys
import time

from lib.cluster import Cluster
from lib.harness import IS_CONTROL, LAUNCHER, build_keys, build_put, log_message, read_keys, run_main
from lib.operator_tools import require_ok


def run_scenario():
    with Cluster([], 0, os.environ["PREVIOUS_WEIR_LAUNCHER"] if "--previous" in sys.argv else LAUNCHER) as cluster:
        names = cluster.form_cluster(3, 16)
        keys, directory, port = build_keys("vehicle", 400), cluster.directory, cluster.ports["n1"]
        require_ok(port, [build_put(key) for key in build_keys("earlier", 400)])
        time.sleep(5)
        if not IS_CONTROL:
            cluster.stop_node("n0")
        cluster.processes["n1"].send_signal(signal.SIGSTOP)
        subprocess.run(["cp", "-a", "--sparse=always", directory / "n1", directory / "copy"], check=True)
        cluster.processes["n1"].send_signal(signal.SIGCONT)
        require_ok(port, [build_put(key) for key in build_keys("filler", 400)])
        time.sleep(5)
        if IS_CONTROL:
            cluster.stop_node("n0")
        require_ok(port, [build_put(key) for key in keys])
        cluster.stop_nodes(["n1", "n2"], signal.SIGKILL)
        for name in ("n1", "n2"):
            shutil.rmtree(directory / name)
        (directory / "copy").rename(directory / "n1")
        cluster.start_nodes(names)
        time.sleep(30)
        log_message([it for it in cluster.read_log("n1").splitlines() if "DirectoryFingerprint" in it][-1:])
        checks = cluster.get_failed_checks()
        return [] if "DATA_LOSS" in checks else [f"failed checks: {checks}; keys: {read_keys(port, keys)}"]


run_main(run_scenario)
