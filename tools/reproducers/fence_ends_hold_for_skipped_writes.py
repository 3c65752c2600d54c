#!/usr/bin/env python3
"""Skipped HINTED writes must return if the operator follows docs/storage.md, Failures, before acknowledging the loss.

Of five nodes, n0 and n1 acknowledge keys and are killed. The disk of n1 is destroyed, and n0 skips its log blocks: DATA_LOSS.
The operator stops n0 to make the blocks readable, and starts it again. tombstone.grace_ms is 5,000, and the absence timeout is 10 s.

--long-stop  keeps n0 stopped for 45 s, which exceeds the absence timeout.
--long-wait  lets n0 run for 30 s more before its restart.
--control    with either option, keeps the default absence timeout.
--replace    writes only keys of which n0 is no replica, and finishes the procedure: verify, acknowledge-loss, replace the disk.
--late       starts n1 20 s after the others.
--remove     removes n1 instead of starting it on an empty disk.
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


def run_scenario():
    has_short_timeout = bool({"--long-stop", "--long-wait"} & set(sys.argv)) and not IS_CONTROL
    with Cluster(
        [
            "tombstone.grace_ms=5000",
            "storage.read_error_timeout_ms=1000",
            *(["node.absence_timeout_ms=10000"] if has_short_timeout else []),
        ]
    ) as cluster:
        bad_range = BadRange(cluster, "n0")
        settings = cluster.settings
        cluster.settings = [*settings, "storage.checkpoint_interval_ms=3600000"]
        names = cluster.form_cluster(5, 32, 60)
        keys = build_keys("vehicle", 300)
        if "--replace" in sys.argv:
            keys = [
                key
                for key, replicas in cluster.locate_replicas("n0", build_keys("vehicle", 1000)).items()
                if "n0" not in replicas
            ]
            keys += [
                key
                for key, replicas in cluster.locate_replicas("n0", build_keys("other", 20)).items()
                if {"n0", "n1"} <= replicas and "--with-ok" in sys.argv
            ]
        cluster.stop_nodes(names[2:])
        time.sleep(1)
        outcomes = write_marked_range(cluster, keys)
        require_precondition(set(outcomes) <= {"OK", "HINTED"}, f"the writes got {outcomes}")
        cluster.stop_nodes(["n0", "n1"], signal.SIGKILL)
        destroy_disk(cluster, "n1")
        set_marked_range(cluster, "n0", bad_range)
        cluster.settings = [*settings, "storage.checkpoint_interval_ms=2000"]
        if "--remove" in sys.argv:
            cluster.start_nodes(["n0", *names[2:]])
            time.sleep(8)
            log_message(cluster.run_cli("n2", "node", "remove", "n1", "--force", "--accept-data-loss"))
            time.sleep(15)
        else:
            if "--late" in sys.argv:
                cluster.start_nodes(["n0", *names[2:]])
                time.sleep(20)
                log_message(f"without n1: {cluster.get_failed_checks('n2')}")
            cluster.start_nodes(["n1"] if "--late" in sys.argv else names)
            require_precondition(wait_until(lambda: "DATA_LOSS" in cluster.get_failed_checks("n2"), 40), "no DATA_LOSS")
            require_precondition(
                wait_until(lambda: "CATCHING_UP" not in cluster.get_failed_checks("n2"), 40), "no catch-up"
            )
        time.sleep(4 if {"--long-stop", "--replace"} & set(sys.argv) else 20)
        log_message(
            f"writes={outcomes} reads={read_keys(cluster.ports['n2'], keys)} checks={cluster.get_failed_checks('n2')}"
        )
        if "--long-wait" in sys.argv:
            for _ in range(3):
                time.sleep(10)
                log_message(
                    f"absences={cluster.get_status('n2').get('absences')} checks={cluster.get_failed_checks('n2')}"
                )
        bad_range.clear_block()
        cluster.stop_node("n0")
        if "--long-stop" in sys.argv:
            time.sleep(45)
            log_message(f"absences={cluster.get_status('n2').get('absences')} checks={cluster.get_failed_checks('n2')}")
        cluster.start_node("n0")
        require_precondition(wait_until(lambda: "merged the writes" in cluster.read_log("n0"), 60, 0.05), "no merge")
        log_message([line[:220] for line in cluster.read_log("n0").splitlines() if "merged the writes" in line])
        if "--replace" in sys.argv:

            def verify_replicas():
                exit_status, output = cluster.run_cli("n0", "repair", "verify")
                log_message(f"weir repair verify exited with {exit_status}: {output[:120]!r}")
                return exit_status == 0

            require_precondition(wait_until(verify_replicas, 60, 0.05), "weir repair verify did not pass")
            log_message(f"after verify: {read_keys(cluster.ports['n2'], keys)}")
            cluster.require_cli("n0", "repair", "acknowledge-loss")
            cluster.stop_node("n0", signal.SIGKILL)
            destroy_disk(cluster, "n0")
            cluster.start_nodes(["n0"])
        if wait_until(lambda: read_keys(cluster.ports["n2"], keys) == {"present": len(keys)}, 20):
            return []
        return [f"quorum reads give {read_keys(cluster.ports['n2'], keys)}; checks={cluster.get_failed_checks('n2')}"]


run_main(run_scenario)
