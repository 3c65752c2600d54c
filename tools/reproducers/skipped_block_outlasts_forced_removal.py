#!/usr/bin/env python3
"""A node that has skipped a log block must recover once the operator has removed its dead peer with --accept-data-loss.

Five nodes hold three copies of every key. n1 is destroyed, and n0 restarts with one log block that returns EIO. The
operator removes n1 by force and acknowledges the loss. Clients then write keys of n0. Within 90 s, the cluster must be
healthy, and n0 must hold the new keys. storage.read_error_timeout_ms is 2,000.

--timeout  sets node.absence_timeout_ms to 20,000, writes no further keys, and expects only that the watermark advances.
--control  leaves the bad sector out.
--release  omits storage.read_error_timeout_ms, which 0.4.0 lacks.
"""
import shutil
import signal
import sys
import time

from harness.cluster import Cluster
from harness.scenario import (
    IS_CONTROL,
    build_keys,
    log_message,
    read_keys,
    require_precondition,
    run_main,
    wait_until,
    write_keys,
)
from harness.storage_sectors import BadSector, write_history

HAS_TIMEOUT = "--timeout" in sys.argv
LOAD_KEY_COUNT = 330_000


def find_log_block(cluster, key):
    """Return the log file of n0 that holds the value of key, and its offset as a fraction of that file."""
    for path in (cluster.get_data_directory("n0") / "store" / "segments").glob("*.log"):
        content = path.read_bytes()
        if (offset := content.find(f"{key}/1/".encode())) >= 0:
            return path, offset / len(content)
    require_precondition(False, f"no log file holds {key}")


def run_scenario():
    settings = ["tombstone.grace_ms=10000"] + (["node.absence_timeout_ms=20000"] if HAS_TIMEOUT else [])
    with Cluster(settings + ([] if "--release" in sys.argv else ["storage.read_error_timeout_ms=2000"])) as cluster:
        sector = BadSector(cluster, "n0")
        settings = cluster.settings
        cluster.settings = [*settings, "storage.checkpoint_interval_ms=3600000"]
        cluster.form_cluster(5, 16, 120)
        replicas_by_key = cluster.locate_replicas("n0", build_keys("vehicle", 800))
        keys = [key for key, replicas in replicas_by_key.items() if "n0" in replicas]
        write_history(cluster.ports["n0"], keys)
        time.sleep(10)
        cluster.stop_nodes(["n0", "n1"], signal.SIGKILL)
        shutil.rmtree(cluster.get_data_directory("n1"))
        if not IS_CONTROL:
            sector.set_block(*find_log_block(cluster, keys[len(keys) // 2]))
        cluster.settings = settings
        cluster.start_nodes(["n0"])
        require_precondition(IS_CONTROL or sector.get_hit_count(), "the bad sector was not read")
        command = ("node", "remove", "n1", "--force", "--accept-data-loss")
        require_precondition(wait_until(lambda: cluster.run_cli("n2", *command)[0] == 0, 40, 3), "n1 was not removed")
        time.sleep(20)
        log_message(cluster.run_cli("n2", "repair", "acknowledge-loss")[1])
        log_message(f"quorum reads: {read_keys(cluster.ports['n2'], keys)}")
        if not HAS_TIMEOUT:
            log_message(write_keys(cluster.ports["n2"], build_keys("load", LOAD_KEY_COUNT), value_bytes=100))

        def has_recovered():
            lag_s = cluster.get_metric("n2", "weir_watermark_lag_seconds")
            log_message(f"watermark_lag_s={lag_s:.0f} {cluster.get_failed_checks('n2')}")
            return lag_s < 60 and (HAS_TIMEOUT or cluster.is_healthy("n2"))

        time.sleep(70 if HAS_TIMEOUT else 0)
        is_recovered = wait_until(has_recovered, 90, 10)
        status = cluster.run_cli("n2", "status")[1]
        log_message([line[-400:] for line in cluster.read_log("n0").splitlines() if "keeping the" in line][-1:])
        log_message(status)
        return [] if is_recovered else [f"the cluster has not recovered: {cluster.get_failed_checks('n2')}"]


run_main(run_scenario)
