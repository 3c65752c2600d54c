#!/usr/bin/env python3
"""One skipped log block must raise no DATA_LOSS, and the cluster must become healthy (docs/monitoring.md, DATA_LOSS).

Five nodes acknowledge keys. n0 is killed and skips its log blocks. No other disk has a fault.

--reboot          all nodes lose power together with n0.
--remove          n4 is killed and removed by force once the cluster is healthy again.
--control         leaves the log of n0 readable.
"""
import signal
import sys
import time

from lib.cluster import Cluster, delete_evidence
from lib.harness import (
    IS_CONTROL,
    build_keys,
    log_message,
    read_keys,
    require_precondition,
    run_main,
    wait_until,
)
from lib.storage_ranges import BadRange, set_marked_range, write_marked_range

KEYS = build_keys("vehicle", 300)
SETTINGS = ["tombstone.grace_ms=5000", "storage.checkpoint_interval_ms=3600000", "storage.read_error_timeout_ms=1000"]


def run_scenario():
    with Cluster(SETTINGS) as cluster:
        bad_range = BadRange(cluster, "n0")
        names = cluster.form_cluster(5, 32, 90)
        failures = []

        def check_health(step):
            wait_until(lambda: cluster.is_healthy("n0") or "DATA_LOSS" in cluster.get_failed_checks("n0"), 45)
            health = cluster.get_status("n0")["health"]
            log_message(f"after {step}: {health} reads={read_keys(cluster.ports['n1'], KEYS)}")
            failures.extend(f"after {step}: {check}" for check in health)

        log_message(write_marked_range(cluster, KEYS))
        time.sleep(2)
        stopped = names if "--reboot" in sys.argv else ["n0"]
        cluster.stop_nodes(stopped, signal.SIGKILL)
        if "--reboot" in sys.argv:
            for name in names:
                delete_evidence(cluster.get_data_directory(name))
        if not IS_CONTROL:
            set_marked_range(cluster, "n0", bad_range)
        cluster.settings = [*cluster.settings, "storage.checkpoint_interval_ms=2000"]
        cluster.start_nodes(stopped)
        require_precondition(IS_CONTROL or "skipped blockCount" in cluster.read_log("n0"), "n0 skipped no block")
        time.sleep(8)
        check_health("the start")
        if "--remove" in sys.argv:
            cluster.stop_node("n4", signal.SIGKILL)
            time.sleep(3)
            log_message(cluster.require_cli("n0", "node", "remove", "n4", "--force"))
            time.sleep(8)
            check_health("the removal")
        if not failures:
            start_ms = time.time() * 1000
            if not wait_until(lambda: min(cluster.get_watermarks_ms().values()) > start_ms - 10000, 40, 1):
                failures.append("the watermarks did not advance within 40 s")
        log_message([line[:220] for line in cluster.read_log("n0").splitlines() if "has lost data" in line])
        return failures


run_main(run_scenario)
