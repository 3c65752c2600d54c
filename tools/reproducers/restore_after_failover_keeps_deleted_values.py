#!/usr/bin/env python3
"""A standby's backup does not delete values that the standby had restored from the primary.

The primary's backup is restored into a standby. There each key gets one read-modify-write and one delete, both through n0.
The standby's backup is then restored into the primary. Every key must be absent, as in the standby.

--control omits the read-modify-write, so that the delete's context has no floor.
"""
import sys
import time

from lib.cluster import Cluster
from lib.harness import IS_CONTROL, build_keys, require_precondition, run_main, wait_until
from lib.operator_tools import read_contexts, read_values, require_ok

SETTINGS = [] if "--default-grace" in sys.argv else ["tombstone.grace_ms=5000"]


def wait_for_watermark(cluster):
    now_ms = time.time() * 1000
    require_precondition(
        wait_until(lambda: min(cluster.get_watermarks_ms().values()) > now_ms, 300), "the watermark did not advance"
    )


def run_scenario():
    with Cluster(SETTINGS) as primary, Cluster(SETTINGS, port_offset=20) as standby:
        primary.form_cluster(3)
        keys = build_keys("order", 100)
        require_ok(primary.ports["n0"], [("KV.PUT", key, "created") for key in keys])
        primary.require_cli("n0", "backup", "--dir", primary.directory / "backup")
        standby.form_cluster(3)
        port = standby.ports["n0"]
        standby.require_cli("n0", "restore", "--dir", primary.directory / "backup")
        wait_for_watermark(standby)
        if not IS_CONTROL:
            require_ok(
                port,
                [
                    ("KV.PUT", key, "delivered", "CONTEXT", context)
                    for key, context in zip(keys, read_contexts(port, keys))
                ],
            )
        require_ok(port, [("KV.DEL", key, "CONTEXT", context) for key, context in zip(keys, read_contexts(port, keys))])
        require_precondition(read_values(port, keys) == [[]] * len(keys), "the deletes had no effect in the standby")
        standby.require_cli("n0", "backup", "--dir", standby.directory / "backup")
        primary.require_cli("n0", "restore", "--dir", standby.directory / "backup")
        values = read_values(primary.ports["n0"], keys)
        require_precondition(not any(isinstance(value, str) for value in values), f"reads failed: {values}")
        present_count = sum(map(bool, values))
        return (
            [f"{present_count} of {len(keys)} keys that the backup holds as deleted have {max(values)}"]
            if present_count
            else []
        )


run_main(run_scenario)
