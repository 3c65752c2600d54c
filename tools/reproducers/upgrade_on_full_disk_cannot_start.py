#!/usr/bin/env python3
"""A node of 0.2.0 whose file system another process has filled must start after the upgrade (docs/storage.md, Full disk).

--control restarts 0.2.0 instead, and --current restarts 0.3.0 on its own directory.
"""
import contextlib
import os
import subprocess
import sys
import time
from harness.cluster import Cluster
from harness.scenario import (
    IS_CONTROL,
    LAUNCHER,
    build_keys,
    execute_commands,
    log_message,
    require_precondition,
    run_main,
    wait_until,
    write_keys,
)
from harness.volumes import enter_mount_namespace


VOLUME_MIB = 1400


def fill_volume(directory):
    require_precondition(directory.is_mount(), f"directory={directory} is no mount point")
    with contextlib.suppress(OSError), open(directory / "other-program.log", "ab", 0) as file:
        for _ in range(VOLUME_MIB):
            file.write(bytes(1 << 20))


def run_scenario():
    with Cluster(
        ["storage.reserved_disk_mib=64", "storage.segment_kib=8192"],
        launcher=LAUNCHER if "--current" in sys.argv else os.environ["PREVIOUS_WEIR_LAUNCHER"],
    ) as cluster:
        volume = cluster.directory / "n2"
        volume.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={VOLUME_MIB}m", "tmpfs", volume], check=True)
        cluster.form_cluster(3)
        log_message(write_keys(cluster.ports["n0"], build_keys("key", 2000)))
        time.sleep(10)
        cluster.stop_node("n2")
        fill_volume(volume)
        log_message(f"store/reserve has {(volume / 'store/reserve').stat().st_size} bytes")
        cluster.launcher = cluster.launcher if IS_CONTROL else LAUNCHER
        for _ in range(3):
            cluster.start_node("n2")
            process = cluster.processes["n2"]
            wait_until(lambda: process.poll() is not None or execute_commands(cluster.ports["n2"], [("PING",)]), 60)
            time.sleep(3)
            if process.poll() is None:
                return []
        return [f"3 starts exited, the last with {process.returncode}: {cluster.read_log('n2').splitlines()[-1]}"]


enter_mount_namespace()
run_main(run_scenario)
