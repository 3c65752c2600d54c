#!/usr/bin/env python3
"""A restore after a two-disk loss must return every lost value.

n0 is paused while n1 and n2 acknowledge writes, which are backed up. Both lose their disks, and n0 resumes. After `acknowledge-loss`,
contexts through three nodes rewrite the keys. The restore must add each lost value as a sibling.
--kill restarts n0 instead of pausing it. --rollback gives n1 an older copy of its directory, --rollback-both also n2.
--stagger starts n2 12 s after n1. --load adds vehicle writes. --twice has two losses. --previous runs PREVIOUS_WEIR_LAUNCHER.
--default-grace keeps tombstone.grace_ms. --control rewrites through one node, which makes no floor.
"""
import collections
import contextlib
import os
import shutil
import signal
import subprocess
import sys
import threading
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
    write_keys,
)
from lib.operator_tools import read_contexts, read_values, require_ok


def has_option(name):
    return "--" + name in sys.argv


def run_load(port):
    for sequence in range(1, 4000):
        with contextlib.suppress(OSError):
            write_keys(port, build_keys(f"load{sequence % 20}", 200), sequence=sequence, ttl_s=600, value_bytes=200)
        time.sleep(0.1)


def run_scenario():
    launcher = os.environ["PREVIOUS_WEIR_LAUNCHER"] if has_option("previous") else LAUNCHER
    with Cluster(["tombstone.grace_ms=5000"] if not has_option("default-grace") else [], 0, launcher) as cluster:
        cluster.form_cluster(3, 64)
        port, directory = cluster.ports["n0"], cluster.directory
        if has_option("load"):
            threading.Thread(target=run_load, args=(cluster.ports["n1"],), daemon=True).start()
        keys, vehicle_keys = build_keys("order", 640), build_keys("vehicle", 640)
        expected = {key: {b"new"} for key in keys}
        rolled_back = ["n1", "n2"] if has_option("rollback-both") else ["n1"] if has_option("rollback") else []
        loss_count = 2 if has_option("twice") else 1
        for index in range(1, loss_count + 1):
            time.sleep(10)
            require_precondition(wait_until(lambda: min(cluster.get_watermarks_ms().values()) > 0, 240), "no watermark")
            for name in rolled_back:
                cluster.processes[name].send_signal(signal.SIGSTOP)
                subprocess.run(
                    ["cp", "-a", "--sparse=always", directory / name, directory / f"{name}.copy"], check=True
                )
                cluster.processes[name].send_signal(signal.SIGCONT)
            if rolled_back and not has_option("recent-copy"):
                require_ok(port, [build_put(key) for key in build_keys("filler", 640)])
                time.sleep(5)
            if has_option("kill"):
                cluster.stop_node("n0", signal.SIGKILL)
            else:
                cluster.processes["n0"].send_signal(signal.SIGSTOP)
            time.sleep(8)
            value = b"old%d" % index
            require_ok(
                cluster.ports["n1"],
                [("KV.PUT", key, value) for key in keys] + [build_put(key, index, 3600) for key in vehicle_keys],
            )
            cluster.require_cli("n1", "backup", "--dir", directory / f"backup{index}")
            loss_time_ms = time.time() * 1000
            cluster.stop_nodes(["n1", "n2"], signal.SIGKILL)
            for name in ("n1", "n2"):
                shutil.rmtree(directory / name)
                if name in rolled_back:
                    (directory / f"{name}.copy").rename(directory / name)
            if has_option("kill"):
                cluster.start_node("n0")
            else:
                cluster.processes["n0"].send_signal(signal.SIGCONT)
            if has_option("stagger"):
                cluster.start_nodes(["n1"])
                time.sleep(12)
                cluster.start_nodes(["n2"])
            else:
                cluster.start_nodes(["n1", "n2"])
            require_precondition(
                wait_until(
                    lambda: cluster.get_failed_checks() == ["DATA_LOSS"]
                    and not any(isinstance(it, str) for it in read_values(port, keys)),
                    60,
                ),
                f"failed checks: {cluster.get_failed_checks()}",
            )
            time.sleep(3)
            log_message(str(cluster.get_status()["health"])[:300])
            lost_keys = [key for key, it in zip(keys, read_values(port, keys)) if value not in it]
            log_message(f"loss {index}: {len(lost_keys)} keys lost their value")
            for key in lost_keys:
                expected[key].add(value)
            cluster.require_cli("n0", "repair", "acknowledge-loss")
            if has_option("default-grace"):
                require_precondition(
                    wait_until(lambda: min(cluster.get_watermarks_ms().values()) > loss_time_ms, 300),
                    "the watermark did not pass the loss",
                )
            for name in ("n0", "n1", "n2", "n0", "n1"):
                write_port = cluster.ports["n0" if IS_CONTROL else name]
                require_ok(
                    write_port,
                    [("KV.PUT", key, "new", "CONTEXT", it) for key, it in zip(keys, read_contexts(write_port, keys))],
                )
                time.sleep(5)
        for path in (directory / "n0").rglob("*loss-records*"):
            log_message(f"{path.name}: {path.read_bytes()[:1200]}")
        for index in range(loss_count, 0, -1):
            log_message(cluster.require_cli("n0", "restore", "--dir", directory / f"backup{index}")[-200:])
        mismatches = collections.Counter(
            f"{it}, expected {sorted(expected[key])}"
            for key, it in zip(keys, read_values(port, keys))
            if set(it) != expected[key]
        )
        failures = [f"{count} of {len(keys)} keys have {text}" for text, count in mismatches.items()]
        counts = read_keys(port, vehicle_keys, sequence=loss_count)
        return failures + ([] if set(counts) == {"present"} else [f"vehicle keys: {counts}"])


run_main(run_scenario)
