#!/usr/bin/env python3
"""With one node down, expired keys must not make the two others refuse writes (O19, T9; docs/guarantees.md, Absent nodes).

Three nodes each have a volume of --volume-mib, and reserve a thirtieth of it. They take 2,000 new keys a second with a TTL of 10 s.
Each name has --key-bytes of random digits, which shortens the run. n2 is killed. No write may fail in the next --outage seconds.
The grace period and the absence timeout are 10 s, as in absent_nodes_fill_disks.py.

--control leaves n2 running.
"""
import collections
import random
import shutil
import signal
import time

from harness.cluster import Cluster
from harness.history_files import mount_volumes
from harness.scenario import IS_CONTROL, build_keys, build_put, execute_commands, log_message, run_main
from harness.storage_support import get_option
from harness.volumes import enter_mount_namespace

RATE, BATCH_SIZE, SAMPLE_INTERVAL_S = 2000, 200, 10
VOLUME_MIB, OUTAGE_S = get_option("--volume-mib", 600), get_option("--outage", 280)
KEY_BYTES = get_option("--key-bytes", 400)
SETTINGS = [
    "tombstone.grace_ms=10000",
    "node.absence_timeout_ms=10000",
    f"storage.reserved_disk_mib={VOLUME_MIB // 30}",
    "storage.segment_kib=1024",
    "storage.checkpoint_kib=4096",
    "storage.checkpoint_interval_ms=5000",
]


class SmallVolumeCluster(Cluster):
    """Every volume below 1 GiB has DISK_FULL."""

    def use_default_configuration(self):
        """Keep SETTINGS, which mount_volumes would discard."""

    def is_healthy(self, node="n0"):
        status = self.get_status(node)
        return "health" in status and {check["code"] for check in status["health"]} <= {"DISK_FULL"}

    def describe_usage(self, node):
        usage = shutil.disk_usage(self.get_data_directory(node))
        return f"{node} has {self.get_metric(node, 'weir_store_keys'):.0f} keys in {usage.used >> 20} MiB"


def run_scenario():
    enter_mount_namespace()
    with SmallVolumeCluster(SETTINGS) as cluster, mount_volumes(cluster, VOLUME_MIB):
        cluster.form_cluster(3, 16, 90)
        errors, write_count = collections.Counter(), 0
        for interval_index in range(-1, OUTAGE_S // SAMPLE_INTERVAL_S):
            if interval_index == 0 and not IS_CONTROL:
                cluster.stop_node("n2", signal.SIGKILL)
            end_time = time.monotonic() + SAMPLE_INTERVAL_S
            while (batch_time := time.monotonic()) < end_time:
                keys = [key + random.randbytes(KEY_BYTES // 2).hex() for key in build_keys(write_count, BATCH_SIZE)]
                replies = execute_commands(cluster.ports["n0"], [build_put(key, 1, 10, 50) for key in keys])
                errors.update(reply[:60] for reply in replies if interval_index >= 0 and reply not in ("OK", "HINTED"))
                write_count += BATCH_SIZE
                time.sleep(max(0, batch_time + BATCH_SIZE / RATE - time.monotonic()))
            log_message(f"{errors.total()} errors; {cluster.describe_usage('n0')}; {cluster.describe_usage('n1')}")
        return [f"{count} of {write_count} writes got: {error}" for error, count in errors.items()]


run_main(run_scenario)
