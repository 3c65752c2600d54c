#!/usr/bin/env python3
"""No backup is possible of the last copy of OK writes, if one replica is full and another has died (K3).

The volume of n2 fills up, and n0 and n1 acknowledge further writes. n0 is then killed. A full node still serves reads,
so the backup must hold those writes. --control leaves n0 running.
"""
import contextlib
import shutil
import signal
import subprocess
import time

from harness.backup_support import run_weir, write_until_acknowledged
from harness.cluster import Cluster
from harness.scenario import IS_CONTROL, build_keys, build_put, log_message, read_keys, require_precondition, run_main
from harness.volumes import enter_mount_namespace

VOLUME_MIB = 1400
FREE_MIB = 20


@contextlib.contextmanager
def mount_volume(path):
    path.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={VOLUME_MIB}m", "tmpfs", path], check=True)
    try:
        yield path
    finally:
        subprocess.run(["umount", "--lazy", path])


def run_scenario():
    enter_mount_namespace()
    with Cluster() as cluster, mount_volume(cluster.directory / "n2") as volume:
        cluster.form_cluster(3, 8, 90)
        filler_bytes = shutil.disk_usage(volume).free - (FREE_MIB << 20)
        subprocess.run(["fallocate", "-l", str(filler_bytes), volume / "filler"], check=True)
        time.sleep(4)
        keys = build_keys("vehicle", 500)
        write_until_acknowledged(cluster, "n0", [build_put(key) for key in keys])
        time.sleep(3)
        counts = read_keys(cluster.ports["n2"], keys, "KV.LOCAL")
        require_precondition(counts.get("absent"), f"the full node has stored all keys: {counts}")
        if not IS_CONTROL:
            cluster.stop_node("n0", signal.SIGKILL)
            time.sleep(3)
        log_message(f"n2 has {counts}; KV.GET through n1: {read_keys(cluster.ports['n1'], keys)}")
        address = "%s:%d" % cluster.get_address("n1")
        exit_status, output = run_weir(
            "backup", "--dir", cluster.directory / "backup", "--host", address, "--timeout", 20, timeout_s=120
        )
        log_message(f"backup exited with {exit_status}: {output[-500:]}")
        is_complete = exit_status == 0 and f"backed up {len(keys)} keys" in output
        return [] if is_complete else [f"backup exited with {exit_status}, expected 0 and {len(keys)} keys"]


run_main(run_scenario)
