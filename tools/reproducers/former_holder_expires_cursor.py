#!/usr/bin/env python3
"""A cursor with a write from one disk expires only if that disk is lost or its node removed before a later page finds the
write below the watermark (docs/change-feed.md).

Beside two full disks, consumers and a backup get writes that only n0 has. Space is freed, repair copies the writes, and three
nodes are added. n0 is then paused and killed. The consumers and increments continue, and n0 finally becomes absent.
--control restarts n0 in time. --erase loses its disk before repair, so every cursor must expire. --launcher PATH selects a build.
"""
import contextlib
import json
import shutil
import signal
import subprocess
import sys
import time

from harness.cluster import Cluster, delete_evidence
from harness.feed_support import Consumer, require_health, require_writes, wait_for_watermark
from harness.scenario import (
    IS_CONTROL,
    LAUNCHER,
    build_keys,
    build_put,
    count_reply_codes,
    log_message,
    read_keys,
    require_precondition,
    run_main,
)
from harness.volumes import enter_mount_namespace

PARTITION_COUNT = 8
SLOT_COUNT = 16384 // PARTITION_COUNT
ERASES_DISK = "--erase" in sys.argv


@contextlib.contextmanager
def mount_volume(path):
    path.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1600m", "tmpfs", path], check=True)
    try:
        yield path
    finally:
        subprocess.run(["umount", "--lazy", path])


class SharedVolumeCluster(Cluster):
    def get_data_directory(self, node):
        return self.directory / "volume" / node if node in ("n1", "n2") else super().get_data_directory(node)


def format_slots(index):
    return f"{index * SLOT_COUNT}-{(index + 1) * SLOT_COUNT - 1}"


def poll_consumers(label, consumers):
    failures = []
    for index, consumer in consumers.items():
        start_s = time.monotonic()
        is_caught_up = consumer.read_until_caught_up(15)
        log_message(
            f"{label}: partition {index} caught_up={is_caught_up} in {time.monotonic() - start_s:.2f} s {consumer.error}"
        )
        failures += [] if is_caught_up else [f"{label}: partition {index}: {consumer.error}"]
    return failures


def run_scenario():
    enter_mount_namespace()
    launcher = sys.argv[sys.argv.index("--launcher") + 1] if "--launcher" in sys.argv else LAUNCHER
    with SharedVolumeCluster(
        ["node.absence_timeout_ms=30000", "tombstone.grace_ms=5000"], launcher=launcher
    ) as cluster, mount_volume(cluster.directory / "volume") as volume:
        cluster.form_cluster(3, PARTITION_COUNT, 90)
        keys, refused_keys = build_keys("vehicle", 400), build_keys("refused", 80)
        require_writes(cluster, "n0", [build_put(key, value_bytes=50) for key in keys])
        consumers = {index: Consumer(cluster, "n1", slots=format_slots(index)) for index in range(PARTITION_COUNT)}
        require_precondition(all(it.read_until_caught_up() for it in consumers.values()), "a consumer did not start")
        time.sleep(3)
        subprocess.run(
            ["fallocate", "-l", str(shutil.disk_usage(volume).free - (60 << 20)), volume / "filler"], check=True
        )
        time.sleep(8)
        replies = [cluster.execute_command("n0", *build_put(key)) for key in refused_keys]
        log_message(
            f"{count_reply_codes(replies)} {[read_keys(port, refused_keys, 'KV.LOCAL') for port in cluster.ports.values()]}"
        )
        require_precondition(not poll_consumers("full disks", consumers), "a consumer stalled")
        sole_keys = {
            index: [key.decode() for key in it.values if key.startswith(b"refused")] for index, it in consumers.items()
        }
        log_message(f"delivered from one disk: {[len(it) for it in sole_keys.values()]}")
        cluster.require_cli("n1", "backup", "--dir", cluster.directory / "full")
        if ERASES_DISK:
            cluster.stop_node("n0", signal.SIGKILL)
            delete_evidence(cluster.get_data_directory("n0"))
            shutil.rmtree(cluster.get_data_directory("n0"))
            cluster.start_nodes(["n0"])
        (volume / "filler").unlink()
        added = ["n3", "n4", "n5"]
        for index, node in enumerate(added, 3):
            cluster.assign_port(node, index)
        cluster.start_nodes(added)
        require_health(cluster, "n1")
        cluster.require_cli("n1", "node", "add", *added)
        time.sleep(2)
        require_health(cluster, "n1")
        wait_for_watermark(cluster)
        moved = [
            index for index, it in sole_keys.items() if it and "n0" not in cluster.locate_replicas("n1", it[:1])[it[0]]
        ]
        log_message(f"moved from n0: {moved}; reads: {read_keys(cluster.ports['n1'], refused_keys)}")
        require_precondition(moved, "no partition with a sole copy has left n0")
        consumers = {index: consumers[index] for index in moved}
        copies = {index: Consumer(cluster, "n1", it.cursor, **it.options) for index, it in consumers.items()}
        failures = poll_consumers("n0 is up", copies)
        result = cluster.run_cli(
            "n1", "backup", "--dir", cluster.directory / "up", "--since", cluster.directory / "full"
        )
        log_message(f"increment: {result}")
        if ERASES_DISK:
            is_refused = result[0] == 1 and "only copy" in result[1]
            return [] if len(failures) == len(moved) and is_refused else ["a cursor resumed without its write"]
        failures += [result[1]] if result[0] else []
        cluster.pause_node("n0")
        for round_index in range(2):
            require_writes(
                cluster,
                "n1",
                [("KV.DEL", key, "WRITER", "gateway", "SEQ", 2) for key in keys[round_index::8]] if round_index else [],
            )
            failures += poll_consumers("n0 is paused", consumers)
        result = cluster.run_cli(
            "n1", "backup", "--dir", cluster.directory / "paused", "--since", cluster.directory / "full"
        )
        log_message(f"increment: {result}")
        failures += [result[1]] if result[0] else []
        cluster.stop_node("n0", signal.SIGKILL)
        failures += poll_consumers("n0 is down", consumers)
        if IS_CONTROL:
            cluster.start_nodes(["n0"])
            require_health(cluster, "n1")
        else:
            time.sleep(35)
            log_message(json.dumps(cluster.get_status("n1").get("absences")))
        failures += poll_consumers("at the end, after an answer of n0", copies)
        failures += poll_consumers("at the end", consumers)
        log_message(f"reads: {read_keys(cluster.ports['n1'], refused_keys)}")
        return failures


run_main(run_scenario)
