#!/usr/bin/env python3
"""A proxy of release 0.4.0 must forward the cursors of upgraded nodes, during and after the scan of START.

That proxy parses each cursor. --control uses the proxy of this build. Needs WEIR_0_4_0_LAUNCHER.
"""
from harness.clients_support import Proxy
from harness.cluster import Cluster
from harness.feed_support import require_writes
from harness.operator_tools import get_0_4_0_launcher
from harness.scenario import IS_CONTROL, build_keys, build_put, run_main

MAX_PAGE_COUNT = 200


def read_keys(proxy, cursor, expected_keys):
    """Return the next cursor and the failures."""
    missing_keys = {key.encode() for key in expected_keys}
    for _ in range(MAX_PAGE_COUNT):
        reply = proxy.execute_command("KV.CHANGES", cursor, "LIMIT", 7, "BLOCK", 100)
        if not isinstance(reply, list):
            return cursor, [f"the proxy answered {reply}"]
        cursor = reply[0]
        missing_keys -= {entry[0] for entry in reply[1]}
        if not missing_keys:
            return cursor, []
    return cursor, [f"{len(missing_keys)} keys were not delivered"]


def run_scenario():
    with Cluster() as cluster:
        cluster.form_cluster(3, 8, 90)
        if not IS_CONTROL:
            cluster.launcher = get_0_4_0_launcher()
        cursor, failures = "START", []
        with Proxy(cluster) as proxy:
            for prefix in ("scanned", "changed"):
                keys = build_keys(prefix, 100)
                require_writes(cluster, "n0", [build_put(key, value_bytes=20) for key in keys])
                cursor, page_failures = read_keys(proxy, cursor, keys)
                failures += page_failures
        return failures


run_main(run_scenario)
