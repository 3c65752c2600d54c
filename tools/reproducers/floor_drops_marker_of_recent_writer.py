#!/usr/bin/env python3
"""A context keeps the markers of a key's 256 most recent writers, so the latest writer's retry must not revive its value.

The vehicle writes sequence 5 without a TTL and, after 300 other writers, sequence 6 with one. --control uses 200 writers.
"""
import sys
import time

from lib.cluster import Cluster
from lib.connection import Connection
from lib.harness import log_message, require_precondition, run_main, wait_until
from lib.versions_client import get_watermark_ms, read_key

WRITER_COUNT = 200 if "--control" in sys.argv else 300
KEY = "depot"


def run_scenario():
    with Cluster(["tombstone.grace_ms=5000"]) as cluster:
        cluster.form_cluster(3, 8)
        connection = Connection(cluster.ports["n0"], 200)

        def write_value(*arguments):
            reply = connection.execute_command("KV.PUT", KEY, *arguments)
            require_precondition(reply == "OK", f"{arguments[:5]} got {reply}")

        def wait_for_watermark(time_s):
            require_precondition(
                wait_until(lambda: get_watermark_ms(cluster) > time_s * 1000, 240), "the watermark did not advance"
            )
            log_message(f"the watermark is {get_watermark_ms(cluster) / 1000 - last_write_s:.0f} s past sequence 6")

        original = ("replaced", "WRITER", "vehicle", "SEQ", 5)
        write_value(*original)
        for index in range(WRITER_COUNT):
            write_value(
                "other",
                "WRITER",
                f"writer{index}",
                "SEQ",
                1,
                *(("CONTEXT", read_key(connection, KEY)[0]) if index % 50 == 0 else ()),
            )
        write_value("expiring", "WRITER", "vehicle", "SEQ", 6, "TTL", 60)
        last_write_s = time.time()
        wait_for_watermark(last_write_s)
        write_value("merged", "CONTEXT", read_key(connection, KEY)[0])
        wait_for_watermark(last_write_s + 72)
        reply = connection.execute_command("KV.PUT", KEY, *original)
        values = read_key(connection, KEY)[1]
        log_message(f"the retry of sequence 5 got {reply}; the key has {values}")
        return ["the most recent writer's retry revived a replaced value"] if b"replaced" in values else []


if __name__ == "__main__":
    run_main(run_scenario)
