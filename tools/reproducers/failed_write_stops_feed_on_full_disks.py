#!/usr/bin/env python3
"""One refused write must not stop the feed, increments and links while two replicas have full disks.

n1 and n2 share a volume, which is filled. One PUT is refused, and 100 later deletes get OK. Scans, full backups and
reads still work. A consumer, a new START consumer and `weir backup --since` must get those deletes.
--control leaves the refused PUT out. Needs unshare (util-linux) and about 3 GiB of memory.
"""
import contextlib
import shutil
import subprocess
import time

from harness.cluster import Cluster
from harness.feed_support import Consumer, require_writes
from harness.scenario import IS_CONTROL, build_keys, build_put, log_message, read_keys, require_precondition, run_main
from harness.volumes import enter_mount_namespace

FULL_NAMES = ["n1", "n2"]
VOLUME_MIB = 1600
FREE_MIB = 60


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
        return self.directory / "volume" / node if node in FULL_NAMES else super().get_data_directory(node)


def check_consumers(consumers, deleted_keys):
    failures = []
    for name, consumer in consumers.items():
        is_caught_up = consumer.read_until_caught_up(15)
        stale_count = sum(key.encode() in consumer.values for key in deleted_keys)
        summary = f"{name}: caught_up={is_caught_up}, {len(consumer.values)} keys, {stale_count} deleted ones"
        log_message(f"{summary}, {consumer.error}")
        failures += [] if is_caught_up and not stale_count else [summary]
    return failures


def run_scenario():
    enter_mount_namespace()
    with SharedVolumeCluster() as cluster, mount_volume(cluster.directory / "volume") as volume:
        cluster.form_cluster(3, 8, 90)
        keys = build_keys("vehicle", 1000)
        require_writes(cluster, "n0", [build_put(key, value_bytes=50) for key in keys])
        consumer = Consumer(cluster, "n0")
        require_precondition(consumer.read_until_caught_up(), f"the consumer did not start: {consumer.error}")
        cluster.require_cli("n0", "backup", "--dir", cluster.directory / "full")
        time.sleep(5)
        filler_bytes = shutil.disk_usage(volume).free - (FREE_MIB << 20)
        subprocess.run(["fallocate", "-l", str(filler_bytes), volume / "filler"], check=True)
        time.sleep(8)
        log_message(f"failed checks: {cluster.get_failed_checks()}")
        if not IS_CONTROL:
            reply = cluster.execute_command("n0", *build_put("refused"))
            local_counts = [read_keys(cluster.ports[node], ["refused"], "KV.LOCAL") for node in cluster.ports]
            log_message(f"the PUT got {reply}; KV.LOCAL: {local_counts}")
            require_precondition(reply != "OK", "the disks are not full")
        require_writes(cluster, "n0", [("KV.DEL", key, "WRITER", "gateway", "SEQ", 2) for key in keys[:100]])
        log_message(f"KV.GET: {read_keys(cluster.ports['n0'], keys)}")
        failures = check_consumers({"following": consumer, "START": Consumer(cluster, "n0")}, keys[:100])
        for name, options in (("second-full", ()), ("increment", ("--since", cluster.directory / "full"))):
            exit_status, output = cluster.run_cli("n0", "backup", "--dir", cluster.directory / name, *options)
            log_message(f"{name} exited with {exit_status}: {output[-300:]}")
            failures += [f"{name} exited with {exit_status}"] if exit_status else []
        (volume / "filler").unlink()
        log_message(f"caught_up with free space: {consumer.read_until_caught_up(60)}")
        return failures


if __name__ == "__main__":
    run_main(run_scenario)
