#!/usr/bin/env python3
"""A restore after a two-disk loss must not revive values that survived it, and that clients then read and deleted.

n3's disk fails. Keys are written and backed up. n4's disk fails too, and both nodes start empty. After `acknowledge-loss`, contexts
through three nodes rewrite and delete the keys. Then the backup is restored.
--control keeps n4's disk. --restore-first also restores before the acknowledgement, as the runbook says. --remove removes both nodes
after the loss. --previous runs PREVIOUS_WEIR_LAUNCHER.
--delay writes to every partition and waits for the watermark before the first failure, and 5 s before the second.
Without it, the writes are within the loss period.
"""
import os
import shutil
import signal
import sys
import time

from lib.cluster import Cluster
from lib.harness import (
    IS_CONTROL,
    LAUNCHER,
    build_keys,
    build_put,
    log_message,
    read_keys,
    require_precondition,
    run_main,
    wait_until,
)
from lib.operator_tools import read_contexts, read_values, require_ok


def run_scenario():
    launcher = os.environ["PREVIOUS_WEIR_LAUNCHER"] if "--previous" in sys.argv else LAUNCHER
    with Cluster(["tombstone.grace_ms=5000"], 0, launcher) as cluster:
        cluster.form_cluster(5, 16)
        keys, vehicle_keys, port = build_keys("order", 400), build_keys("vehicle", 400), cluster.ports["n0"]
        backup_directory = cluster.directory / "backup"
        if "--delay" in sys.argv:
            require_ok(port, [build_put(key) for key in build_keys("earlier", 400)])
        formed_at_ms = time.time() * 1000
        time.sleep(10)
        if "--delay" in sys.argv:
            require_precondition(
                wait_until(lambda: min(cluster.get_watermarks_ms().values()) > formed_at_ms + 3000, 60), "no watermark"
            )
        cluster.stop_nodes(["n3"], signal.SIGKILL)
        time.sleep(5)
        require_ok(port, [("KV.PUT", key, "old") for key in keys] + [build_put(key, 1, 3600) for key in vehicle_keys])
        cluster.require_cli("n0", "backup", "--dir", backup_directory)
        time.sleep(5 if "--delay" in sys.argv else 0)
        cluster.stop_nodes(["n4"], signal.SIGKILL)
        for name in ["n3"] if IS_CONTROL else ["n3", "n4"]:
            shutil.rmtree(cluster.directory / name)
        if IS_CONTROL:
            cluster.start_nodes(["n3", "n4"])
        else:
            # Once n3's exclusion is complete, n4 may catch up without n3, and rightly report no loss.
            # That needs the metadata quorum, which n1's pause removes.
            cluster.pause_node("n1")
            cluster.start_nodes(["n3", "n4"])
            require_precondition(wait_until(lambda: "DATA_LOSS" in cluster.get_failed_checks(), 60), "no DATA_LOSS")
            cluster.resume_node("n1")
        require_precondition(
            wait_until(
                lambda: cluster.get_failed_checks() == ([] if IS_CONTROL else ["DATA_LOSS"])
                and all(set(it) == {b"old"} for it in read_values(port, keys)),
                120,
            ),
            "a value is missing, or the nodes have not caught up",
        )
        log_message("every key still has its value")
        if "--remove" in sys.argv:
            for name in ("n3", "n4"):
                cluster.require_cli("n0", "node", "remove", name)
            time.sleep(5)
            wait_until(lambda: cluster.get_metric("n0", "weir_ring_transfers") == 0, 60)
            log_message(f"after the removal: {cluster.get_failed_checks()}")
        require_ok(port, [build_put(key, 2, 3600) for key in vehicle_keys[::2]])
        if "--restore-first" in sys.argv:
            cluster.require_cli("n0", "restore", "--dir", backup_directory)
        if not IS_CONTROL:
            cluster.require_cli("n0", "repair", "acknowledge-loss")
        for name in ("n0", "n1", "n2", "n1", "n2"):
            port = cluster.ports[name]
            require_ok(
                port, [("KV.PUT", key, "new", "CONTEXT", it) for key, it in zip(keys, read_contexts(port, keys))]
            )
            time.sleep(6)
        require_ok(port, [("KV.DEL", key, "CONTEXT", it) for key, it in zip(keys, read_contexts(port, keys))])
        require_precondition(not any(read_values(port, keys)), "a deleted key has a value")
        cluster.require_cli("n0", "restore", "--dir", backup_directory)
        revived = [it for it in read_values(port, keys) if it]
        failures = [f"{len(revived)} of {len(keys)} deleted keys have {revived[0]}"] if revived else []
        for sequence, selected in ((2, vehicle_keys[::2]), (1, vehicle_keys[1::2])):
            counts = read_keys(port, selected, sequence=sequence)
            if set(counts) != {"present"}:
                failures.append(f"vehicle keys with sequence={sequence}: {counts}")
        return failures


run_main(run_scenario)
