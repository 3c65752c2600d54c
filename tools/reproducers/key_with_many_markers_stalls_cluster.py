#!/usr/bin/env python3
"""One client's pipeline on a key within the metadata limits must not fail other clients' writes.

A key has had 9,000 writers and holds one value. One connection then sends 1,000 reads of it, and later 1,000 writes of
a known writer with a context. Another client writes other keys, and each write must be acknowledged within 2 s.
--control reuses 60 writer ids.
"""
import itertools
import threading
import time

from lib.cluster import Cluster
from lib.harness import IS_CONTROL, build_put, count_reply_codes, execute_commands, log_message, run_main

KEY = "jobs"
WRITER_COUNT = 9000
BATCH_SIZE = 60
PIPELINE_LENGTH = 1000


def add_writers(port):
    writer_indexes = itertools.count()
    stored_count = 0
    while stored_count < WRITER_COUNT:
        commands = [
            ("KV.PUT", KEY, "v", "WRITER", f"{index % BATCH_SIZE if IS_CONTROL else index:036}", "SEQ", index)
            for index in itertools.islice(writer_indexes, 10)
        ]
        stored_count += execute_commands(port, commands, 1).count("OK")
        reply = execute_commands(port, [("KV.GET", KEY)])[0]
        if not isinstance(reply, str) and len(reply[1]) > 40:
            execute_commands(port, [("KV.PUT", KEY, "merged", "CONTEXT", reply[0])])


def measure_other_writes(cluster, name, commands):
    replies = []

    def send_pipeline():
        replies.extend(execute_commands(cluster.ports["n0"], commands, len(commands)))

    thread = threading.Thread(target=send_pipeline)
    thread.start()
    results, max_latency_s = [], 0
    while thread.is_alive():
        start = time.monotonic()
        results += execute_commands(cluster.ports["n1"], [build_put(f"{name}:{len(results)}")])
        max_latency_s = max(max_latency_s, time.monotonic() - start)
        time.sleep(0.01)
    codes = count_reply_codes(reply if isinstance(reply, str) else "value" for reply in replies)
    summary = f"during {name} {codes}, other writes got {count_reply_codes(results)} in up to {max_latency_s:.2f} s"
    log_message(summary)
    time.sleep(5)
    return [summary] if max_latency_s > 2 or set(results) - {"OK", "HINTED"} else []


def run_scenario():
    with Cluster() as cluster:
        cluster.use_default_configuration()
        cluster.form_cluster(3)
        add_writers(cluster.ports["n0"])
        failures = []
        for round_index in range(3):
            failures += measure_other_writes(cluster, "reads", [("KV.GET", KEY)] * PIPELINE_LENGTH)
            context = execute_commands(cluster.ports["n0"], [("KV.GET", KEY)])[0][0]
            options = ("WRITER", f"{0:036}", "EPOCH", round_index + 1, "CONTEXT", context)
            commands = [("KV.PUT", KEY, "v", "SEQ", index, *options) for index in range(PIPELINE_LENGTH)]
            failures += measure_other_writes(cluster, "writes", commands)
        return failures


if __name__ == "__main__":
    run_main(run_scenario)
