#!/usr/bin/env python3
"""A consumer that applies the feed's expiry times as documented must keep the values that KV.GET returns.

With ttl.count_downtime=false, 100 values get a TTL of 40 s. All hosts then lose power for 42 s, which prolongs the TTL.
A new consumer reads from START until it has caught up, and drops each value whose expiry time precedes that request.

--slow-clocks  uses the default settings and no outage. The nodes' wall clocks are 2 hours slow while the values get a TTL
               of 1 hour, and are then corrected. The consumer's clock is always correct.
--control      shortens the outage to 1 s, or leaves the clocks correct.
"""
import signal
import sys
import time

from lib.cluster import Cluster, delete_evidence
from lib.feed_support import require_health, require_writes
from lib.harness import IS_CONTROL, build_keys, build_put, log_message, read_keys, require_precondition, run_main
from lib.storage_clocks import install_clock_offsets, set_clock_offset

HAS_SLOW_CLOCKS = "--slow-clocks" in sys.argv
TTL_S = 3600 if HAS_SLOW_CLOCKS else 40
NODES = ["n0", "n1", "n2"]


def read_consumer_keys(cluster):
    """Return the keys that a consumer holds at its first caught-up page."""
    cursor, expiry_times_by_key = b"START", {}
    for _ in range(100):
        request_time_ms = time.time() * 1000
        reply = cluster.execute_command("n0", "KV.CHANGES", cursor, "WITHEXPIRY")
        if isinstance(reply, str):
            time.sleep(0.2)
            continue
        cursor, entries = reply
        expiry_times_by_key.update({key.decode(): times for key, _, times in entries})
        if cursor.startswith((b"c", b"d")):
            remaining_s = [
                round((it - request_time_ms) / 1000) for times in expiry_times_by_key.values() for it in times
            ]
            log_message(f"the feed has {len(remaining_s)} values, with the remaining seconds {set(remaining_s)}")
            return {key for key, times in expiry_times_by_key.items() if any(it > request_time_ms for it in times)}
    require_precondition(False, "the consumer did not catch up within 100 pages")


def run_scenario():
    keys = build_keys("vehicle", 100)
    with Cluster([] if HAS_SLOW_CLOCKS else ["ttl.count_downtime=false"]) as cluster:
        if HAS_SLOW_CLOCKS:
            install_clock_offsets(cluster, NODES)
        cluster.form_cluster(3, 8, 90)
        if HAS_SLOW_CLOCKS:
            set_clock_offset(cluster, NODES, 0 if IS_CONTROL else -2 * TTL_S)
            time.sleep(5)
        require_writes(cluster, "n0", [build_put(key, ttl_s=TTL_S) for key in keys])
        if HAS_SLOW_CLOCKS:
            set_clock_offset(cluster, NODES, 0)
            time.sleep(5)
        else:
            cluster.stop_nodes(NODES, signal.SIGKILL)
            for node in NODES:
                delete_evidence(cluster.get_data_directory(node))
            time.sleep(1 if IS_CONTROL else TTL_S + 2)
            cluster.start_nodes(NODES)
            require_health(cluster)
        consumer_keys = read_consumer_keys(cluster)
        time.sleep(5)
        counts = read_keys(cluster.ports["n0"], keys)
    log_message(f"the consumer holds {len(consumer_keys)} keys, and 5 s later KV.GET gives {counts}")
    require_precondition(counts == {"present": len(keys)}, "the values are not live")
    dropped_count = len(set(keys) - consumer_keys)
    return [f"the consumer dropped {dropped_count} of {len(keys)} values that KV.GET returns"] if dropped_count else []


run_main(run_scenario)
