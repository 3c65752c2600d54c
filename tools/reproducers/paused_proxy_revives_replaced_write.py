#!/usr/bin/env python3
"""A write that waited in a paused proxy's socket beyond the grace period must not run as a new write.

The application sends sequence 1 to the proxy, which is paused. After a timeout it closes that connection and repeats
the write on another endpoint, as documented for writes with a writer. Sequence 2 replaces it, and both expire. After
the keys are forgotten, half of them get OK for a restarted sequence 0. Then the proxy resumes.

--control  kills the paused proxy instead of resuming it, which discards its socket buffers.
"""
import signal
import time

from lib.clients_support import Proxy
from lib.cluster import Cluster
from lib.harness import (
    IS_CONTROL,
    build_keys,
    build_put,
    count_reply_codes,
    log_message,
    require_precondition,
    run_main,
    wait_until,
)
from paused_node_revives_acknowledged_write import read_sequences

TTL_S = 10


def run_scenario():
    with Cluster(["tombstone.grace_ms=5000", "node.absence_timeout_ms=10000"]) as cluster:
        cluster.form_cluster(3, 8, 90)
        keys = build_keys("vehicle", 100)
        with Proxy(cluster) as proxy:
            with proxy.open_connection() as connection:
                connection.execute_pipeline([build_put(key, 1, 1) for key in build_keys("warm-up", 100)])
                proxy.process.send_signal(signal.SIGSTOP)
                connection.send_commands([build_put(key, 1, TTL_S) for key in keys])
                time.sleep(2)
            for sequence in (1, 2):
                replies = cluster.execute_pipeline("n0", [build_put(key, sequence, TTL_S) for key in keys])
                log_message(f"sequence {sequence} got {count_reply_codes(replies)}")
            is_forgotten = wait_until(
                lambda: not any(cluster.get_metric(node, "weir_store_keys") for node in ("n0", "n1")), 200, 2
            )
            require_precondition(is_forgotten, "the expired keys were not collected")
            restarted_keys, empty_keys = keys[::2], keys[1::2]
            counts = count_reply_codes(cluster.execute_pipeline("n0", [build_put(key, 0) for key in restarted_keys]))
            require_precondition(counts == {"OK": len(restarted_keys)}, f"sequence 0 got {counts}")
            proxy.process.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGCONT)
            revived_keys = set()
            for _ in range(TTL_S + 10):
                time.sleep(1)
                revived_keys.update(read_sequences(cluster, empty_keys))
            final_sequences = read_sequences(cluster, restarted_keys)
    lost_count = sum(0 not in final_sequences.get(key, []) for key in restarted_keys)
    failures = []
    if revived_keys:
        failures.append(f"{len(revived_keys)} of {len(empty_keys)} keys showed a replaced and expired value again")
    if lost_count:
        failures.append(f"{lost_count} of {len(restarted_keys)} writes of sequence 0 got OK and are lost")
    return failures


if __name__ == "__main__":
    run_main(run_scenario)
