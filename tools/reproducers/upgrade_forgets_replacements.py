#!/usr/bin/env python3
"""Values that 0.1.0 deleted or replaced just before the upgrade, and had not collected, must not return.

0.1.0 runs with the default tombstone.grace_ms. The upgrade lowers it only to shorten the wait.
The backup of 0.1.0 is restored into its own cluster, and with a backup from after the upgrade into a new cluster.
--control upgrades before the deletes. --newest-first reverses the restores in the new cluster. --lagging stops n2 before the deletes.
A key that holds only values with a TTL at the upgrade counts as lost, so a restore returns its old value, which is a failure.
--accept-revival accepts that value in those keys, so that the limit hides no failure of the other checks.
"""
import collections
import sys
import time

from harness.operator_tools import ReleaseCluster, get_old_launcher, read_contexts, read_values, require_ok
from harness.scenario import IS_CONTROL, build_keys, log_message, run_main

TTL = ("TTL", 25)
EXPIRING_CASES = ("writer_replaced_by_ttl", "writer_delete_then_ttl")


def build_writer(sequence, name="gateway"):
    return ("WRITER", name, "SEQ", sequence)


WRITER_PUT, PLAIN_PUT, CONTEXT_DELETE = ("KV.PUT", "old", *build_writer(5)), ("KV.PUT", "old"), ("KV.DEL", "CONTEXT")
WRITER_DELETE = ("KV.DEL", *build_writer(6))
# name: (write before the backup, writes before the upgrade, writes after the collection, expected values)
CASES = {
    "writer_delete": (WRITER_PUT, [WRITER_DELETE], [], []),
    "writer_context_delete": (WRITER_PUT, [CONTEXT_DELETE], [], []),
    "writer_long_ttl_delete": (WRITER_PUT + ("TTL", 3600), [WRITER_DELETE], [], []),
    "writer_replaced_by_plain": (WRITER_PUT, [("KV.PUT", "new", "CONTEXT")], [], [b"new"]),
    "writer_replaced_by_other_writer": (
        WRITER_PUT,
        [("KV.PUT", "new", *build_writer(1, "other"), "CONTEXT")],
        [],
        [b"new"],
    ),
    "writer_replaced_by_ttl": (WRITER_PUT, [("KV.PUT", "ttl", *build_writer(6), *TTL)], [], []),
    "writer_delete_then_ttl": (WRITER_PUT, [WRITER_DELETE, ("KV.PUT", "ttl", *build_writer(7), *TTL)], [], []),
    "writer_delete_then_next": (WRITER_PUT, [WRITER_DELETE], [("KV.PUT", "new", *build_writer(7))], [b"new"]),
    "writer_delete_then_context": (WRITER_PUT, [WRITER_DELETE], [("KV.PUT", "new", "CONTEXT")] * 3, [b"new"]),
    "plain_delete": (PLAIN_PUT, [CONTEXT_DELETE], [], []),
    "plain_long_ttl_delete": (PLAIN_PUT + ("TTL", 3600), [CONTEXT_DELETE], [], []),
    "plain_replaced": (PLAIN_PUT, [("KV.PUT", "new", "CONTEXT")], [], [b"new"]),
    "plain_replaced_by_writer": (PLAIN_PUT, [("KV.PUT", "new", *build_writer(1), "CONTEXT")], [], [b"new"]),
    "plain_delete_then_ttl": (PLAIN_PUT, [CONTEXT_DELETE, ("KV.PUT", "ttl", *TTL)], [], []),
    "plain_delete_then_put": (PLAIN_PUT, [CONTEXT_DELETE], [("KV.PUT", "new")], [b"new"]),
    "plain_delete_then_context": (PLAIN_PUT, [CONTEXT_DELETE], [("KV.PUT", "new", "CONTEXT")] * 3, [b"new"]),
    "plain_long_ttl": (PLAIN_PUT + ("TTL", 3600), [("KV.PUT", "ttl", *TTL)], [], [b"old"]),
    "plain_beside_ttl": (PLAIN_PUT, [("KV.PUT", "ttl", *TTL)], [], [b"old"]),
}
if not IS_CONTROL and "--lagging" not in sys.argv:
    CASES["writer_delete_then_restart"] = (WRITER_PUT, [WRITER_DELETE], [("KV.PUT", "new", *build_writer(1))], [b"new"])
failures = []


def apply_write(port, case, write):
    keys = build_keys(case, 30)
    require_ok(
        port,
        [
            (write[0], key, *write[1:], *([context] if write[-1] == "CONTEXT" else []))
            for key, context in zip(keys, read_contexts(port, keys))
        ],
    )


def check_cases(stage, cluster, is_final=True):
    for case, (_, _, later_writes, expected) in CASES.items():
        expected = expected if is_final or not later_writes else []
        values = read_values(cluster.ports["n0"], build_keys(case, 30))
        may_revive = "--accept-revival" in sys.argv and case in EXPIRING_CASES and stage.endswith("cluster")
        if may_revive and all(it == [b"old"] for it in values):
            continue
        mismatches = collections.Counter(str(it) for it in values if it != expected)
        if mismatches:
            failures.append(f"{stage}: {case}: {dict(mismatches)}, expected {expected}")
    exit_status, output = cluster.run_cli("n0", "repair", "verify")
    log_message(f"{stage}: repair verify exits with {exit_status}: {output[-200:]}")


def run_scenario():
    with ReleaseCluster([], launcher=get_old_launcher()) as cluster:
        names = cluster.form_cluster(3, 8)
        port, backups = cluster.ports["n0"], [cluster.directory / "before", cluster.directory / "after"]
        for case, definition in CASES.items():
            apply_write(port, case, definition[0])
        cluster.require_cli("n0", "backup", "--dir", backups[0])
        cluster.settings.append("tombstone.grace_ms=5000")
        if IS_CONTROL:
            cluster.upgrade_nodes(names)
        if "--lagging" in sys.argv:
            cluster.stop_node("n2")
        for case, definition in CASES.items():
            for write in definition[1]:
                apply_write(port, case, write)
        if not IS_CONTROL:
            cluster.upgrade_nodes(names)
        log_message(cluster.run_cli("n0", "repair", "verify"))
        time.sleep(60)
        check_cases("upgraded", cluster, False)
        for case, definition in CASES.items():
            for name, write in zip(names, definition[2]):
                apply_write(cluster.ports[name], case, write)
        check_cases("rewritten", cluster)
        cluster.require_cli("n0", "backup", "--dir", backups[1])
        cluster.require_cli("n0", "restore", "--dir", backups[0])
        check_cases("own cluster", cluster)
        cluster.stop_nodes(names)
        with ReleaseCluster(["tombstone.grace_ms=5000"], 20) as target:
            target.form_cluster(3, 8)
            for directory in backups[:: -1 if "--newest-first" in sys.argv else 1]:
                target.require_cli("n0", "restore", "--dir", directory)
            check_cases("new cluster", target)
    return failures


run_main(run_scenario)
