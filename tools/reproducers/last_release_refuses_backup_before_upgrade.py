#!/usr/bin/env python3
"""The backup that the upgrade steps advise must restore into the release that the cluster ran (U1).

This release's `weir backup` copies a cluster of the last release. That release then restores the backup into a new
cluster. --during-upgrade upgrades one node first. --from-0.4.0 starts from that release, and needs WEIR_0_4_0_LAUNCHER
instead of LAST_WEIR_LAUNCHER. --control takes the backup with the earlier release too.
"""
import os
import subprocess
import sys

from lib.backup_support import compare_values, read_values, write_until_acknowledged
from lib.cluster import Cluster
from lib.harness import IS_CONTROL, LAUNCHER, build_keys, build_put, log_message, run_main


def run_command(launcher, cluster, *arguments):
    command = [launcher, *arguments, "--host", "%s:%d" % cluster.get_address("n0")]
    result = subprocess.run(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    log_message(f"{arguments[0]} exited with {result.returncode}: {result.stdout.decode().strip()}")
    return [f"weir {arguments[0]} exited with {result.returncode}"] if result.returncode else []


def run_scenario():
    earlier = os.environ["WEIR_0_4_0_LAUNCHER" if "--from-0.4.0" in sys.argv else "LAST_WEIR_LAUNCHER"]
    with Cluster(launcher=earlier) as source, Cluster(launcher=earlier, port_offset=20) as target:
        nodes = source.form_cluster(3, 8, 90)
        if "--during-upgrade" in sys.argv:
            source.stop_node("n0")
            source.launcher = LAUNCHER
            source.start_nodes(["n0"])
            source.require_cli("n0", "status", "--wait")
        keys = build_keys("vehicle", 300)
        commands = [build_put(key) for key in keys[:100]] + [build_put(key, ttl_s=3600) for key in keys[100:200]]
        commands += [("KV.PUT", key, "no writer") for key in keys[200:]]
        commands += [("KV.PUT", keys[0], "x" * 900_000, "WRITER", writer, "SEQ", 1) for writer in "abc"]
        write_until_acknowledged(source, "n0", commands)
        expected = read_values(source, "n0", keys)
        directory = source.directory / "backup"
        failures = run_command(earlier if IS_CONTROL else LAUNCHER, source, "backup", "--dir", directory)
        source.stop_nodes(nodes)
        target.form_cluster(3, 8, 90)
        failures = failures or run_command(earlier, target, "restore", "--dir", directory)
        return failures or compare_values("restored cluster", read_values(target, "n0", keys), expected)


run_main(run_scenario)
