#!/usr/bin/env python3
"""A Java client that was paused while idle must run the requests that its application makes after the pause.

The client is paused for longer than tombstone.grace_ms, like a frozen container, with no request in flight.
When it resumes, it makes 200 new writes with a writer within 1 s. All nodes are healthy, so none may fail, as in 0.4.0.

--default-grace  keeps the default of 10 minutes, and pauses once.
--control        leaves the client idle for the same time, without a pause.
"""
import signal
import sys
import time

from harness.clients_paced_java import PacedJavaClient, count_failed_writes
from harness.cluster import Cluster
from harness.scenario import IS_CONTROL, log_message, require_precondition, run_main, wait_until

HAS_DEFAULT_GRACE = "--default-grace" in sys.argv
GRACE_S = 600 if HAS_DEFAULT_GRACE else 5
ROUND_COUNT = 1 if HAS_DEFAULT_GRACE else 4


def run_scenario():
    failures = []
    with Cluster([] if HAS_DEFAULT_GRACE else [f"tombstone.grace_ms={GRACE_S * 1000}"]) as cluster:
        nodes = cluster.form_cluster(3, 8, 120)
        with PacedJavaClient(cluster) as client:
            is_warm = wait_until(lambda: count_failed_writes(client.run_writes(200, 2)) == 0, 30)
            require_precondition(is_warm, "writes fail without a pause")
            for _ in range(ROUND_COUNT):
                time.sleep(1)
                if not IS_CONTROL:
                    client.process.send_signal(signal.SIGSTOP)
                time.sleep(GRACE_S + 3)
                client.process.send_signal(signal.SIGCONT)
                counts = client.run_writes(200, 1)
                log_message(f"writes={counts}")
                if count_failed_writes(counts):
                    failures.append(f"{count_failed_writes(counts)} of 200 writes that began after the pause failed")
            close_count = sum(cluster.read_log(node).count("no heartbeat") for node in nodes)
            log_message(f"heartbeat_close_count={close_count}, stored={client.check_results()}")
    return failures


if __name__ == "__main__":
    run_main(run_scenario)
