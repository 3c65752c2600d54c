#!/usr/bin/env python3
"""A returning volume discards acknowledged writes whose second disk was rolled back, unseen by any running peer.

n2 is stopped, and n0 and n1 acknowledge 1,000 writes and a key with five siblings of 1 MB. n1 is restored from an earlier copy,
and n0 starts on an empty mount point. After the watermark has advanced, n0 gets its intact volume back.

--graceful stops n0 and n1 with SIGTERM.
--unrecorded takes the copy so shortly before the stop that the volume of n0 has no record of a later state of n1.
--control leaves the rollback out.
"""
import json
import shutil
import signal
import sys
import time

from lib.cluster import Cluster, delete_evidence
from lib.harness import (
    build_keys,
    execute_commands,
    log_message,
    read_keys,
    require_precondition,
    run_main,
    wait_until,
    write_keys,
)

LARGE_VALUES = [bytes([index]) * 1_000_000 for index in range(5)]


def get_oldest_watermark_ms(cluster):
    nodes = json.loads(cluster.run_cli("n2", "repair", "status", "--json")[1])["nodes"]
    return min(node["repair"].get("oldest_watermark_millis") or 0 for node in nodes)


def run_scenario():
    with Cluster(["tombstone.grace_ms=5000"]) as cluster:
        names = cluster.form_cluster(3, 8)
        directory, port = cluster.directory, cluster.ports["n0"]
        cluster.stop_node("n2")
        if "--unrecorded" in sys.argv:
            positions = next(directory.glob("n0/blobs/repair-peer-positions*"))
            saved_at_ns = positions.stat().st_mtime_ns
            write_keys(port, ["earlier"])
            require_precondition(wait_until(lambda: positions.stat().st_mtime_ns != saved_at_ns, 20, 0.02), "no save")
            cluster.processes["n1"].send_signal(signal.SIGSTOP)
            shutil.copytree(directory / "n1", directory / "n1-snapshot")
            cluster.processes["n1"].send_signal(signal.SIGCONT)
        else:
            cluster.stop_node("n1")
            shutil.copytree(directory / "n1", directory / "n1-snapshot")
            cluster.start_nodes(["n1"])
        keys = build_keys("vehicle", 1000)
        require_precondition(wait_until(lambda: write_keys(port, keys) == {"OK": len(keys)}, 20), "a write failed")
        for index, value in enumerate(LARGE_VALUES):
            put = ("KV.PUT", "large", value, "WRITER", f"writer{index}", "SEQ", 1)
            require_precondition(wait_until(lambda: execute_commands(port, [put]) == ["OK"], 20), "a write failed")
        write_time_ms = time.time() * 1000
        cluster.stop_node("n0", signal.SIGTERM if "--graceful" in sys.argv else signal.SIGKILL)
        cluster.stop_node("n1", signal.SIGTERM if "--graceful" in sys.argv else signal.SIGKILL)
        (directory / "n0").rename(directory / "n0-volume")
        if "--control" not in sys.argv:
            shutil.rmtree(directory / "n1")
            (directory / "n1-snapshot").rename(directory / "n1")
            delete_evidence(directory / "n1")  # Otherwise n1 detects the rollback itself.
        cluster.start_nodes(names)
        require_precondition(
            wait_until(lambda: get_oldest_watermark_ms(cluster) > write_time_ms, 90, 5), "the watermark stalls"
        )
        cluster.stop_node("n0")
        shutil.rmtree(directory / "n0")
        (directory / "n0-volume").rename(directory / "n0")
        cluster.start_nodes(["n0"])
        failures = []
        if "--control" not in sys.argv and "--unrecorded" not in sys.argv:
            # The volume reveals the rollback of n1 after its catch-up.
            if not wait_until(lambda: cluster.get_failed_checks() == ["POSSIBLE_DATA_LOSS"], 60):
                failures.append(f"expected only POSSIBLE_DATA_LOSS, got {cluster.get_failed_checks()}")
            cluster.run_cli("n0", "repair", "acknowledge-loss")
        require_precondition(wait_until(cluster.is_healthy, 60), f"failed checks: {cluster.get_failed_checks()}")

        counts = read_keys(port, keys)
        log_message(f"quorum reads: {counts}")
        if counts != {"present": len(keys)}:
            failures.append(f"quorum reads of {len(keys)} OK writes: {counts}")
        reply = execute_commands(port, [("KV.GET", "large")])[0]
        if isinstance(reply, str) or sorted(sibling[0] for sibling in reply[1]) != LARGE_VALUES:
            failures.append("the large key lacks siblings")
        return failures


run_main(run_scenario)
