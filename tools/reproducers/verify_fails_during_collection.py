#!/usr/bin/env python3
"""`weir repair verify` must pass on a HEALTHY cluster without faults whose replicas hold the same writes (docs/cli.md).

Each key gets a value without a TTL from a writer, a delete with its context, and then a value with a TTL.
The replicas collect the last two at slightly different times. --control gives the last value no TTL. --release uses 0.4.0.
"""
import sys
import time

from lib.backup_support import read_replies, write_until_acknowledged
from lib.cluster import Cluster
from lib.harness import IS_CONTROL, LAUNCHER, build_keys, log_message, run_main
from lib.operator_tools import get_0_4_0_launcher

LOAD_DURATION_S = 20
VERIFY_DURATION_S = 35


def run_scenario():
    launcher = get_0_4_0_launcher() if "--release" in sys.argv else LAUNCHER
    with Cluster(["tombstone.grace_ms=20000"], launcher=launcher) as cluster:
        cluster.form_cluster(3, 8, 90)
        start_s, key_count = time.monotonic(), 0
        while time.monotonic() < start_s + LOAD_DURATION_S:
            keys = build_keys(f"batch{key_count}", 200)
            key_count += len(keys)
            write_until_acknowledged(cluster, "n0", [("KV.PUT", key, "a", "WRITER", "w", "SEQ", 1) for key in keys])
            replies = read_replies(cluster, "n0", keys)
            write_until_acknowledged(cluster, "n0", [("KV.DEL", key, "CONTEXT", replies[key][0]) for key in keys])
            ttl_options = () if IS_CONTROL else ("TTL", 1)
            write_until_acknowledged(
                cluster, "n0", [("KV.PUT", key, "b", "WRITER", "w", "SEQ", 2, *ttl_options) for key in keys]
            )
            time.sleep(0.3)
        log_message(f"wrote {key_count} keys")
        failures, deadline = [], time.monotonic() + VERIFY_DURATION_S
        while time.monotonic() < deadline:
            is_healthy = cluster.is_healthy()
            exit_status, output = cluster.run_cli("n0", "repair", "verify")
            log_message(f"is_healthy={is_healthy} exit_status={exit_status} {output[:200]!r}")
            if is_healthy and "lack a write" in output:
                failures.append(f"repair verify on a HEALTHY cluster: {output[:200]!r}")
        return failures


run_main(run_scenario)
