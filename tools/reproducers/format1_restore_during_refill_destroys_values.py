#!/usr/bin/env python3
"""Restoring a 0.1.0 backup while one replica refills destroys newer acknowledged values on all replicas.

Under 0.1.0, sequence 100 without a TTL is backed up, deleted and forgotten, and the writer restarts with sequence 1. After the
upgrade n2 loses its directory, and the backup is restored as soon as n2 runs again. Sequence 1 must stay.

--control waits for the refill before the restore.
"""
import shutil
import signal
import time

from lib.harness import (
    IS_CONTROL,
    build_keys,
    build_put,
    log_message,
    read_keys,
    require_precondition,
    run_main,
    wait_until,
)
from lib.operator_tools import ReleaseCluster, get_old_launcher, read_values, require_ok


def run_scenario():
    with ReleaseCluster(["tombstone.grace_ms=5000"], launcher=get_old_launcher()) as cluster:
        names = cluster.form_cluster(3)
        port = cluster.ports["n0"]
        keys = build_keys("vehicle", 200)
        require_ok(port, [build_put(key, 100) for key in keys])
        cluster.require_cli("n0", "backup", "--dir", cluster.directory / "backup")
        require_ok(port, [("KV.DEL", key, "WRITER", "gateway", "SEQ", 101) for key in keys])
        require_precondition(
            wait_until(
                lambda: not any(node["report"]["store"]["key_count"] for node in cluster.get_status()["nodes"]), 120, 2
            ),
            "the deletes were not collected",
        )
        require_ok(port, [build_put(key, 1) for key in keys + build_keys("other", 150_000)])
        cluster.upgrade_nodes(names)
        require_precondition(read_keys(port, keys) == {"present": len(keys)}, "values are missing before the restore")
        cluster.stop_node("n2", signal.SIGKILL)
        shutil.rmtree(cluster.directory / "n2")
        cluster.start_nodes(["n2"])
        require_precondition(
            wait_until(lambda: "present" in read_keys(cluster.ports["n2"], keys, "KV.LOCAL"), 90, 0.2),
            "no refill began",
        )
        if IS_CONTROL:
            cluster.require_cli("n0", "status", "--wait", "--timeout", 180)
        log_message(f"copies of n2: {read_keys(cluster.ports['n2'], keys, 'KV.LOCAL')}")
        log_message(cluster.require_cli("n0", "restore", "--dir", cluster.directory / "backup"))
        cluster.require_cli("n0", "status", "--wait", "--timeout", 180)
        for name in names * 2:
            counts = read_keys(cluster.ports[name], keys)
            log_message(
                f"{name}: quorum reads {counts}, local copies {read_keys(cluster.ports[name], keys, 'KV.LOCAL')}"
            )
            time.sleep(3)
        values = read_values(port, keys)
        require_precondition(not any(isinstance(value, str) for value in values), "reads failed")
        lost_count = sum(not any(b"/1/" in value for value in siblings) for siblings in values)
        return (
            [f"{lost_count} of {len(keys)} values that were acknowledged after the backup are lost"]
            if lost_count
            else []
        )


run_main(run_scenario)
