#!/usr/bin/env python3
"""Skipped HINTED writes must return if their blocks recover before the loss is acknowledged (docs/storage.md, Failures).

Of five nodes, n0 and n1 acknowledge keys, are killed, and skip their log blocks. The blocks of n0 recover 20 s later,
and it restarts. tombstone.grace_ms is 5,000, and storage.read_error_timeout_ms is 1,000.

--destroy-disk  destroys the disk of n1 instead.
--control       keeps the default grace period.
"""
import signal
import sys
import time

from lib.cluster import Cluster
from lib.harness import (
    IS_CONTROL,
    build_keys,
    log_message,
    read_keys,
    require_precondition,
    run_main,
    wait_until,
)
from lib.storage_ranges import BadRange, destroy_disk, set_marked_range, write_marked_range

KEYS = build_keys("vehicle", 300)
DESTROYS_DISK = "--destroy-disk" in sys.argv


def run_scenario():
    grace_settings = [] if IS_CONTROL else ["tombstone.grace_ms=5000"]
    with Cluster(["storage.read_error_timeout_ms=1000", *grace_settings]) as cluster:
        bad_ranges = {name: BadRange(cluster, name) for name in (["n0"] if DESTROYS_DISK else ["n0", "n1"])}
        settings = cluster.settings
        cluster.settings = [*settings, "storage.checkpoint_interval_ms=3600000"]
        names = cluster.form_cluster(5, 32, 90)
        cluster.stop_nodes(names[2:])
        time.sleep(1)
        outcomes = write_marked_range(cluster, KEYS)
        require_precondition(set(outcomes) == {"OK", "HINTED"}, f"the writes got {outcomes}")
        cluster.stop_nodes(["n0", "n1"], signal.SIGKILL)
        if DESTROYS_DISK:
            destroy_disk(cluster, "n1")
        for name, bad_range in bad_ranges.items():
            set_marked_range(cluster, name, bad_range)
        cluster.settings = [*settings, "storage.checkpoint_interval_ms=2000"]
        cluster.start_nodes(names)
        time.sleep(20)
        log_message(f"before the recovery: {outcomes}, {read_keys(cluster.ports['n2'], KEYS)}")
        bad_ranges["n0"].clear_block()
        cluster.stop_node("n0")
        cluster.start_nodes(["n0"])
        if not wait_until(lambda: read_keys(cluster.ports["n2"], KEYS) == {"present": len(KEYS)}, 30):
            return [f"quorum reads give {read_keys(cluster.ports['n2'], KEYS)}"]
        start_ms = time.time() * 1000
        cluster.require_cli("n0", "repair", "acknowledge-loss")
        if not IS_CONTROL and not wait_until(lambda: min(cluster.get_watermarks_ms().values()) > start_ms, 90, 2):
            return ["the watermarks did not resume within 90 s of the acknowledgement"]
        counts = read_keys(cluster.ports["n2"], KEYS)
        return [] if counts == {"present": len(KEYS)} else [f"after the acknowledgement, quorum reads give {counts}"]


run_main(run_scenario)
