#!/usr/bin/env python3
"""On a healthy cluster, the Java client's multiGet must read the keys that the same number of gets reads.

80 values of 1 MiB with one hash tag exceed the results that one KV.MGET may hold. The nodes have the default settings.

--many-tags  reads 300 values that are spread over all nodes.
"""
import collections
import sys
import time

from lib.clients_java import JavaClient, build_driver_keys
from lib.cluster import Cluster
from lib.harness import HOST, build_put, execute_commands, log_message, require_precondition, run_main

HAS_MANY_TAGS = "--many-tags" in sys.argv
KEY_COUNT = 300 if HAS_MANY_TAGS else 80
WARM_UP_ROUND_COUNT = 1 if HAS_MANY_TAGS else 3
KEY_PREFIX = "key" if HAS_MANY_TAGS else "tag}"  # The driver puts an opening brace before it.
ROUND_COUNT = 5
PRESENT = "QUORUM present"


def run_scenario():
    with Cluster() as cluster:
        cluster.use_default_configuration()
        cluster.form_cluster(3)
        port = cluster.ports["n0"]
        puts = [build_put(key, value_bytes=1 << 20) for key in build_driver_keys(KEY_PREFIX, KEY_COUNT)]
        require_precondition(set(execute_commands(port, puts, 5)) <= {"OK", "HINTED"}, "the initial writes failed")
        failure_counts = collections.Counter()
        with JavaClient(cluster.directory, f"{HOST}:{port}") as client:
            for round_index in range(-WARM_UP_ROUND_COUNT, ROUND_COUNT):
                for operation in ("get", "multi_get"):
                    time.sleep(3)
                    counts = client.run_operation(operation, KEY_PREFIX, KEY_COUNT)
                    log_message(f"{operation}: {counts} in {client.elapsed_ms} ms")
                    # The first rounds warm the processes up.
                    failure_counts[operation] += KEY_COUNT - counts.get(PRESENT, 0) if round_index >= 0 else 0
            log_message(*client.run_operation("statistics"))
    require_precondition(not failure_counts["get"], f"this machine is too slow: failure_counts={failure_counts}")
    return [f"multiGet failed {failure_counts['multi_get']} reads"] if failure_counts["multi_get"] else []


if __name__ == "__main__":
    run_main(run_scenario)
