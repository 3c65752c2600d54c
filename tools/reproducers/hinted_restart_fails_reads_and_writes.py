#!/usr/bin/env python3
"""A sequence that restarts while its replicas are paused must leave the key readable and writable.

Keys of one partition get sequence 100 with a TTL at intervals. Fallbacks store sequence 1 while the replicas are paused,
and one replica is then killed. Where a read shows sequence 1, a context replaces it and sequence 2 follows.
--control raises EPOCH with the low sequences. The short grace period only shortens the run.
"""
import sys
import time

from lib.harness import log_message, require_precondition, run_main
from lib.history_cluster import FaultCluster, get_values
from lib.namespaces import enter_private_namespaces

WRITER_OPTIONS = ("WRITER", "w", "EPOCH", int("--control" in sys.argv))
KEYS = [f"{{tag}}:{index}" for index in range(200)]


def run_scenario():
    enter_private_namespaces()
    with FaultCluster(5, settings={"tombstone.grace_ms": 10000}) as cluster:
        cluster.form_ring()
        replicas = cluster.locate_replicas(0, KEYS[:1])[KEYS[0]]
        fallback = min(set(range(5)) - set(replicas))
        for key in KEYS:
            cluster.write_acknowledged(fallback, "KV.PUT", key, "old", "WRITER", "w", "SEQ", 100, "TTL", 1)
            time.sleep(0.2)
        for index in replicas:
            cluster.pause_node(index)
        time.sleep(1)
        for key in KEYS:
            cluster.write_acknowledged(fallback, "KV.PUT", key, "first", *WRITER_OPTIONS, "SEQ", 1)
        cluster.kill_node(replicas[2])
        for index in replicas[:2]:
            cluster.resume_node(index)
        time.sleep(20)

        errors, shown_count = {}, 0
        for key in KEYS:
            if isinstance(reply := cluster.execute_command(fallback, "KV.GET", key), str):
                errors.setdefault("quorum reads", []).append(reply)
            reply = cluster.execute_command(fallback, "KV.GET", key, "STALE")
            if get_values(reply) == ["first"]:
                shown_count += 1
                cluster.write_acknowledged(fallback, "KV.DEL", key, "CONTEXT", reply[0])
                answer = cluster.execute_command(fallback, "KV.PUT", key, "second", *WRITER_OPTIONS, "SEQ", 2)
                if get_values(cluster.execute_command(fallback, "KV.GET", key, "STALE")) != ["second"]:
                    errors.setdefault("later writes", []).append(answer)
        log_message(f"{shown_count} of {len(KEYS)} keys show sequence 1")
        require_precondition(shown_count, "no key has forgotten sequence 100")
        return [f"{len(replies)} {name} fail: {replies[0][:90]}" for name, replies in errors.items()]


if __name__ == "__main__":
    run_main(run_scenario)
