#!/usr/bin/python3
"""A closed segment of history stays on disk although clients have deleted every value in it.

docs/storage.md says that the next checkpoint removes a closed segment without a live value. The script writes one
batch of history, waits for its flush, writes a second batch, and waits for the merge of their keys. It then deletes the
whole first batch, and looks for a file of runs that holds only deleted values. storage.checkpoint_interval_ms is
3,000 in place of 30,000 to shorten the waits.

--control leaves the second batch out, so that no merge runs.
"""
import contextlib
import os
import time

from lib.cluster import Cluster
from lib.harness import IS_CONTROL, log_message, require_precondition, run_main, wait_until
from lib.history_files import NODE_NAMES, build_history_put, execute_until_acknowledged, list_run_files

CHECKPOINT_INTERVAL_S = 3
KEY_COUNT, VALUE_BYTES, VEHICLE_COUNT = 3000, 16_000, 20
DELETED_MARKER, LIVE_MARKER = b"deleted-value-marker", b"live-value-marker"


def write_batch(port, series, marker):
    keys = [f"vehicle:{{{index % VEHICLE_COUNT}}}:{series}:{index:06}" for index in range(KEY_COUNT)]
    commands = [build_history_put(key, marker + os.urandom(VALUE_BYTES)) for key in keys]
    require_precondition(not execute_until_acknowledged(port, commands, 30), "some writes were refused for 30 s")
    return keys


def list_deleted_segments(cluster):
    """Return {node/file: value count} of the run files that hold values of the first batch only."""
    counts = {}
    for node in NODE_NAMES:
        for path in list_run_files(cluster, node):
            with contextlib.suppress(FileNotFoundError):
                content = path.read_bytes()
                if DELETED_MARKER in content and LIVE_MARKER not in content:
                    counts[f"{node}/{path.name}"] = content.count(DELETED_MARKER)
    return counts


def run_scenario():
    with Cluster() as cluster:
        cluster.use_default_configuration()
        cluster.settings = [f"storage.checkpoint_interval_ms={CHECKPOINT_INTERVAL_S * 1000}"]
        cluster.form_cluster(3, 4, timeout_s=90)
        port = cluster.ports["n0"]
        keys = write_batch(port, "day1", DELETED_MARKER)
        time.sleep(2 * CHECKPOINT_INTERVAL_S)
        if not IS_CONTROL:
            write_batch(port, "day2", LIVE_MARKER)
        time.sleep(7 * CHECKPOINT_INTERVAL_S)
        require_precondition(list_deleted_segments(cluster), "no run file holds the first batch alone")
        deletes = [("KV.DEL", key, "WRITER", "gateway", "SEQ", 2) for key in keys]
        require_precondition(not execute_until_acknowledged(port, deletes, 30), "some deletes were refused for 30 s")
        cluster.require_cli("n0", "status", "--wait")
        log_message(f"deleted {len(keys)} keys of {list_deleted_segments(cluster)}")

        def is_removed():
            # A write gives the next checkpoint a change to save.
            cluster.execute_command("n0", "KV.PUT", "probe", "value", "WRITER", "gateway", "SEQ", time.monotonic_ns())
            return not list_deleted_segments(cluster)

        if wait_until(is_removed, 15 * CHECKPOINT_INTERVAL_S, 2):
            return []
        return [
            f"after 15 checkpoint intervals, these files hold only deleted values: {list_deleted_segments(cluster)}"
        ]


run_main(run_scenario)
