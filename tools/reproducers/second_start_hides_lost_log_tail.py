#!/usr/bin/env python3
"""A node that lost the tail of its open log segment must catch up, however often it starts (B3, A1, A6).

The open segment of a stopped node is truncated, or with --restore-store its store/ is replaced by an older copy. The node
starts once while its peers are paused, is stopped, and starts again. After HEALTHY, a second node gets the same fault.
--control leaves out the first start. The short grace period only makes the watermark advance sooner; --default-grace
keeps the default.
"""
import os
import shutil
import signal
import sys
import time

from lib.cluster import Cluster
from lib.harness import build_keys, log_message, read_keys, require_precondition, run_main, wait_until, write_keys
from lib.versions_client import get_watermark_ms

RESTORES_STORE = "--restore-store" in sys.argv
KEYS = build_keys("vehicle", 1000)
SETTINGS = ([] if "--default-grace" in sys.argv else ["tombstone.grace_ms=5000"]) + (
    [] if RESTORES_STORE else ["storage.checkpoint_interval_ms=600000"]
)


def roll_back_store(cluster, name):
    store_directory = cluster.directory / name / "store"
    if RESTORES_STORE:
        shutil.rmtree(store_directory)
        shutil.copytree(cluster.directory / f"{name}.copy", store_directory)
    else:
        os.truncate(max((store_directory / "segments").glob("*.log")), 4096)


def run_scenario():
    with Cluster(SETTINGS) as cluster:
        names = cluster.form_cluster(3)
        port = cluster.ports["n0"]
        write_keys(port, build_keys("old", 1000))
        require_precondition(wait_until(lambda: get_watermark_ms(cluster) > 0, 240), "no watermark")
        for name in names[1:]:
            cluster.stop_node(name)
            shutil.copytree(cluster.directory / name / "store", cluster.directory / f"{name}.copy")
            cluster.start_nodes([name])
            require_precondition(wait_until(cluster.is_healthy, 60), "not HEALTHY after a restart")
        require_precondition(
            wait_until(lambda: write_keys(port, KEYS) == {"OK": len(KEYS)}, 30), "a write did not get OK"
        )
        written_ms = time.time() * 1000
        require_precondition(
            wait_until(lambda: get_watermark_ms(cluster) > written_ms + 1000, 300), "the watermark stalled"
        )
        failures = []
        for name in names[1:]:
            cluster.stop_node(name)
            roll_back_store(cluster, name)
            if "--control" not in sys.argv:
                peers = [cluster.processes[peer] for peer in names if peer != name]
                for peer in peers:
                    peer.send_signal(signal.SIGSTOP)
                cluster.start_nodes([name])
                cluster.stop_node(name)
                for peer in peers:
                    peer.send_signal(signal.SIGCONT)
            cluster.start_nodes([name])
            wait_until(lambda: "absent" not in read_keys(cluster.ports[name], KEYS, "KV.LOCAL"), 65, 2)
            require_precondition(wait_until(cluster.is_healthy, 30), f"not HEALTHY: {cluster.get_failed_checks()}")
            counts = read_keys(cluster.ports[name], KEYS, "KV.LOCAL")
            log_message(f"HEALTHY; KV.LOCAL on {name}: {counts}")
            if "absent" in counts:
                failures.append(f"{name} lacks {counts['absent']} OK writes 65 s after its start, while HEALTHY")
        for name in reversed(names):
            counts = read_keys(cluster.ports[name], KEYS)
            if "absent" in counts:
                failures.append(f"quorum reads through {name} miss OK writes: {counts}")
        return failures


if __name__ == "__main__":
    run_main(run_scenario)
