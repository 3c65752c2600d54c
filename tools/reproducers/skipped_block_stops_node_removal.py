#!/usr/bin/env python3
"""`weir node remove` must finish if the leaving node restarts with an unreadable log block (docs/membership.md).

Five nodes acknowledge 300 keys, and the removal of n0 starts. n0 is killed, and its next start skips its log blocks.
No other node has a fault. tombstone.grace_ms is 5,000.

--control   leaves the log readable.
--remedies  after a failure, tries acknowledge-loss, a restart and the dry run of a forced removal.
--0.4.0     omits storage.read_error_timeout_ms, for a run in the checkout of that release.
"""
import signal
import sys
import time

from lib.cluster import Cluster
from lib.harness import IS_CONTROL, build_keys, log_message, read_keys, require_precondition, run_main, wait_until
from lib.storage_ranges import BadRange, set_marked_range, write_marked_range

KEYS = build_keys("vehicle", 300)


def run_scenario():
    settings = ["tombstone.grace_ms=5000", *([] if "--0.4.0" in sys.argv else ["storage.read_error_timeout_ms=1000"])]
    with Cluster([*settings, "storage.checkpoint_interval_ms=3600000"]) as cluster:
        bad_range = BadRange(cluster, "n0")
        cluster.form_cluster(5, 32, 90)
        log_message(write_marked_range(cluster, KEYS))
        log_message(cluster.require_cli("n1", "node", "remove", "n0"))
        cluster.stop_node("n0", signal.SIGKILL)
        if not IS_CONTROL:
            set_marked_range(cluster, "n0", bad_range)
        cluster.settings = cluster.settings[:-1]
        time.sleep(5)
        require_precondition(
            wait_until(lambda: cluster.get_metric("n1", "weir_ring_transfers") == 0, 30), "the transfers did not finish"
        )
        cluster.start_node("n0")
        require_precondition(wait_until(lambda: cluster.read_log("n0").count("is listening") == 2, 30), "no start")
        require_precondition(IS_CONTROL or bad_range.get_hit_count(), "no read of n0 failed")

        def is_removed():
            return "n0" not in cluster.get_node_states("n1") and cluster.is_healthy("n1")

        def describe_cluster():
            return (
                f"n0={cluster.get_node_states('n1').get('n0')} checks={cluster.get_failed_checks('n1')}"
                f" transfers={cluster.get_metric('n1', 'weir_ring_transfers')}"
                f" watermark_ms={cluster.get_watermarks_ms('n1')['n1']} reads={read_keys(cluster.ports['n1'], KEYS)}"
            )

        if wait_until(is_removed, 45):
            log_message(describe_cluster())
            return []
        failures = [f"45 s after the start: {describe_cluster()}"]
        if "--remedies" in sys.argv:
            log_message(cluster.run_cli("n1", "repair", "acknowledge-loss"))
            cluster.stop_node("n0")
            cluster.start_node("n0")
            wait_until(is_removed, 25)
            log_message(f"after acknowledge-loss and a restart: {describe_cluster()}")
            log_message(cluster.run_cli("n1", "node", "remove", "n0", "--force", "--dry-run"))
        return failures


run_main(run_scenario)
