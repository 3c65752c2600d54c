#!/usr/bin/env python3
"""One get must succeed on a link that carries its value well within the Java client's timeout (the read side of CL-13).

The client's downlink has 7 Mbit/s, so a value of 1 MiB takes 1.25 s. The client hedges the read while the reply is
arriving, because only a request's size counts as transfer time. The copies share the link, and none arrives in 1.9 s.

--control reads the same keys once with redis-cli, within the same 1.9 s. --range uses getRange, which fails over in the
same way. --multi-get reads 1,000 keys of 1,000 bytes. Needs root.
"""
import collections
import os
import subprocess
import sys
import time

from harness.clients_java import JavaClient, build_driver_keys
from harness.namespaces import NamespaceCluster, enter_private_namespaces
from harness.scenario import build_put, log_message, require_precondition, run_main

CLIENT_INDEX = 9
LINK_RATE = "7mbit"
KEY_COUNT, VALUE_BYTES = (1000, 1000) if "--multi-get" in sys.argv else (1, 1 << 20)
ROUND_COUNT = 8 if KEY_COUNT == 1 else 40
INTERVAL_S = 4


def read_with_redis_cli(cluster, prefix):
    """Return the result counts and the elapsed milliseconds."""
    host, port = cluster.get_address(0)
    command = [*prefix, "redis-cli", "-h", host, "-p", str(port), "KV.MGET", *build_driver_keys("large", KEY_COUNT)]
    start_time = time.monotonic()
    output = subprocess.check_output(command, env={**os.environ, "REDISCLI_AUTH": os.environ["WEIR_PASSWORD"]})
    elapsed_ms = round((time.monotonic() - start_time) * 1000)
    return {"QUORUM present" if elapsed_ms < 1900 else "late": output.count(b"QUORUM")}, elapsed_ms


def run_scenario():
    enter_private_namespaces()
    operation = "get_range" if "--range" in sys.argv else "get" if KEY_COUNT == 1 else "multi_get"
    with NamespaceCluster(3) as cluster:
        cluster.form_ring()
        puts = [build_put(key, value_bytes=VALUE_BYTES) for key in build_driver_keys("large", KEY_COUNT)]
        require_precondition(set(cluster.execute_pipeline(0, puts)) == {"OK"}, "the initial writes failed")
        prefix = cluster.get_namespace_prefix(CLIENT_INDEX)
        with JavaClient(cluster.directory, "%s:%d" % cluster.get_address(0), prefix) as client:
            for _ in range(10):
                client.run_operation(operation, "large", KEY_COUNT)
            shaping = f"tc qdisc add dev v{CLIENT_INDEX} root tbf rate {LINK_RATE} burst 16k latency 100ms".split()
            require_precondition(subprocess.run(shaping).returncode == 0, "tc cannot add a tbf qdisc")
            total_counts = collections.Counter()
            for _ in range(ROUND_COUNT):
                time.sleep(INTERVAL_S)
                if "--control" in sys.argv:
                    counts, elapsed_ms = read_with_redis_cli(cluster, prefix)
                else:
                    counts, elapsed_ms = client.run_operation(operation, "large", KEY_COUNT), client.elapsed_ms
                log_message(f"{operation} of {KEY_COUNT} x {VALUE_BYTES} bytes: {counts} in {elapsed_ms} ms")
                total_counts.update(counts)
            log_message(*client.run_operation("statistics"))
            log_message(subprocess.getoutput(f"tc -s qdisc show dev v{CLIENT_INDEX} | grep Sent"))
    read_count = ROUND_COUNT * KEY_COUNT
    failure_count = read_count - total_counts["QUORUM present"]
    return [f"{failure_count} of {read_count} reads of a healthy, idle cluster failed"] if failure_count else []


if __name__ == "__main__":
    run_main(run_scenario)
