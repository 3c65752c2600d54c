#!/usr/bin/env python3
"""Two linked clusters must show one expiry time for a write and its retry (docs/data-model.md, docs/replication.md).

A link copies a value with a TTL. All disks of the primary are rolled back, the client repeats the write, and links run
both ways once the stamp clock has passed the first attempt. --control omits the rollback.
"""
import collections
import shutil
import time

from lib.backup_support import Link, write_until_acknowledged
from lib.cluster import Cluster, delete_evidence
from lib.feed_support import require_health
from lib.harness import IS_CONTROL, build_keys, log_message, run_main

KEYS = build_keys("vehicle", 100)


def read_expiry_times(cluster):
    results, cursor = {}, b"START"
    with cluster.open_connection("n0") as connection:
        while cursor[:1] not in b"cd":
            cursor, rows = connection.execute_command("KV.CHANGES", cursor, "WITHEXPIRY")[:2]
            results.update({key.decode(): int(expiries[0]) for key, _, expiries in rows})
    return results


def run_scenario():
    with Cluster() as primary, Cluster((), 20) as standby, Link(primary, standby) as forward, Link(
        standby, primary
    ) as reverse:
        nodes = primary.form_cluster(3, 8, 90)
        standby.form_cluster(3, 8, 90)
        primary.stop_nodes(nodes)
        for node in nodes:
            shutil.copytree(primary.get_data_directory(node), primary.directory / f"{node}-snapshot")
        snapshot_s = time.monotonic()
        primary.start_nodes(nodes)
        time.sleep(12)  # The retry must have a lower stamp than the link's copy.
        commands = [("KV.PUT", key, "v", "WRITER", "w", "SEQ", 1, "TTL", 3600) for key in KEYS]
        write_until_acknowledged(primary, "n0", commands)
        rollback_s = time.monotonic() - snapshot_s
        forward.start_process()
        forward.require_wait()
        primary.stop_nodes(nodes)
        for node in [] if IS_CONTROL else nodes:
            shutil.rmtree(primary.get_data_directory(node))
            (primary.directory / f"{node}-snapshot").rename(primary.get_data_directory(node))
            delete_evidence(primary.get_data_directory(node))
        primary.start_nodes(nodes)
        require_health(primary)
        write_until_acknowledged(primary, "n0", commands)
        time.sleep(rollback_s)
        reverse.start_process()
        for link in (forward, reverse, forward, reverse):
            link.require_wait()
        times_ms = [read_expiry_times(it) for it in (primary, standby)]
        differences_s = collections.Counter(round((times_ms[0][key] - times_ms[1][key]) / 1000) for key in KEYS)
        log_message(f"expiry time in the primary minus that in the standby, in s: {dict(differences_s)}")
        return [] if set(differences_s) == {0} else [f"the expiry times differ by {dict(differences_s)} s"]


run_main(run_scenario)
