#!/usr/bin/env python3
"""One standby node whose disk reads block stops all replication, although the other two replicas are healthy.

n1 of the standby restarts, so that its caches are cold, and its disk reads then block. The primary overwrites 10,000 keys,
and adds 10,000. `replication wait` must succeed within 60 s. --control blocks no read.
storage.checkpoint_interval_ms=3000 only shortens the time until the keys are in the index files.
"""
import time

from harness.backup_support import Link, read_values, write_until_acknowledged
from harness.cluster import Cluster
from harness.scenario import (
    IS_CONTROL,
    build_keys,
    build_put,
    build_value,
    log_message,
    require_precondition,
    run_main,
    wait_until,
)
from harness.storage_faults import BLOCK, READ, FaultyDisk

SETTINGS = ["storage.checkpoint_interval_ms=3000"]
WAIT_TIMEOUT_S = 60


def run_scenario():
    with Cluster() as primary, Cluster(SETTINGS, port_offset=20) as standby, Link(primary, standby) as link:
        disk = FaultyDisk(standby, "n1")
        primary.form_cluster(3, 32, 90)
        standby.form_cluster(3, 32, 90)
        keys = build_keys("vehicle", 10000)
        write_until_acknowledged(primary, "n0", [build_put(key, 1) for key in keys])
        link.start_process()
        link.require_wait(120)
        time.sleep(7)
        standby.stop_node("n1")
        standby.start_nodes(["n1"])
        require_precondition(wait_until(standby.is_healthy, 90), "the standby is not HEALTHY after the restart of n1")
        if not IS_CONTROL:
            disk.set_fault(READ, BLOCK)
        changed_keys = keys + build_keys("trailer", 10000)
        write_until_acknowledged(primary, "n0", [build_put(key, 2) for key in changed_keys])
        start_s = time.monotonic()
        exit_status, output = link.run_wait(WAIT_TIMEOUT_S)
        log_message(f"wait exited with {exit_status} after {time.monotonic() - start_s:.1f} s: {output}")
        require_precondition(IS_CONTROL or disk.get_hit_count() > 0, "n1 has not read from its disk")
        log_message(f"the standby's node states are {standby.get_node_states('n0')}")
        values = read_values(standby, "n0", changed_keys)
        stale_count = sum(values[key] != [build_value(key, 2)] for key in changed_keys)
        if exit_status == 0 and stale_count == 0:
            return []
        return [f"wait exited with {exit_status}, and the standby lacks {stale_count} of {len(changed_keys)} writes"]


run_main(run_scenario)
