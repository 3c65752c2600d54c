#!/usr/bin/env python3
"""During the restore of a chain, clients read values that were replaced before the last backup started.

Keys get a value without a TTL before the full backup. A value with a TTL replaces it before the increment. A client
that reads during the restore into an empty cluster must see each key as absent, or with the increment's value.
--control gives the second value no TTL.
"""
import subprocess

from lib.backup_support import execute_batches, write_until_acknowledged
from lib.cluster import Cluster
from lib.harness import IS_CONTROL, LAUNCHER, build_keys, build_put, log_message, require_precondition, run_main


def run_scenario():
    with Cluster() as source, Cluster(port_offset=20) as target:
        source.form_cluster(3, 8, 90)
        keys = build_keys("vehicle", 500)
        write_until_acknowledged(source, "n0", [("KV.PUT", key, "active", "WRITER", "w", "SEQ", 1) for key in keys])
        source.require_cli("n0", "backup", "--dir", source.directory / "full")
        ttl_option = () if IS_CONTROL else ("TTL", 86400)
        write_until_acknowledged(
            source, "n0", [("KV.PUT", key, "retired", "WRITER", "w", "SEQ", 2, *ttl_option) for key in keys]
        )
        write_until_acknowledged(source, "n0", [build_put(key, ttl_s=86400) for key in build_keys("report", 20000)])
        directory = source.directory / "increment"
        source.require_cli("n0", "backup", "--dir", directory, "--since", source.directory / "full")
        source.stop_nodes(source.processes)
        target.form_cluster(3, 8, 90)
        address = "%s:%d" % target.get_address("n0")
        stale_keys = set()
        with subprocess.Popen([LAUNCHER, "restore", "--dir", directory, "--host", address]) as restore:
            while restore.poll() is None:
                replies = execute_batches(target, "n1", [("GET", key) for key in keys])
                stale_keys |= {key for key, reply in zip(keys, replies) if reply == b"active"}
        require_precondition(restore.returncode == 0, f"weir restore exited with {restore.returncode}")
        log_message(f"{len(stale_keys)} of {len(keys)} keys showed the replaced value")
        return (
            [f"{len(stale_keys)} of {len(keys)} keys showed the value that the increment replaces"]
            if stale_keys
            else []
        )


run_main(run_scenario)
