#!/usr/bin/env python3
"""A related node's fault long after a node's death must not prevent its fence (M13, as of release 0.4.0).

One of 5 nodes dies. 35 s later, when its writes have long been replicated, one byte of one value is corrupted on
another node, in a partition of which the dead node is no replica. With --erase, that node's disk is replaced instead.
--control only restarts it. node.absence_timeout_ms is 60 s instead of 10 minutes, and tombstone.grace_ms is 5 s.
"""
import sys
import time

from harness.membership_support import TopologyCluster
from harness.namespaces import enter_private_namespaces
from harness.scenario import IS_CONTROL, build_keys, log_message, require_precondition, run_main, wait_until

MARKER = b"value-that-is-corrupted-on-disk"
FENCE_TIMEOUT_S = 60


def corrupt_marker(directory):
    for path in directory.rglob("*"):
        offset = path.read_bytes().find(MARKER) if path.is_file() else -1
        if offset >= 0:
            with open(path, "r+b") as file:
                file.seek(offset)
                file.write(b"X")
            return True
    return False


def run_scenario():
    settings = {"node.absence_timeout_ms": 60000, "tombstone.grace_ms": 5000, "storage.checkpoint_interval_ms": 4000}
    with TopologyCluster(5, settings=settings) as cluster:
        cluster.form_ring()
        dead, damaged = 4, 3
        keys = build_keys("vehicle", 200)
        key = next(
            key
            for key, replicas in cluster.locate_replicas(0, build_keys("marker", 100)).items()
            if damaged in replicas and dead not in replicas
        )
        cluster.write_acknowledged(0, "KV.PUT", key, MARKER * 200, "WRITER", "w", "SEQ", 1)
        cluster.require_ok_writes(0, keys)
        time.sleep(3)
        cluster.kill_node(dead)
        time.sleep(35)
        cluster.stop_node(damaged)
        if not IS_CONTROL and "--erase" in sys.argv:
            cluster.replace_data_directory(damaged)
        elif not IS_CONTROL:
            require_precondition(corrupt_marker(cluster.get_data_directory(damaged)), "no file has the marker")
        cluster.start_node(damaged)
        time.sleep(3)
        log_message(f"local read: {str(cluster.execute_command(damaged, 'KV.LOCAL', key))[:120]}")

        def get_phase():
            return cluster.get_absences(0).get(f"n{dead}", {}).get("phase")

        cluster.require_state(lambda: get_phase() in ("restored", "fenced"), 90, "the dead node is restored")
        is_fenced = wait_until(lambda: get_phase() == "fenced", FENCE_TIMEOUT_S)
        time.sleep(10 if is_fenced else 0)
        removal = cluster.call_api(0, f"/v1/nodes/n{dead}/remove?force=true&dry_run=true", "POST")
        summary = (
            f"phase={get_phase()}; watermark lag {cluster.get_metric(0, 'weir_watermark_lag_seconds'):.0f} s;"
            f" reads {cluster.read_keys(0, [*keys, key])}; checks {cluster.list_check_codes(0)}; removal: {removal}"
        )
        log_message(summary)
        log_message(cluster.run_cli(0, "status")[1])
        return [] if is_fenced else [f"no fence {FENCE_TIMEOUT_S} s after the restoration"]


enter_private_namespaces()
run_main(run_scenario)
