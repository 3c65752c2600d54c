#!/usr/bin/env python3
"""A context from before the upgrade from 0.1.0 must not remove a write that it never saw (A10, B2).

A dispatcher reads each key while it holds a vehicle's sequence 100, which has a TTL. The key forgets that write after the
upgrade, and the vehicle's sequence 1 gets OK. The dispatcher then writes with its context.

--control reads the contexts just after the upgrade. Needs OLD_WEIR_LAUNCHER.
"""

from lib.harness import (
    IS_CONTROL,
    build_keys,
    count_reply_codes,
    execute_commands,
    log_message,
    require_precondition,
    run_main,
    wait_until,
)
from lib.operator_tools import ReleaseCluster, get_old_launcher, read_contexts, read_values, require_ok

TTL_S = 30


def build_reports(keys, sequence, *options):
    return [("KV.PUT", key, f"report-{sequence}", "WRITER", "vehicle", "SEQ", sequence, *options) for key in keys]


def run_scenario():
    with ReleaseCluster(["tombstone.grace_ms=10000"], launcher=get_old_launcher()) as cluster:
        names = cluster.form_cluster(3)
        port = cluster.ports["n0"]
        keys = build_keys("status", 100)
        require_ok(port, build_reports(keys, 100, "TTL", TTL_S))
        contexts = read_contexts(port, keys)
        cluster.upgrade_nodes(names)
        if IS_CONTROL:
            contexts = read_contexts(port, keys)
            require_precondition(all(read_values(port, keys)), "the values expired during the upgrade")
        require_precondition(
            wait_until(
                lambda: count_reply_codes(execute_commands(port, build_reports(keys, 1))) == {"OK": 100}, 240, 5
            ),
            "the keys did not forget sequence 100",
        )
        require_precondition(
            wait_until(lambda: read_values(port, keys) == [[b"report-1"]] * len(keys), 60), "sequence 1 is not readable"
        )
        notes = [("KV.PUT", key, "note", "CONTEXT", context) for key, context in zip(keys, contexts)]
        log_message(f"writes with the contexts: {count_reply_codes(execute_commands(port, notes))}")
        lost_count = sum(b"report-1" not in values for values in read_values(port, keys))
        next_codes = count_reply_codes(execute_commands(port, build_reports(keys, 2)))
    summary = f"{lost_count} of {len(keys)} OK writes of sequence 1 are gone, and sequence 2 got {next_codes}"
    log_message(summary)
    return [summary] if lost_count or "SUPERSEDED" in next_codes else []


if __name__ == "__main__":
    run_main(run_scenario)
