#!/usr/bin/env python3
"""One client's read of a key of 40 MiB must not fail other clients' reads of small keys on a healthy cluster (A1, A9, R7).

While the large reply is in a replica's send buffer, the RANGE peer link is above peer.send_buffer_bytes, so Link.sendFrame
drops every range page and every read reply over 2 KiB. The coordinator never asks again, and answers UNAVAILABLE
after 1.5 s, long after the link has drained.

--control uses a key of 28 MiB. The nodes have the default settings.
--concurrent reads a key of 60 MiB twice at once.
"""
import collections
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from lib.cluster import Cluster
from lib.harness import execute_commands, log_message, require_precondition, run_main

READER_COUNT = 2 if "--concurrent" in sys.argv else 1
SIBLING_COUNT = 28 if "--control" in sys.argv else 60 if READER_COUNT > 1 else 40
LARGE_READ_COUNT = 8
LARGE_READ_INTERVAL_S = 2


def run_scenario():
    with Cluster() as cluster:
        cluster.use_default_configuration()
        cluster.form_cluster(3)
        port = cluster.ports["n0"]
        puts = [("KV.PUT", "large", bytes(1 << 20), "WRITER", f"w{index}", "SEQ", 1) for index in range(SIBLING_COUNT)]
        puts += [("KV.PUT", "small", bytes(4000)), ("KV.PUT", "{17}:report", bytes(1000))]
        require_precondition(set(execute_commands(port, puts, 1)) <= {"OK", "HINTED"}, "a write failed")
        counts, is_finished = collections.Counter(), threading.Event()

        def record_read(*command):
            reply = execute_commands(port, [command])[0]
            counts[" ".join(command), reply.split()[0] if isinstance(reply, str) else "ok"] += 1

        def repeat_read(*command):
            while not is_finished.wait(0.02):
                record_read(*command)

        commands = [("KV.GET", "small"), ("KV.RANGE", "{17}")]
        threads = [threading.Thread(target=repeat_read, args=command, daemon=True) for command in commands]
        for thread in threads:
            thread.start()
        time.sleep(5)
        for _ in range(LARGE_READ_COUNT):
            with ThreadPoolExecutor(READER_COUNT) as executor:
                list(executor.map(lambda _: record_read("KV.GET", "large"), range(READER_COUNT)))
            time.sleep(LARGE_READ_INTERVAL_S)
        is_finished.set()
        for thread in threads:
            thread.join()
        log_message(dict(counts))
    return [
        f"{command} got {code} {count} times"
        for (command, code), count in counts.items()
        if code != "ok" and command != "KV.GET large"
    ]


if __name__ == "__main__":
    run_main(run_scenario)
