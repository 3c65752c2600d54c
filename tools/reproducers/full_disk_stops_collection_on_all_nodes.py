#!/usr/bin/env python3
"""One full disk must not stop the collection of expired keys in partitions of which its node is no replica.

Another process fills the volume of n2, one of five nodes, and n2 restarts while clients write. Afterwards, keys with a
TTL of 2 s are written to the other partitions only. Two documented timers are shortened to 10 s: `tombstone.grace_ms`
and `node.absence_timeout_ms`. --control leaves the volume empty, and --dead leaves n2 stopped.

Needs unshare (util-linux) and about 4 GiB of memory.
"""
import contextlib
import shutil
import subprocess
import sys
import time

from harness.cluster import Cluster
from harness.scenario import IS_CONTROL, build_keys, log_message, require_precondition, run_main, wait_until, write_keys
from harness.volumes import enter_mount_namespace

SETTINGS = ["tombstone.grace_ms=10000", "node.absence_timeout_ms=10000"]
HEALTHY_NAMES = ["n0", "n1", "n3", "n4"]
VOLUME_MIB = 1400
FREE_MIB = 60
COLLECTION_TIMEOUT_S = 120


@contextlib.contextmanager
def mount_volume(path):
    path.mkdir()
    result = subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={VOLUME_MIB}m", "tmpfs", path])
    require_precondition(result.returncode == 0, f"cannot mount a tmpfs at {path}")
    try:
        yield path
    finally:
        subprocess.run(["umount", "--lazy", path])


def count_copies(cluster):
    return int(sum(cluster.get_metric(name, "weir_store_keys") for name in HEALTHY_NAMES))


def run_scenario():
    enter_mount_namespace()
    with Cluster(SETTINGS) as cluster, mount_volume(cluster.directory / "n2") as volume:
        cluster.form_cluster(5, 16, 90)
        port = cluster.ports["n0"]
        replicas_by_key = cluster.locate_replicas("n0", build_keys("history", 4000))
        other_keys = [key for key, replicas in replicas_by_key.items() if "n2" not in replicas]
        if not IS_CONTROL:
            filler_bytes = shutil.disk_usage(volume).free - (FREE_MIB << 20)
            subprocess.run(["fallocate", "-l", str(filler_bytes), volume / "filler"], check=True)
        cluster.stop_node("n2")
        time.sleep(1)
        log_message(f"writes during the restart: {write_keys(port, build_keys('latest', 50))}")
        if "--dead" not in sys.argv:
            cluster.start_nodes(["n2"])
        time.sleep(15)
        initial_count = count_copies(cluster)
        put_counts = write_keys(port, other_keys, ttl_s=2)
        require_precondition(put_counts.keys() <= {"OK", "HINTED"}, f"the expiring keys got {put_counts}")

        def is_collected():
            copy_count = count_copies(cluster) - initial_count
            hint_count = int(sum(cluster.get_metric(name, "weir_hints") for name in HEALTHY_NAMES))
            lag_s = min(cluster.get_metric(name, "weir_watermark_lag_seconds") for name in HEALTHY_NAMES)
            log_message(f"{copy_count=} {hint_count=} watermark_lag_s={lag_s:.0f} {cluster.get_failed_checks()}")
            return copy_count < len(other_keys) / 2

        if wait_until(is_collected, COLLECTION_TIMEOUT_S, 10):
            return []
        return [
            f"expected the {3 * len(other_keys)} expired copies in partitions without n2 to be collected within "
            f"{COLLECTION_TIMEOUT_S} s; {count_copies(cluster) - initial_count} remain"
        ]


if __name__ == "__main__":
    run_main(run_scenario)
