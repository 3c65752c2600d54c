#!/usr/bin/env python3
"""Writes to other keys must not drive a key to the metadata limit on a healthy cluster (A23, A8).

Each round writes four short-lived values without a writer to one key, and then 16,500 other keys without a writer
through the same node. Four TTLs only make the run shorter. --control gives the other keys a writer.
"""
import sys
import time

from lib.cluster import Cluster
from lib.connection import Connection
from lib.harness import log_message, require_precondition, run_main
from lib.versions_client import read_key

OTHER_OPTIONS = ("WRITER", "w", "SEQ", 1) if "--control" in sys.argv else ()
ROUND_COUNT = 135
BATCH_COUNT, BATCH_SIZE = 33, 500
TIMEOUT_S = 500


def run_scenario():
    with Cluster() as cluster:
        cluster.use_default_configuration()
        cluster.form_cluster(3)
        connection = Connection(cluster.ports["n0"])
        deadline = time.monotonic() + TIMEOUT_S
        for round_index in range(ROUND_COUNT):
            start_time = time.monotonic()
            require_precondition(start_time < deadline, f"only {round_index} rounds in {TIMEOUT_S} s")
            for ttl_s in (1, 2, 3, 5):
                reply = connection.execute_command("KV.PUT", "events", round_index, "TTL", ttl_s)
                if reply.startswith("SIBLINGS"):
                    time.sleep(20)
                    context, values = read_key(connection, "events")
                    log_message(
                        f"20 s later: sibling_count={len(values)}, failed checks: {cluster.get_failed_checks()}"
                    )
                    for options in (("CONTEXT", context), ("WRITER", "w", "SEQ", 1)):
                        log_message(
                            f"put with {options[0]}: {connection.execute_command('KV.PUT', 'events', 'v', *options)}"
                        )
                    return [f"round_index={round_index}: {reply}"]
            for batch_index in range(BATCH_COUNT):
                connection.execute_pipeline(
                    [
                        ("KV.PUT", f"{round_index}:{batch_index}:{index}", b"v", *OTHER_OPTIONS)
                        for index in range(BATCH_SIZE)
                    ]
                )
            time.sleep(max(0, start_time + 0.5 - time.monotonic()))
        return []


if __name__ == "__main__":
    run_main(run_scenario)
