#!/usr/bin/env python3
"""A stream of expiring values without a WRITER must succeed on a slow network, and after it (M6, promise 5).

One key of a cluster with default settings gets RATE writes a second with TTL 2, so it has about 40 siblings. For SLOW_S, each packet
between the 3 nodes takes 140 ms. No write may get SIBLINGS then, or in the RECOVERY_S after the delay has ended.

--control has a delay of 60 ms.
"""
import concurrent.futures
import os
import time

from lib.harness import IS_CONTROL, count_reply_codes, log_message, require_precondition, run_main
from lib.namespaces import NamespaceCluster, enter_private_namespaces
from lib.packet_delay import PacketDelay

RATE, SLOW_S, RECOVERY_S = 20, 40, int(os.environ.get("RECOVERY_S", 60))


def run_scenario():
    enter_private_namespaces()
    with NamespaceCluster(3) as cluster, concurrent.futures.ThreadPoolExecutor(64) as executor:
        cluster.form_ring()
        network = PacketDelay(cluster)

        def write_values(phase, duration_s):
            futures = []
            for index in range(RATE * duration_s):
                futures.append(executor.submit(cluster.execute_command, 0, "KV.PUT", "nearby", index, "TTL", 2))
                time.sleep(1 / RATE)
            replies = [future.result() for future in futures]
            log_message(f"{phase}: {count_reply_codes(replies)}")
            errors = [reply for reply in replies if reply.startswith("SIBLINGS")]
            return [f"{phase}: {len(errors)} of {len(replies)} writes got: {errors[0]}"] if errors else []

        require_precondition(not write_values("before the delay", 10), "a write was refused without a delay")
        network.set_delay(0.06 if IS_CONTROL else 0.14)
        failures = write_values("during the delay", SLOW_S)
        network.set_delay(0)
        for start_s in range(0, RECOVERY_S, 30):
            failures += write_values(f"from {start_s} s after the delay", 30)
        context, siblings, _ = cluster.execute_command(0, "KV.GET", "nearby")
        reply = cluster.execute_command(0, "KV.PUT", "nearby", "merged", "CONTEXT", context, "TTL", 2)
        log_message(f"{len(siblings)} siblings; failed checks {cluster.get_failed_checks(0)}; context write: {reply}")
        return failures + write_values("after a write with the context", 10)


run_main(run_scenario)
