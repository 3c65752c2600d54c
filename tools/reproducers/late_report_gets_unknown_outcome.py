#!/usr/bin/env python3
"""On a healthy cluster, the Java client must answer a lower sequence with SUPERSEDED or an acknowledgement.

Sequence 100 has a TTL of 1 s. Sequence 50 of one key after another goes through `weir proxy`, until the keys have
forgotten sequence 100. `tombstone.grace_ms` is shortened to 10 s. With --control, the writes go to a node.
"""
import collections
import time

from lib.clients_support import Proxy
from lib.cluster import Cluster
from lib.connection import Connection
from lib.harness import (
    IS_CONTROL,
    build_keys,
    build_put,
    log_message,
    require_precondition,
    run_main,
    wait_until,
    write_keys,
)

KEY_COUNT = 900
WRITE_INTERVAL_S = 0.05
FINAL_OK_COUNT = 30
UNKNOWN_OUTCOME_PREFIX = "UNAVAILABLE one attempt was refused"


def run_scenario():
    with Cluster(["tombstone.grace_ms=10000"]) as cluster:
        cluster.form_cluster(3, 8, 90)
        with Proxy(cluster) as proxy, Connection(cluster.ports["n0"] if IS_CONTROL else proxy.port) as connection:
            keys = build_keys("vehicle", KEY_COUNT)
            is_written = wait_until(
                lambda: write_keys(cluster.ports["n0"], keys, sequence=100, ttl_s=1) == {"OK": KEY_COUNT}, 20
            )
            require_precondition(is_written, "sequence 100 did not get OK")
            counts, unknown_replies = collections.Counter(), []
            for key in keys:
                reply = connection.execute_command(*build_put(key, 50, 60))
                counts[reply.partition(" ")[0]] += 1
                if reply.startswith(UNKNOWN_OUTCOME_PREFIX):
                    unknown_replies.append(reply)
                if counts["OK"] == FINAL_OK_COUNT:
                    break
                time.sleep(WRITE_INTERVAL_S)
            log_message(f"sequence 50 got {dict(counts)}; failed checks: {cluster.get_failed_checks()}")
    require_precondition(counts["OK"] and counts["SUPERSEDED"], "the writes did not span the end of the grace period")
    if unknown_replies:
        return [f"expected no unknown outcome; {len(unknown_replies)} writes got one: {unknown_replies[0]}"]
    return []


if __name__ == "__main__":
    run_main(run_scenario)
