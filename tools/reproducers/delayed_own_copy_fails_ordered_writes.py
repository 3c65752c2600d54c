#!/usr/bin/env python3
"""With one node down, a writer's pipelined writes with rising sequences must all be acknowledged.

One connection sends, for each key, a put with a TTL and sequence 1, and then a delete with sequence 2. --control sends
the put without a TTL.
"""
import sys
import time

from lib.cluster import Cluster
from lib.harness import build_keys, build_put, count_reply_codes, execute_commands, run_main

TTL_S = None if "--control" in sys.argv else 3600


def run_scenario():
    with Cluster() as cluster:
        cluster.form_cluster(3)
        cluster.stop_node("n2")
        time.sleep(3)
        commands = []
        for key in build_keys("lease", 500):
            commands += [build_put(key, 1, TTL_S), ("KV.DEL", key, "WRITER", "gateway", "SEQ", 2)]
        replies = execute_commands(cluster.ports["n0"], commands, batch_size=20)
        errors = [reply for reply in replies if reply not in ("OK", "HINTED")]
        return [f"the writes got {count_reply_codes(replies)}: {errors[0]}"] if errors else []


if __name__ == "__main__":
    run_main(run_scenario)
