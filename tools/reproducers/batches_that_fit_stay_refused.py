#!/usr/bin/env python3
"""Batches of reads that fit the timeout must not be refused.

A Java client has a link of 100 Mbit/s to three healthy nodes. It reads 24 batches of 160 values of 100 KB with
concurrent calls of get, one batch at a time, each in about 1.35 s of its 1.9 s. No
read may fail from the fifth batch on. $CLIENT_LIB_DIRECTORY selects another client. Needs root and a tbf qdisc.

--control      uses batches of 90 values, which take less than half of the timeout.
--large-batch  starts with one batch of three times the size, which starts the limit at once.
--multi-get    uses multiGet.
"""
import argparse
import subprocess
import time

from harness.clients_java import JavaClient, build_driver_keys
from harness.namespaces import NamespaceCluster, enter_private_namespaces
from harness.scenario import build_put, log_message, require_precondition, run_main, wait_until

APPLICATION_INDEX = 50


def run_scenario():
    parser = argparse.ArgumentParser()
    for name in ("control", "multi-get", "large-batch"):
        parser.add_argument(f"--{name}", action="store_true")
    options = parser.parse_args()
    options.key_count = 90 if options.control else 160
    with NamespaceCluster(3) as cluster:
        prefix = cluster.get_namespace_prefix(APPLICATION_INDEX)
        cluster.form_ring()
        for key in build_driver_keys("key", 3 * options.key_count):
            put = build_put(key, value_bytes=100_000)
            require_precondition(wait_until(lambda: cluster.execute_command(0, *put) == "OK", 20), "no OK")
        shaping = f"tc qdisc add dev v{APPLICATION_INDEX} root tbf rate 100mbit burst 256k latency 50ms"
        subprocess.run(shaping.split(), check=True)
        with JavaClient(cluster.directory, cluster.get_seeds(), prefix) as client:

            def read_batches(label, batch_count, key_count):
                """Return the number of failed reads of each batch."""
                failure_counts, descriptions, codes = [], [], set()
                for _ in range(batch_count):
                    counts = client.run_operation("multi_get" if options.multi_get else "get", "key", key_count)
                    failure_counts.append(key_count - counts.pop("QUORUM present", 0))
                    descriptions.append(f"{failure_counts[-1]}@{client.elapsed_ms}")
                    codes.update(counts)
                    time.sleep(0.1 if client.elapsed_ms < 100 else 0)  # Outlasts the reconnect delay.
                log_message(f"{label}, failures of {key_count}@ms: {' '.join(descriptions)} {sorted(codes)}")
                return failure_counts

            read_batches("warm-up", 6, 20)
            if options.large_batch:
                read_batches("large batch", 1, 3 * options.key_count)
            late_counts = read_batches("batches", 24, options.key_count)[4:]
    return [f"{sum(late_counts)} of {len(late_counts) * options.key_count} reads failed"] if sum(late_counts) else []


if __name__ == "__main__":
    enter_private_namespaces()
    run_main(run_scenario)
