#!/usr/bin/env python3
"""Cursors of release 0.4.0 must resume during and after a rolling upgrade, on nodes of either release.

One consumer reads through every node in turn after each restart. Two others pause until the upgrade has finished, one
of them within its initial scan. The new `weir changes` must also read from the old nodes. Needs WEIR_0_4_0_LAUNCHER.
"""
import subprocess

from lib.cluster import Cluster
from lib.feed_support import Consumer, require_health, require_writes
from lib.harness import LAUNCHER, build_keys, build_put, require_precondition, run_main
from lib.operator_tools import get_0_4_0_launcher


def write_keys(cluster, prefix):
    keys = build_keys(prefix, 300)
    require_writes(cluster, "n0", [build_put(key, value_bytes=20) for key in keys])
    return {key.encode() for key in keys}


def check_consumer(name, consumer, expected_keys):
    if not consumer.read_until_caught_up(60):
        return [f"the {name} consumer did not catch up: {consumer.error}"]
    missing_count = len(expected_keys - set(consumer.values))
    return [f"the {name} consumer lacks {missing_count} of {len(expected_keys)} keys"] if missing_count else []


def check_new_command(cluster, expected_keys):
    address = "%s:%d" % cluster.get_address("n0")
    command = [LAUNCHER, "changes", "--cursor", "START", "--until-caught-up", "--host", address]
    result = subprocess.run(command, capture_output=True, timeout=120)
    is_complete = result.returncode == 0 and len(set(result.stdout.splitlines())) >= len(expected_keys)
    return [] if is_complete else [f"`weir changes` fails on the old nodes: {result.stderr[-300:]}"]


def run_scenario():
    with Cluster(launcher=get_0_4_0_launcher()) as cluster:
        nodes = cluster.form_cluster(3, 8, 90)
        keys = write_keys(cluster, "old")
        failures = check_new_command(cluster, keys)
        following, paused, scanning = (Consumer(cluster, "n0", "START", limit=50) for _ in range(3))
        following.nodes = list(nodes)
        require_precondition(paused.read_until_caught_up() and scanning.read_page(), "the old feed fails")
        cluster.launcher = LAUNCHER
        for node in nodes:
            cluster.stop_node(node)
            cluster.start_nodes([node])
            require_health(cluster)
            keys |= write_keys(cluster, node)
            failures += check_consumer("following", following, keys)
            failures += check_consumer("new", Consumer(cluster, node, "START"), keys)
        return failures + check_consumer("paused", paused, keys) + check_consumer("scanning", scanning, keys)


run_main(run_scenario)
