#!/usr/bin/env python3
"""Two 0.1.0 backups that are restored newest first bring back values that the newer one holds as deleted.

Values without a TTL are backed up, deleted by their writer and backed up again. Both backups are older than
tombstone.grace_ms when a new cluster restores them. Every key must be absent.

--control restores the older backup first. --aged runs the source one hour in the past.
"""
import sys
import time
from pathlib import Path

from lib.harness import (
    IS_CONTROL,
    build_keys,
    build_put,
    log_message,
    read_keys,
    require_precondition,
    run_main,
    wait_until,
)
from lib.operator_tools import ReleaseCluster, get_old_launcher, require_ok

SETTINGS = ["tombstone.grace_ms=5000"]


def run_scenario():
    with ReleaseCluster(SETTINGS, launcher=get_old_launcher()) as source, ReleaseCluster(
        SETTINGS, port_offset=20
    ) as target:
        if "--aged" in sys.argv:
            for name in ("n0", "n1", "n2"):
                source.environments[name] = {
                    "LD_PRELOAD": str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))),
                    "FAKETIME": "-1h",
                    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
                    "FAKETIME_FORCE_MONOTONIC_FIX": "0",
                }
        names = source.form_cluster(3)
        keys = build_keys("vehicle", 100)
        require_ok(source.ports["n0"], [build_put(key, 1) for key in keys])
        source.require_cli("n0", "backup", "--dir", source.directory / "backup-1")
        require_ok(source.ports["n0"], [("KV.DEL", key, "WRITER", "gateway", "SEQ", 2) for key in keys])
        source.require_cli("n0", "backup", "--dir", source.directory / "backup-2")
        source.stop_nodes(names)
        end_time_ms = time.time() * 1000 + 20_000
        target.form_cluster(3)
        require_precondition(
            wait_until(lambda: min(target.get_watermarks_ms().values()) > end_time_ms, 120),
            "the watermark did not advance",
        )
        for number in (1, 2) if IS_CONTROL else (2, 1):
            target.require_cli("n0", "restore", "--dir", source.directory / f"backup-{number}")
            counts = read_keys(target.ports["n0"], keys)
            log_message(f"after backup-{number}: {counts}")
        require_precondition(set(counts) <= {"present", "absent"}, f"reads failed: {counts}")
        return [f"{counts['present']} of {len(keys)} deleted values returned"] if "present" in counts else []


run_main(run_scenario)
