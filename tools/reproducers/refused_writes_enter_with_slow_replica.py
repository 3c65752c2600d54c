#!/usr/bin/env python3
"""With one replica down and one slow disk, writes that both running replicas refuse must not enter through a fallback.

By default each write has its own writer. With --no-writer, the script also checks that a later write without a context
removes no value that a quorum read has returned. --control omits the disk delay.
"""
import collections
import sys
import time

from lib.harness import IS_CONTROL, build_put, log_message, require_precondition, run_main
from lib.history_cluster import FaultCluster
from lib.namespaces import enter_private_namespaces

HAS_WRITER = "--no-writer" not in sys.argv
KEY = "jobs"


def run_scenario():
    enter_private_namespaces()
    with FaultCluster(5, settings={"fault_injection.enabled": "true"}) as cluster:
        cluster.form_ring()
        replicas = cluster.locate_replicas(0, [KEY])[KEY]
        for index in range(64):
            cluster.write_acknowledged(replicas[0], "KV.PUT", KEY, f"acknowledged{index}")
        cluster.kill_node(replicas[2])
        if not IS_CONTROL:
            cluster.call_api(replicas[1], "/v1/faults/disk-delay?delay_ms=60", "POST")
        deadline = time.monotonic() + 10
        while time.monotonic() < deadline:
            cluster.execute_pipeline(
                replicas[0], [build_put(f"vehicle{index}", time.monotonic_ns()) for index in range(50)]
            )
            time.sleep(0.02)
        log_message({node["name"]: node["state"] for node in cluster.get_status(replicas[0])["nodes"]})
        replies = [
            cluster.execute_command(
                replicas[0],
                "KV.PUT",
                KEY,
                f"refused{index}",
                *(("WRITER", f"writer{index}", "SEQ", 1) if HAS_WRITER else ()),
            )
            for index in range(100)
        ]
        # A refusal that no peer has confirmed has the code UNAVAILABLE, but must not enter either.
        codes = collections.Counter("refused" if "a node refused the write" in it else it.split()[0] for it in replies)
        cluster.call_api(replicas[1], "/v1/faults/clear", "POST")
        cluster.start_node(replicas[2])
        require_precondition(cluster.wait_until_healthy(90), "not HEALTHY 90 s after the restart")
        time.sleep(5)
        before = {sibling[0] for sibling in cluster.read_key(0, KEY)[1]}
        log_message(f"{dict(codes)}; the key has {len(before)} siblings")
        reply = cluster.execute_command(replicas[0], "KV.PUT", KEY, "no-context")
        removed = before - {sibling[0] for sibling in cluster.read_key(0, KEY)[1]}
        log_message(f"a write with no writer and no context got {reply[:20]}, and removed {len(removed)} siblings")
        appeared_count = len(before) - 64 - codes["HINTED"] - codes["OK"] - codes["UNAVAILABLE"]
        return [f"at least {appeared_count} refused writes appeared"] * (appeared_count > 0) + [
            f"a write without a context removed {len(removed)} values that a quorum read had returned"
        ] * bool(removed)


if __name__ == "__main__":
    run_main(run_scenario)
