#!/usr/bin/env python3
"""The procedure for skipped writes in docs/storage.md, Failures, must lose no write.

n0 and n1 acknowledge keys while n2 is down. The disk of n1 is destroyed, and n0 skips their log blocks.
The blocks recover, and the operator follows the procedure. storage.read_error_timeout_ms is 1,000.

--no-verify  omits the acknowledgement and `weir repair verify`, which loses the keys.
"""
import signal
import sys
import time

from lib.cluster import Cluster
from lib.harness import build_keys, log_message, read_keys, require_precondition, run_main, wait_until
from lib.storage_ranges import BadRange, destroy_disk, set_marked_range, write_marked_range

KEYS = build_keys("vehicle", 1000)


def run_scenario():
    with Cluster(["storage.read_error_timeout_ms=1000"]) as cluster:
        bad_range = BadRange(cluster, "n0")
        settings = cluster.settings
        cluster.settings = [*settings, "storage.checkpoint_interval_ms=3600000"]
        names = cluster.form_cluster(3, 32, 90)
        cluster.stop_node("n2")
        require_precondition(write_marked_range(cluster, KEYS) == {"OK": len(KEYS)}, "a write got no OK")
        cluster.stop_nodes(["n0", "n1"], signal.SIGKILL)
        destroy_disk(cluster, "n1")
        set_marked_range(cluster, "n0", bad_range)
        cluster.settings = [*settings, "storage.checkpoint_interval_ms=2000"]
        cluster.start_nodes(names)
        require_precondition(wait_until(lambda: "DATA_LOSS" in cluster.get_failed_checks(), 60), "no DATA_LOSS")
        time.sleep(12)

        def read_copies():
            return [read_keys(cluster.ports[name], KEYS, "KV.LOCAL") for name in names]

        def verify_replicas():
            exit_status, output = cluster.run_cli("n0", "repair", "verify")
            log_message(f"weir repair verify exited with {exit_status}: {output[:200]}")
            return exit_status == 0

        bad_range.clear_block()
        cluster.stop_node("n0")
        cluster.start_node("n0")
        require_precondition(wait_until(lambda: "merged the writes" in cluster.read_log("n0"), 60, 0.05), "no merge")
        log_message(f"at the log line, the nodes hold {read_copies()}")
        if "--no-verify" not in sys.argv:
            if not wait_until(verify_replicas, 60, 0.05):
                return ["weir repair verify did not pass within 60 s"]
            cluster.require_cli("n0", "repair", "acknowledge-loss")
        cluster.stop_node("n0", signal.SIGKILL)
        destroy_disk(cluster, "n0")
        cluster.start_nodes(["n0"])
        if wait_until(lambda: read_copies() == [{"present": len(KEYS)}] * 3, 30):
            return []
        return [f"the nodes hold these of {len(KEYS)} acknowledged keys: {read_copies()}"]


run_main(run_scenario)
