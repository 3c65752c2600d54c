#!/usr/bin/env python3
"""A restore into another cluster drops a writer's value if that cluster's key has a writer floor.

No client of the target has seen the backed-up value, so it must become a sibling. 300 writers have used the key with contexts.

--control uses 200 writers.
"""
import time

from lib.cluster import Cluster
from lib.harness import IS_CONTROL, build_keys, require_precondition, run_main, wait_until
from lib.operator_tools import read_contexts, read_values, require_ok

SETTINGS = ["tombstone.grace_ms=5000"]
WRITER_COUNT = 200 if IS_CONTROL else 300


def run_scenario():
    with Cluster(SETTINGS) as source, Cluster(SETTINGS, port_offset=20) as target:
        names = source.form_cluster(3)
        keys = build_keys("jobs", 10)
        require_ok(source.ports["n0"], [("KV.PUT", key, "restored", "WRITER", "planner", "SEQ", 1) for key in keys])
        source.require_cli("n0", "backup", "--dir", source.directory / "backup")
        source.stop_nodes(names)
        target.form_cluster(3)
        port = target.ports["n0"]
        for index in range(WRITER_COUNT + 1):
            if index == WRITER_COUNT:
                write_time_ms = time.time() * 1000
                require_precondition(
                    wait_until(lambda: min(target.get_watermarks_ms().values()) > write_time_ms, 120),
                    "the watermark did not advance",
                )
            require_ok(
                port,
                [
                    ("KV.PUT", key, f"value {index}", "WRITER", f"session-{index}", "SEQ", 1, "CONTEXT", context)
                    for key, context in zip(keys, read_contexts(port, keys))
                ],
            )
        target.require_cli("n0", "restore", "--dir", source.directory / "backup")
        values = read_values(port, keys)
        require_precondition(not any(isinstance(value, str) for value in values), f"reads failed: {values}")
        lost_count = sum(b"restored" not in siblings for siblings in values)
        return [f"{lost_count} of {len(keys)} keys lack the restored value: {values[0]}"] if lost_count else []


run_main(run_scenario)
