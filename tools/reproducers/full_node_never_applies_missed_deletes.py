#!/usr/bin/env python3
"""A full node never applies the deletes that it missed, so it stays full although nearly all its data is deleted.

One of three nodes has a smaller volume, and fills up. The other two go on acknowledging new keys. The keys that filled
the node are deleted while it restarts. With --control it restarts before the deletes.
Expected (docs/storage.md, Full disk): it applies the deletes, reclaims their space and resumes by itself.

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
from harness.volumes import VALUE_BYTES, delete_keys, enter_mount_namespace

VOLUME_MIB = 1400
FILLER_MIB = 900
NEW_KEY_COUNT = 30000
NEW_KEYS_PER_SECOND = 2000
NEW_VALUE_BYTES = 4000
RECOVERY_TIMEOUT_S = 90


@contextlib.contextmanager
def mount_volume(path):
    path.mkdir()
    result = subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={VOLUME_MIB}m", "tmpfs", path])
    require_precondition(result.returncode == 0, f"cannot mount a tmpfs at {path}")
    try:
        yield path
    finally:
        subprocess.run(["umount", "--lazy", path])


def fill_node(cluster):
    """Write large values until n2 has refused 3 whole batches, and return their keys."""
    keys, refused_batch_count = [], 0
    for batch_index in range(200):
        batch = build_keys(f"old-{batch_index}", 400)
        write_keys(cluster.ports["n0"], batch, value_bytes=VALUE_BYTES)
        keys += batch
        if read_keys(cluster.ports["n2"], batch, "KV.LOCAL") == {"absent": len(batch)}:
            refused_batch_count += 1
            time.sleep(2)
        else:
            refused_batch_count = 0
        if refused_batch_count == 3:
            return keys
    require_precondition(False, f"n2 is not full after {len(keys)} keys")


def run_scenario():
    enter_mount_namespace()
    with Cluster() as cluster, mount_volume(cluster.directory / "n2") as volume:
        cluster.form_cluster(3, 8, 90)
        subprocess.run(["fallocate", "-l", f"{FILLER_MIB}M", volume / "filler"], check=True)
        port = cluster.ports["n0"]
        old_keys, new_keys = fill_node(cluster), build_keys("new", NEW_KEY_COUNT)
        log_message(f"n2 is full after {len(old_keys)} keys: free_mib={shutil.disk_usage(volume).free >> 20}")
        for offset in range(0, NEW_KEY_COUNT, NEW_KEYS_PER_SECOND):
            put_counts = write_keys(port, new_keys[offset : offset + NEW_KEYS_PER_SECOND], value_bytes=NEW_VALUE_BYTES)
            require_precondition(put_counts.keys() <= {"OK", "HINTED"}, f"the new keys got {put_counts}")
            time.sleep(1)
        cluster.stop_node("n2")
        if IS_CONTROL:
            cluster.start_nodes(["n2"])
            time.sleep(15)
        delete_counts = delete_keys(port, old_keys)
        require_precondition(delete_counts.keys() <= {"OK", "HINTED"}, f"the deletes got {delete_counts}")
        log_message(f"deleted {len(old_keys) * VALUE_BYTES >> 20} MiB: {delete_counts}")
        if not IS_CONTROL:
            cluster.start_nodes(["n2"])
        state = {}

        def has_recovered():
            state["deleted_keys"] = read_keys(cluster.ports["n2"], old_keys[::10], "KV.LOCAL")
            state["new_keys"] = read_keys(cluster.ports["n2"], new_keys[::30], "KV.LOCAL")
            state["free_mib"] = shutil.disk_usage(volume).free >> 20
            log_message(f"sample on n2: {state}")
            return set(state["deleted_keys"]) == {"absent"} and set(state["new_keys"]) == {"present"}

        if wait_until(has_recovered, RECOVERY_TIMEOUT_S, 10):
            return []
        return [f"expected n2 to apply the deletes and fetch the new keys within {RECOVERY_TIMEOUT_S} s: {state}"]


if __name__ == "__main__":
    run_main(run_scenario)
