#!/usr/bin/env python3
"""Replicas with low disks never receive acknowledged writes that they missed, although they store new ones.

n1 and n2, of four nodes, share a volume whose free space is between one and two reserves. They are paused for 6 s, and
writes get HINTED meanwhile. Expected (docs/guarantees.md, Convergence): 60 s later, every quorum read shows them.
--control leaves the volume empty.

Needs unshare (util-linux) and about 3 GiB of memory.
"""
import contextlib
import shutil
import subprocess
import time

from harness.cluster import Cluster
from harness.scenario import (
    IS_CONTROL,
    build_keys,
    log_message,
    read_keys,
    require_precondition,
    run_main,
    wait_until,
    write_keys,
)
from harness.volumes import enter_mount_namespace

LOW_NAMES = ["n1", "n2"]
VOLUME_MIB = 1600
FREE_MIB = 260  # The reserve is a tenth of the volume.
CONVERGENCE_TIMEOUT_S = 75


@contextlib.contextmanager
def mount_volume(path):
    path.mkdir()
    result = subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={VOLUME_MIB}m", "tmpfs", path])
    require_precondition(result.returncode == 0, f"cannot mount a tmpfs at {path}")
    try:
        yield path
    finally:
        subprocess.run(["umount", "--lazy", path])


class SharedVolumeCluster(Cluster):
    def get_data_directory(self, node):
        return self.directory / "volume" / node if node in LOW_NAMES else super().get_data_directory(node)


def select_keys(cluster, prefix, key_count):
    replicas_by_key = cluster.locate_replicas("n0", build_keys(prefix, 4 * key_count))
    return [key for key, replicas in replicas_by_key.items() if replicas.issuperset(LOW_NAMES)][:key_count]


def run_scenario():
    enter_mount_namespace()
    with SharedVolumeCluster() as cluster, mount_volume(cluster.directory / "volume") as volume:
        cluster.form_cluster(4, 16, 90)
        port = cluster.ports["n0"]
        hinted_keys, later_keys = select_keys(cluster, "hinted", 100), select_keys(cluster, "later", 2000)
        write_keys(port, build_keys("first", 200))
        time.sleep(8)  # The nodes grow their reserve files.
        if not IS_CONTROL:
            filler_bytes = shutil.disk_usage(volume).free - (FREE_MIB << 20)
            subprocess.run(["fallocate", "-l", str(filler_bytes), volume / "filler"], check=True)
        time.sleep(3)
        for name in LOW_NAMES:
            cluster.pause_node(name)
        time.sleep(1)
        is_hinted = wait_until(lambda: write_keys(port, hinted_keys) == {"HINTED": len(hinted_keys)}, 3)
        time.sleep(5)
        for name in LOW_NAMES:
            cluster.resume_node(name)
        require_precondition(is_hinted, "the writes during the pause did not get HINTED")
        counts = {}

        def has_converged():
            counts["quorum_reads"] = read_keys(cluster.ports["n1"], hinted_keys)
            counts.update({name: read_keys(cluster.ports[name], hinted_keys, "KV.LOCAL") for name in LOW_NAMES})
            log_message(f"{counts} {cluster.get_failed_checks()}")
            return all(set(it) == {"present"} for it in counts.values())

        is_converged = wait_until(has_converged, CONVERGENCE_TIMEOUT_S, 15)
        put_counts = write_keys(port, later_keys)
        log_message(f"later writes: {put_counts}; on n1: {read_keys(cluster.ports['n1'], later_keys, 'KV.LOCAL')}")
        require_precondition(put_counts.get("OK", 0) > len(later_keys) / 2, "the low nodes refuse new writes")
        return [] if is_converged else [f"expected every HINTED write after {CONVERGENCE_TIMEOUT_S} s: {counts}"]


if __name__ == "__main__":
    run_main(run_scenario)
