#!/usr/bin/env python3
"""Reads of one key of 60 MiB through every node at once must not fail plain writes of other keys on a healthy cluster.

The replies filled a replica's shared limit of peer output, so it dropped its writes and acknowledgements too.

--control uses a key of 6 MiB. The nodes have the default settings.
"""
import collections
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from lib.cluster import Cluster
from lib.harness import build_keys, execute_commands, log_message, require_precondition, run_main, write_keys

SIBLING_COUNT = 6 if "--control" in sys.argv else 60
ROUND_COUNT = 10
ROUND_INTERVAL_S = 2
ACKNOWLEDGED = {"OK", "HINTED"}


def run_scenario():
    with Cluster() as cluster:
        cluster.use_default_configuration()
        ports = [cluster.ports[name] for name in cluster.form_cluster(6)]
        puts = [("KV.PUT", "large", bytes(1 << 20), "WRITER", f"w{index}", "SEQ", 1) for index in range(SIBLING_COUNT)]
        require_precondition(set(execute_commands(ports[0], puts, 1)) <= ACKNOWLEDGED, "a write failed")
        is_finished = threading.Event()

        def repeat_writes(port):
            counts, sequence = collections.Counter(), 0
            while not is_finished.wait(0.05):
                sequence += 1
                counts.update(write_keys(port, build_keys(f"status{port}", 20), sequence=sequence))
            return counts

        def read_large_key(port):
            reply = execute_commands(port, [("KV.GET", "large")])[0]
            return reply.split()[0] if isinstance(reply, str) else "ok"

        with ThreadPoolExecutor(2 * len(ports)) as executor:
            writers = [executor.submit(repeat_writes, port) for port in ports]
            read_counts = collections.Counter()
            try:
                time.sleep(10)
                for _ in range(ROUND_COUNT):
                    read_counts.update(executor.map(read_large_key, ports))
                    time.sleep(ROUND_INTERVAL_S)
            finally:
                is_finished.set()
            write_counts = sum((writer.result() for writer in writers), collections.Counter())
        log_message(f"writes: {dict(write_counts)}; large reads: {dict(read_counts)}")
        require_precondition(read_counts["ok"] > 0, "no large read succeeded")
    return [f"{count} plain writes got {code}" for code, count in write_counts.items() if code not in ACKNOWLEDGED]


if __name__ == "__main__":
    run_main(run_scenario)
