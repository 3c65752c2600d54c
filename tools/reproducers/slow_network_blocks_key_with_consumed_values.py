#!/usr/bin/env python3
"""Values without a WRITER, which a consumer deletes with its context, must be accepted on a slow network and after it.

One key of a cluster with default settings gets RATE writes a second. A consumer reads the key and deletes what it saw, so the key
has few siblings. For SLOW_S, each packet between the 3 nodes takes 140 ms. No write may get SIBLINGS for the metadata limit then, or
in the RECOVERY_S after the delay has ended. A second key gets the same load with a TTL of 300 s.

--control has a delay of 60 ms.
"""
import concurrent.futures
import os
import threading
import time

from lib.harness import IS_CONTROL, count_reply_codes, log_message, require_precondition, run_main
from lib.namespaces import NamespaceCluster, enter_private_namespaces
from lib.packet_delay import PacketDelay

RATE, SLOW_S, RECOVERY_S = 20, 75, int(os.environ.get("RECOVERY_S", 30))
OPTIONS_BY_KEY = {"no-ttl": (), "ttl-300": ("TTL", 300)}


def run_scenario():
    enter_private_namespaces()
    with NamespaceCluster(3) as cluster, concurrent.futures.ThreadPoolExecutor(96) as executor:
        cluster.form_ring()
        network, stop_event, context_sizes = PacketDelay(cluster), threading.Event(), {}

        def consume_values(key):
            while not stop_event.wait(0.1):
                reply = cluster.execute_command(0, "KV.GET", key)
                if isinstance(reply, list) and reply[1]:
                    context_sizes[key] = len(reply[0])
                    cluster.execute_command(0, "KV.DEL", key, "CONTEXT", reply[0])

        def write_values(phase, duration_s):
            futures, failures = {key: [] for key in OPTIONS_BY_KEY}, []
            for index in range(RATE * duration_s):
                for key, options in OPTIONS_BY_KEY.items():
                    futures[key].append(executor.submit(cluster.execute_command, 0, "KV.PUT", key, index, *options))
                time.sleep(1 / RATE)
            for key in OPTIONS_BY_KEY:
                replies = [future.result() for future in futures[key]]
                log_message(f"{phase}, {key}: {count_reply_codes(replies)}; context of {context_sizes.get(key)} bytes")
                errors = [reply for reply in replies if reply.startswith("SIBLINGS") and "metadata" in reply]
                failures += [f"{phase}, {key}: {len(errors)} of {len(replies)} got: {errors[0]}"] if errors else []
            return failures

        consumers = [executor.submit(consume_values, key) for key in OPTIONS_BY_KEY]
        try:
            require_precondition(not write_values("before the delay", 5), "a write was refused without a delay")
            network.set_delay(0.06 if IS_CONTROL else 0.14)
            failures = write_values("during the delay", SLOW_S)
            network.set_delay(0)
            for start_s in range(0, RECOVERY_S, 30):
                failures += write_values(f"from {start_s} s after the delay", 30)
        finally:
            stop_event.set()
        for consumer in consumers:
            consumer.result()
        return failures


run_main(run_scenario)
