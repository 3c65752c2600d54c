#!/usr/bin/env python3
"""After an outage, `weir repair verify` reports missing writes on a converged cluster (docs/cli.md, `repair verify`).

One of three nodes is down for 40 s, which exceeds the grace period. Meanwhile values without a WRITER get a TTL of
35 s. Once the cluster is healthy, every replica has had every write, so each verification must pass. It fails while
the other two nodes have collected values that the returned node still holds as expired.

--control leaves the node running. tombstone.grace_ms is 5 s, so that a short outage exceeds it. Takes about 90 s.
"""
import signal
import time

from harness.cluster import Cluster
from harness.scenario import IS_CONTROL, count_reply_codes, log_message, require_precondition, run_main, wait_until

OUTAGE_S, TTL_S, VERIFICATION_PERIOD_S = 40, 35, 40


def run_scenario():
    with Cluster(["tombstone.grace_ms=5000"]) as cluster:
        cluster.form_cluster(3, 8)
        if not IS_CONTROL:
            cluster.stop_node("n2", signal.SIGKILL)
        time.sleep(5)
        commands = [("KV.PUT", f"event:{index}", "value", "TTL", TTL_S) for index in range(500)]
        codes = count_reply_codes(cluster.execute_pipeline("n0", commands))
        require_precondition(set(codes) <= {"OK", "HINTED"}, f"the writes got {codes}")
        time.sleep(OUTAGE_S - 5)
        if not IS_CONTROL:
            cluster.start_nodes(["n2"])
        require_precondition(wait_until(cluster.is_healthy, 30), "the cluster is not healthy 30 s after the restart")
        results, deadline = [], time.monotonic() + VERIFICATION_PERIOD_S
        while time.monotonic() < deadline:
            results.append(cluster.call_api("n0", "/v1/repair/verify", "POST"))
            require_precondition("consistent" in results[-1], f"the verification got {results[-1]}")
            log_message(
                f"consistent={results[-1]['consistent']} {results[-1]['problems'][:1]} {cluster.get_failed_checks()}"
            )
            time.sleep(2)
    failed_count = sum(not result["consistent"] for result in results)
    return [f"{failed_count} of {len(results)} verifications report missing writes"] if failed_count else []


run_main(run_scenario)
