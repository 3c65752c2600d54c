#!/usr/bin/python3
"""A full cluster stays full after clients delete its large history values.

Every vehicle has reports of 100 bytes and, as every 31st key, a photo of 30,000 bytes, all with one TTL. The script
fills three volumes, deletes every second photo among the oldest 40% of the keys, which is about 100 MiB per node, and
expects room for half as many new photos (docs/storage.md, "Full disk").
It needs root for the volumes, and uses default settings.

--control gives the keys no hash tag, so that they stay outside runs.
"""
import os
import time

from harness.history_files import (
    SmallVolumeCluster,
    build_history_put,
    execute_until_acknowledged,
    fill_volumes,
    get_free_mib,
    get_store_mib,
    mount_volumes,
)
from harness.scenario import IS_CONTROL, execute_commands, log_message, require_precondition, run_main
from harness.volumes import enter_mount_namespace

VOLUME_MIB = 640
PHOTO_BYTES, REPORT_BYTES, KEYS_PER_PHOTO = 30_000, 100, 31
RESUME_TIMEOUT_S = 75


def build_entry(index):
    vehicle = index % 500 if IS_CONTROL else f"{{{index % 500}}}"
    if index % KEYS_PER_PHOTO == 0:
        return f"vehicle:{vehicle}:photo:{index:09}", os.urandom(PHOTO_BYTES)
    return f"vehicle:{vehicle}:report:{index:09}", os.urandom(REPORT_BYTES)


def run_scenario():
    with SmallVolumeCluster() as cluster, mount_volumes(cluster, VOLUME_MIB):
        cluster.form_cluster(3, 16, timeout_s=90)
        port = cluster.ports["n0"]
        keys = fill_volumes(port, build_entry, timeout_s=150)
        log_message(f"full after {len(keys)} keys: free MiB {get_free_mib(cluster)}, n0 {get_store_mib(cluster, 'n0')}")
        photo_keys = [key for key in keys[: len(keys) * 2 // 5] if ":photo:" in key][::2]
        deletes = [("KV.DEL", key, "WRITER", "gateway", "SEQ", 2) for key in photo_keys]
        require_precondition(not execute_until_acknowledged(port, deletes, 30), "some deletes were refused for 30 s")
        deleted_mib = len(photo_keys) * PHOTO_BYTES >> 20
        log_message(f"deleted {len(photo_keys)} photos, {deleted_mib} MiB on each node")

        puts = [
            build_history_put(f"new-photo:{index}", os.urandom(PHOTO_BYTES)) for index in range(len(photo_keys) // 2)
        ]
        refused_puts = puts
        deadline = time.monotonic() + RESUME_TIMEOUT_S
        while refused_puts and time.monotonic() < deadline:
            refused_puts = execute_until_acknowledged(port, refused_puts[:50], 1) + refused_puts[50:]
        summary = (
            f"{len(puts) - len(refused_puts)} of {len(puts)} new photos, half of the deleted {deleted_mib} MiB, were "
            f"stored within {RESUME_TIMEOUT_S} s: free MiB {get_free_mib(cluster)}, n0 {get_store_mib(cluster, 'n0')}"
        )
        log_message(summary)
        return [f"{summary}; last reply: {execute_commands(port, refused_puts[:1])[0]}"] if refused_puts else []


enter_mount_namespace()
run_main(run_scenario)
