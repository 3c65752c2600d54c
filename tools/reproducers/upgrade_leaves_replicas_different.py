#!/usr/bin/env python3
"""Replicas that agreed on 0.1.0 must agree after the upgrade.

Each key has a value that replaced another, and had a sibling with a TTL; no write has a writer. 0.1.0 collects the sibling
between the last checkpoints of two nodes. Only n2 has a short storage.checkpoint_interval_ms, to make that order certain.
--control gives it to all nodes. --default-interval keeps the default, starts the nodes 10 s apart, and spreads the TTLs.
--random sends random writes of every kind, and verifies again after their TTLs have ended.
"""
import random
import sys
import time

from harness.operator_tools import ReleaseCluster, get_old_launcher, read_contexts, require_ok
from harness.scenario import IS_CONTROL, build_keys, execute_commands, log_message, run_main

IS_RANDOM = "--random" in sys.argv
KEYS, HAS_DEFAULT_INTERVAL = build_keys("key", 2400 if IS_RANDOM else 200), "--default-interval" in sys.argv


def verify_replicas(stage, cluster, is_expiring=False):
    """While values expire, contexts differ because the replicas are read at different times."""
    replies = [execute_commands(port, [("KV.LOCAL", key) for key in KEYS]) for port in cluster.ports.values()]
    different_count = sum(not first == second == third for first, second, third in zip(*replies))
    exit_status, output = cluster.run_cli("n0", "repair", "verify")
    log_message(
        f"{stage}: {different_count} contexts differ, failed checks {cluster.get_failed_checks()}: {output[-200:]}"
    )
    failure = f"{stage}: {different_count} contexts differ, and repair verify exits with {exit_status}"
    return [failure] if (different_count and not is_expiring) or exit_status else []


def write_expiring_siblings(port):
    require_ok(port, [("KV.PUT", key, "first") for key in KEYS])
    require_ok(port, [("KV.PUT", key, "second", "CONTEXT", it) for key, it in zip(KEYS, read_contexts(port, KEYS))])
    ttl_count = 30 if HAS_DEFAULT_INTERVAL else 1
    require_ok(port, [("KV.PUT", key, "expiring", "TTL", 1 + index % ttl_count) for index, key in enumerate(KEYS)])
    time.sleep(42 if HAS_DEFAULT_INTERVAL else 25)


def write_random_values(port):
    generator = random.Random(1)
    for sequence in range(1, 9):
        keys, commands = generator.sample(KEYS, len(KEYS) // 2), []
        for key, context in zip(keys, read_contexts(port, keys)):
            options = generator.choice([(), ("WRITER", "w", "SEQ", sequence)]) + generator.choice(
                [(), ("CONTEXT", context)]
            )
            ttl = generator.choice([(), ("TTL", generator.randrange(1, 40))])
            is_delete = options and generator.random() < 0.2
            commands.append(("KV.DEL", key, *options) if is_delete else ("KV.PUT", key, sequence, *options, *ttl))
        execute_commands(port, commands)
        time.sleep(3)


def run_scenario():
    with ReleaseCluster(["tombstone.grace_ms=5000"], launcher=get_old_launcher()) as cluster:
        names, settings = ["n0", "n1", "n2"], cluster.settings
        for index, name in enumerate(names):
            cluster.assign_port(name, index)
        for name in names:
            if HAS_DEFAULT_INTERVAL:
                time.sleep(0 if name == "n0" else 8)
            else:
                interval_ms = 2000 if IS_CONTROL or name == "n2" else 600000
                cluster.settings = [*settings, f"storage.checkpoint_interval_ms={interval_ms}"]
            cluster.start_nodes([name])
        cluster.settings = settings
        cluster.require_cli("n0", "cluster", "init", "--expect-nodes", 3, "--partitions", 8)
        port = cluster.ports["n0"]
        (write_random_values if IS_RANDOM else write_expiring_siblings)(port)
        cluster.require_cli("n0", "repair", "verify")
        cluster.upgrade_nodes(names)
        failures = verify_replicas("after the upgrade", cluster, IS_RANDOM)
        if IS_RANDOM:
            time.sleep(60)
            failures += verify_replicas("after the TTLs", cluster)
        return failures


run_main(run_scenario)
