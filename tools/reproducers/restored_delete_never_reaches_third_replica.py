#!/usr/bin/env python3
"""A replica that is down during a restore never receives a restored delete of one sibling.

A standby cluster holds an earlier backup of keys with two siblings. The source deletes one sibling, collects the
tombstone and is backed up again. That backup is restored into the standby while one of its nodes is stopped. 90 s after
the node's start, no replica may hold the deleted sibling. tombstone.grace_ms is 5 s, only to shorten the run.

--control restarts the node before the second restore.
"""
import time

from lib.cluster import Cluster
from lib.harness import IS_CONTROL, build_keys, log_message, require_precondition, run_main, wait_until
from lib.operator_tools import read_values, require_ok

SETTINGS = ["tombstone.grace_ms=5000"]


def wait_for_watermark(cluster):
    expected_ms = time.time() * 1000 + 6000
    require_precondition(
        wait_until(lambda: min(cluster.get_watermarks_ms().values()) > expected_ms, 120),
        f"the watermark is below {expected_ms} after 120 s",
    )


def run_scenario():
    with Cluster(SETTINGS) as source, Cluster(SETTINGS, port_offset=20) as standby:
        names = source.form_cluster(3)
        keys = build_keys("jobs", 500)
        require_ok(
            source.ports["n0"],
            [("KV.PUT", key, writer, "WRITER", writer, "SEQ", 1) for writer in ("deleted", "kept") for key in keys],
        )
        source.require_cli("n0", "backup", "--dir", source.directory / "first")
        require_ok(source.ports["n0"], [("KV.DEL", key, "WRITER", "deleted", "SEQ", 2) for key in keys])
        wait_for_watermark(source)
        standby.form_cluster(3)
        wait_for_watermark(standby)
        standby.require_cli("n0", "restore", "--dir", source.directory / "first")
        wait_for_watermark(standby)
        source.require_cli("n0", "backup", "--dir", source.directory / "second")
        source.stop_nodes(names)

        def count_stale_keys(name, command):
            return sum(
                not isinstance(values, str) and b"deleted" in values
                for values in read_values(standby.ports[name], keys, command)
            )

        standby.stop_node("n2")
        if IS_CONTROL:
            standby.start_nodes(["n2"])
            standby.require_cli("n0", "status", "--wait", "--timeout", 60)
            time.sleep(10)
        log_message(standby.require_cli("n0", "restore", "--dir", source.directory / "second"))
        require_precondition(
            read_values(standby.ports["n0"], keys) == [[b"kept"]] * len(keys), "the delete was not restored"
        )
        if not IS_CONTROL:
            standby.start_nodes(["n2"])
        if wait_until(lambda: count_stale_keys("n2", "KV.LOCAL") == 0, 90, 3):
            return []
        failures = [
            f"n2 holds {count_stale_keys('n2', 'KV.LOCAL')} of {len(keys)} deleted siblings after 90 s; "
            f"failed checks: {standby.get_failed_checks()}"
        ]
        for options in ([], ["--full"]):
            standby.require_cli("n0", "repair", "start", *options)
            time.sleep(12)
            log_message(
                f"after repair start {options}: {count_stale_keys('n2', 'KV.LOCAL')} stale keys, "
                f"repair verify exits with {standby.run_cli('n0', 'repair', 'verify')[0]}"
            )
        return failures


run_main(run_scenario)
