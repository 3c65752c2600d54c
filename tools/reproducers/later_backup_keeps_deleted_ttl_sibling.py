#!/usr/bin/env python3
"""A later backup's deletes must take effect, also if the source once had an outage of all hosts (docs/backup.md).

Each key has a value of the writer "owner" without a TTL. All hosts are then off for 75 s. Afterwards the writer "guest" adds a value
with a TTL of 60 s, backup 1 is taken, "guest" deletes its value, and backup 2 is taken once the tombstone is collected.
Both are restored into a new cluster, oldest first (--reverse: newest first). --control restarts the hosts at once.
With --restored there is no outage, but the source was itself restored from a backup that was 75 s old.
--expiring replaces the value with one that expires, which the key forgets, unlike a delete.
"""
import contextlib
import os
import sys
import time
from lib.cluster import Cluster, delete_evidence
from lib.harness import IS_CONTROL, LAUNCHER, build_keys, require_precondition, run_main
from lib.operator_tools import read_values, require_ok


SETTINGS = ["tombstone.grace_ms=5000", "storage.segment_kib=4096"]
TTL_S = 60
RELEASE_LAUNCHER = os.environ["PREVIOUS_WEIR_LAUNCHER"] if "--previous" in sys.argv else LAUNCHER


def run_scenario():
    with contextlib.ExitStack() as stack:
        source, target = (stack.enter_context(Cluster(SETTINGS, offset, RELEASE_LAUNCHER)) for offset in (0, 12))
        names = source.form_cluster(3)
        keys = build_keys("key", 500)
        require_ok(source.ports["n0"], [("KV.PUT", key, "owner", "WRITER", "owner", "SEQ", 1) for key in keys])
        source.require_cli("n0", "backup", "--dir", target.directory / "backup0")
        source.stop_nodes(names)
        time.sleep(0 if IS_CONTROL else 75)
        if "--restored" in sys.argv:
            source = stack.enter_context(Cluster(SETTINGS, 24, RELEASE_LAUNCHER))
            source.form_cluster(3)
            source.require_cli("n0", "restore", "--dir", target.directory / "backup0")
        else:
            for name in names:
                delete_evidence(source.directory / name)
            source.start_nodes(names)
        source.require_cli("n0", "status", "--wait")
        target.form_cluster(3)
        port, start = source.ports["n0"], time.monotonic()
        require_ok(port, [("KV.PUT", key, "guest", "WRITER", "guest", "SEQ", 1, "TTL", TTL_S) for key in keys])
        source.require_cli("n0", "backup", "--dir", target.directory / "backup1")
        if "--expiring" in sys.argv:
            require_ok(port, [("KV.PUT", key, "last", "WRITER", "guest", "SEQ", 2, "TTL", 1) for key in keys])
        else:
            require_ok(port, [("KV.DEL", key, "WRITER", "guest", "SEQ", 2) for key in keys])
        time.sleep(30)
        require_precondition(read_values(port, keys) == [[b"owner"]] * len(keys), "the source has other values")
        source.require_cli("n0", "backup", "--dir", target.directory / "backup2")
        for name in sorted(["backup1", "backup2"], reverse="--reverse" in sys.argv):
            target.require_cli("n0", "restore", "--dir", target.directory / name)
        values = read_values(target.ports["n0"], keys)
        require_precondition(time.monotonic() - start < TTL_S, "the TTL ended before the read")
        wrong_values = [value for value in values if value != [b"owner"]]
        return (
            [f"{len(wrong_values)} of {len(keys)} keys differ from backup 2: {wrong_values[0]}"] if wrong_values else []
        )


run_main(run_scenario)
