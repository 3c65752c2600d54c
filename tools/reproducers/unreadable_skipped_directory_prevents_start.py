#!/usr/bin/env python3
"""A failure to read store/skipped/ must fail no start (the invariant of SkippedWrites).

n0 retains a log segment and writes a checkpoint. At its next start, opening store/skipped/ returns EIO.

--control  fails only the files in that directory.
"""
import errno
import signal
import time

from harness.cluster import Cluster
from harness.scenario import IS_CONTROL, build_keys, require_precondition, run_main, write_keys
from harness.storage_faults import OPEN, FaultyDisk
from harness.storage_ranges import BadRange

KEYS = build_keys("vehicle", 200)


def run_scenario():
    with Cluster(["storage.read_error_timeout_ms=1000", "storage.checkpoint_interval_ms=3600000"]) as cluster:
        bad_range = BadRange(cluster, "n0")
        cluster.form_cluster(3, 8, 90)
        write_keys(cluster.ports["n0"], KEYS)
        cluster.stop_node("n0", signal.SIGKILL)
        store = cluster.get_data_directory("n0") / "store"
        for path in store.glob("segments/*.log"):
            if (offset := path.read_bytes().find(b"vehicle:100/")) >= 0:
                bad_range.set_range(path, offset, offset + 8192)
        cluster.settings[-1] = "storage.checkpoint_interval_ms=1000"
        cluster.start_nodes(["n0"])
        time.sleep(20)
        cluster.stop_node("n0")
        bad_range.clear_block()
        require_precondition(list(store.glob("skipped/*.log")), "no segment was retained")
        FaultyDisk(cluster, "n0").set_fault(OPEN, errno.EIO, path_part="skipped/" if IS_CONTROL else "skipped")
        cluster.start_node("n0")
        return [] if cluster.wait_for_ping("n0", 15) else [f"n0 did not start: {cluster.read_log('n0')[-250:]}"]


run_main(run_scenario)
