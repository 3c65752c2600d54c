#!/usr/bin/env python3
"""`weir backup` must work on an operator's host whose temporary directory is mounted noexec (O10, K1).

Only the command gets that directory, as java.io.tmpdir. It must exit with 0, or with an error that names the cause.
--control mounts it without noexec. With LAST_WEIR_LAUNCHER, --last-release runs release 0.3.0. Needs a mount namespace.
"""
import os
import subprocess
import sys

from harness.cluster import Cluster
from harness.reports_support import write_until_ok
from harness.scenario import IS_CONTROL, LAUNCHER, build_keys, build_put, log_message, run_main
from harness.volumes import enter_mount_namespace


def run_scenario():
    with Cluster(launcher=os.environ["LAST_WEIR_LAUNCHER"] if "--last-release" in sys.argv else LAUNCHER) as cluster:
        cluster.form_cluster(3, timeout_s=90)
        write_until_ok(cluster, "n0", [build_put(key) for key in build_keys("vehicle", 500)])
        volume = cluster.directory / "tmp"
        volume.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "exec" if IS_CONTROL else "noexec", "tmpfs", volume], check=True)
        try:
            cluster.cli_environment["WEIR_JAVA_OPTS"] = f"-Djava.io.tmpdir={volume}"
            exit_status, output = cluster.run_cli("n0", "backup", "--dir", cluster.directory / "backup")
        finally:
            subprocess.run(["umount", "--lazy", volume])
        log_message(f"exit_status={exit_status}: {output[:600]}")
        is_explained = "noexec" in output or "java.io.tmpdir" in output
        return [] if exit_status == 0 or is_explained else [f"backup exited with {exit_status}: {output[:200]}"]


enter_mount_namespace()
run_main(run_scenario)
