#!/usr/bin/env python3
"""A write that the application sent once, and that got OK, must not be applied again after it was replaced and expired.

One of three nodes pauses. Sequence 1 of each key is sent once through the proxy, which hedges the requests that it sent
to that node, and answers OK. Sequence 2 replaces it, and both expire. After the other nodes have forgotten the keys,
half of them get OK for a restarted sequence 0. Then the node resumes. Those keys must keep sequence 0, and the others
must stay empty (promises B1, A6, A18, T3 and X3). Run it from the project root.

tombstone.grace_ms is 5000 and node.absence_timeout_ms is 10000, to shorten the pause.
A node purges keys only while its disk is low, so the volumes of the running nodes shrink until the keys are forgotten.

--control   sends the writes to a running node instead of the proxy, so the paused node gets no client request.
--restart   kills and restarts the paused node instead of resuming it, which discards its socket buffers.
--defaults  keeps both settings at their defaults, and pauses for up to 30 minutes.
"""
import shutil
import signal
import subprocess
import sys
import time

from harness.clients_support import Proxy
from harness.cluster import SMALL_CACHE_SETTINGS, Cluster
from harness.history_files import mount_volumes
from harness.scenario import (
    IS_CONTROL,
    build_keys,
    build_put,
    count_reply_codes,
    log_message,
    require_precondition,
    run_main,
    wait_until,
)
from harness.volumes import enter_mount_namespace

USES_DEFAULTS = "--defaults" in sys.argv
TTL_S = 20
KEY_COUNT = 100
RUNNING_NODES = ["n0", "n1"]
VOLUME_BYTES = 2048 << 20
RESERVED_MIB = 64  # A node reserves at most a tenth of its volume, and its disk is low below twice the reserve.


def read_sequences(cluster, keys):
    """Return {key: sequences} for the keys that have a value."""
    replies = cluster.execute_pipeline("n0", [("KV.GET", key) for key in keys])
    require_precondition(all(isinstance(reply, list) for reply in replies), "a quorum read failed")
    return {key: [int(sibling[2]) for sibling in reply[1]] for key, reply in zip(keys, replies) if reply[1]}


def resize_volume(directory, size_bytes):
    subprocess.run(["mount", "-o", f"remount,size={size_bytes}", directory], check=True)


def wait_for_purge(cluster):
    directories = [cluster.get_data_directory(node) for node in RUNNING_NODES]
    for directory in directories:
        resize_volume(directory, shutil.disk_usage(directory).used + (RESERVED_MIB << 20))
    is_forgotten = wait_until(
        lambda: not any(cluster.get_metric(node, "weir_store_keys") for node in RUNNING_NODES),
        1800 if USES_DEFAULTS else 240,
        2,
    )
    require_precondition(is_forgotten, "the expired keys were not collected")
    for directory in directories:
        resize_volume(directory, VOLUME_BYTES)
    require_precondition(
        wait_until(lambda: "DISK_FULL" not in cluster.get_failed_checks(), 30), "DISK_FULL outlasted the resize"
    )


def run_scenario():
    enter_mount_namespace()
    settings = [] if USES_DEFAULTS else ["tombstone.grace_ms=5000", "node.absence_timeout_ms=10000"]
    with Cluster() as cluster, mount_volumes(cluster, VOLUME_BYTES >> 20, RUNNING_NODES):
        cluster.settings = [*SMALL_CACHE_SETTINGS, f"storage.reserved_disk_mib={RESERVED_MIB}", *settings]
        cluster.footprint = "small"
        cluster.form_cluster(3)
        keys = build_keys("vehicle", KEY_COUNT)
        with Proxy(cluster) as proxy, cluster.open_connection(
            "n0"
        ) if IS_CONTROL else proxy.open_connection() as connection:
            for sequence in range(1, 21):
                connection.execute_pipeline([build_put(key, sequence, 1) for key in build_keys("warm-up", KEY_COUNT)])
            time.sleep(3)  # After 1.5 s without requests, the client's next writes use coordinators.
            cluster.pause_node("n2")
            for sequence in (1, 2):
                replies = connection.execute_pipeline([build_put(key, sequence, TTL_S) for key in keys])
                log_message(f"sequence {sequence} got {count_reply_codes(replies)}")
                keys = [key for key, reply in zip(keys, replies) if reply == "OK"]
                time.sleep(1)
            require_precondition(len(keys) >= KEY_COUNT // 4, "too few keys got OK for both sequences")
            require_precondition(read_sequences(cluster, keys) == dict.fromkeys(keys, [2]), "sequence 2 is missing")
            wait_for_purge(cluster)
            require_precondition(not read_sequences(cluster, keys), "the keys have not expired")
            log_message("the keys have expired and are collected")
            restarted_keys, empty_keys = keys[::2], keys[1::2]
            counts = count_reply_codes(connection.execute_pipeline([build_put(key, 0) for key in restarted_keys]))
            require_precondition(counts == {"OK": len(restarted_keys)}, f"sequence 0 got {counts}")
            require_precondition(
                read_sequences(cluster, keys) == dict.fromkeys(restarted_keys, [0]), "sequence 0 is missing"
            )
            if "--restart" in sys.argv:
                cluster.stop_node("n2", signal.SIGKILL)
                cluster.start_nodes(["n2"])
            else:
                cluster.resume_node("n2")
            revived_keys = set()
            for _ in range(TTL_S + 10):
                time.sleep(1)
                revived_keys.update(read_sequences(cluster, empty_keys))
            final_sequences = read_sequences(cluster, restarted_keys)
    lost_count = sum(0 not in final_sequences.get(key, []) for key in restarted_keys)
    failures = []
    if revived_keys:
        failures.append(f"{len(revived_keys)} of {len(empty_keys)} keys showed a replaced and expired value again")
    if lost_count:
        failures.append(f"{lost_count} of {len(restarted_keys)} writes of sequence 0 got OK and are lost")
    return failures


if __name__ == "__main__":
    run_main(run_scenario)
