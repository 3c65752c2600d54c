#!/usr/bin/env python3
"""After a restore, a range read for the oldest live keys of a history must not return empty pages for long.

One tag has 6,000 keys that expire, followed by 10 live ones. The backup is restored into a new cluster shortly before
the expiry. --control reads from the source instead.
"""
import time

from lib.backup_support import read_values, write_until_acknowledged
from lib.cluster import Cluster
from lib.harness import IS_CONTROL, build_put, log_message, require_precondition, run_main

TTL_S = 60
KEY_COUNT = 6000


def read_first_key(cluster, node, limit):
    """Return (replies before the first key, seconds, keys or error)."""
    start_s, cursor, page_count = time.monotonic(), (), 0
    while True:
        reply = cluster.execute_command(node, "KV.RANGE", "{17}", "ORDER", "ASC", "LIMIT", limit, *cursor)
        elapsed_s = round(time.monotonic() - start_s, 2)
        if isinstance(reply, str):
            return page_count, elapsed_s, reply
        if reply[1] or not reply[0] or elapsed_s > 8:
            return page_count, elapsed_s, [entry[0] for entry in reply[1]][:1]
        cursor, page_count = ("CURSOR", reply[0]), page_count + 1


def run_scenario():
    with Cluster() as source, Cluster(port_offset=20) as target:
        source.form_cluster(3, 8, 90)
        keys = [f"report:{{17}}:{index:06d}" for index in range(KEY_COUNT + 10)]
        commands = [build_put(key, ttl_s=TTL_S, value_bytes=200) for key in keys[:KEY_COUNT]]
        write_until_acknowledged(source, "n0", commands + [build_put(key, ttl_s=3600) for key in keys[KEY_COUNT:]])
        expiry_s = time.monotonic() + TTL_S
        source.require_cli("n0", "backup", "--dir", source.directory / "backup")
        cluster = source
        if not IS_CONTROL:
            cluster = target
            source.stop_nodes(source.processes)
            target.form_cluster(3, 8, 90)
            time.sleep(max(0, expiry_s - 10 - time.monotonic()))
            log_message(target.require_cli("n0", "restore", "--dir", source.directory / "backup"))
        time.sleep(max(0, expiry_s + 3 - time.monotonic()))
        require_precondition(not any(read_values(cluster, "n0", keys[:KEY_COUNT:50]).values()), "no expiry")
        failures = []
        for limit in (120, 120, 10, 1):
            page_count, elapsed_s, result = read_first_key(cluster, "n1", limit)
            log_message(f"LIMIT {limit}: {page_count} empty pages, {elapsed_s} s, {result}")
            if page_count > 10 or result != [keys[KEY_COUNT].encode()]:
                failures.append(f"LIMIT {limit}: {page_count} empty pages in {elapsed_s} s, then {result}")
        return failures


run_main(run_scenario)
