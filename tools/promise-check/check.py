#!/usr/bin/env python3
"""Checks Weir's promises on a real cluster under faults, as a black box. Exits with 1 on a violation."""

import argparse
import pickle
import random
import shutil
import sys
import tempfile
import time
import unittest
from collections import Counter, defaultdict
from contextlib import ExitStack
from pathlib import Path

from cluster import Cluster, wait_until
from faults import Faults
from history import Violation, check_history, check_rings
from resp import Connection, ErrorReply
from test_history import HistoryTest
from workload import CLIENT_TIMEOUT_SECONDS, Workload, parse_read

CONVERGENCE_SECONDS = 60
ERROR_DEADLINE_SECONDS = 2


def read_converged(cluster, node, command, keys):
    """Returns the reads, and a violation for each error."""
    start = time.monotonic()
    with Connection(cluster.get_port(node), 30) as connection:
        replies = list(zip(keys, connection.run_pipeline([(command, key) for key in keys])))
    reads = [parse_read(key, start, reply, node, True) for key, reply in replies if isinstance(reply, list)]
    errors = [(key, reply) for key, reply in replies if not isinstance(reply, list)]
    return reads, [Violation("failed read", f"{command} {key} on {node}: {reply}") for key, reply in errors]


def check_convergence(cluster, members, workload, healed_time):
    """Compares every replica's own copy with the history, while writes continue and reads do not."""
    workload.writes_only_new_keys = True
    time.sleep(2 * CLIENT_TIMEOUT_SECONDS)
    writes = workload.writes[:]
    keys = list({write.key for write in writes})
    keys_by_node = defaultdict(list)
    with Connection(cluster.get_port(members[0]), 30) as connection:
        for key, replicas in zip(keys, connection.run_pipeline([("KV.REPLICAS", key) for key in keys])):
            for replica in replicas:
                keys_by_node[replica.decode()].append(key)
    while True:
        reads, violations = [], []
        for node, node_keys in keys_by_node.items():
            node_reads, errors = read_converged(cluster, node, "KV.LOCAL", node_keys)
            reads += node_reads
            violations += errors
        elapsed_seconds = time.monotonic() - healed_time
        violations += check_history(writes, reads)
        if not violations or elapsed_seconds > CONVERGENCE_SECONDS:
            print(f"{len(reads)} replica copies checked, {elapsed_seconds:.0f} s after the last fault healed")
            return violations


def check_error_deadline(cluster, faults):
    """With all nodes but one paused, each write of a long pipeline must fail in time."""
    with ExitStack() as stack:
        connection = stack.enter_context(Connection(cluster.get_port(faults.members[0])))
        for name in faults.members[1:]:
            stack.enter_context(faults.pause_node(name))
        start = time.monotonic()
        replies = connection.run_pipeline([("KV.PUT", f"isolated-{index}", "v") for index in range(2000)], 2000)
        elapsed_seconds = time.monotonic() - start
    print(f"2000 pipelined writes on an isolated node answered in {elapsed_seconds:.2f} s")
    violations = [Violation("single copy", reply) for reply in replies if not isinstance(reply, ErrorReply)]
    if elapsed_seconds > ERROR_DEADLINE_SECONDS:
        violations.append(Violation("late error", f"the last reply took {elapsed_seconds:.2f} s"))
    return violations


def run_check(cluster, members, workload, options):
    """Returns the violations by promise."""
    faults = Faults(cluster, members, random.Random(options.seed))
    schedule = faults.list_faults() * options.rounds
    faults.random.shuffle(schedule)
    for fault in schedule:
        # A second disk may be lost only after repair has restored the copies.
        cluster.wait_until_healthy(members)
        wait_until(
            lambda: cluster.run_operator_command(members[0], "repair", "verify", expect_success=False).returncode == 0,
            CONVERGENCE_SECONDS,
            "repair verify exits with 0",
        )
        first_index = len(workload.writes)
        fault()
        outcomes = Counter(write.outcome for write in workload.writes[first_index:])
        print(f"{fault.__name__}: {dict(outcomes)}", flush=True)
    healed_time = time.monotonic()
    cluster.wait_until_healthy(members)
    convergence_violations = check_convergence(cluster, members, workload, healed_time)
    final_keys = list({write.key for write in workload.writes})
    workload.stop_clients()
    final_reads, errors = read_converged(cluster, members[0], "KV.GET", final_keys)
    workload.reads += final_reads
    print(f"writes: {dict(Counter(write.outcome for write in workload.writes))}")
    print(f"reads: {dict(Counter(read.source for read in workload.reads))}; rings: {len(workload.rings)}")
    return {
        "1, 2: no lost, dropped, stale or invented value": errors + check_history(workload.writes, workload.reads),
        "3: convergence": convergence_violations,
        "5: no hangs": check_error_deadline(cluster, faults),
        "6: one owner": check_rings(workload.rings),
    }


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--launcher", default=Path(__file__).resolve().parents[2] / "bin/weir")
    parser.add_argument("--base-port", type=int, default=7600, help="node i uses three ports from BASE_PORT + 10*i")
    parser.add_argument("--nodes", type=int, default=5, choices=range(3, 10))
    parser.add_argument("--rounds", type=int, default=1, help="how many times each fault is injected")
    parser.add_argument("--seed", type=int, default=random.randrange(1_000_000), help="selects the fault order")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a setting of every node")
    parser.add_argument("--self-test", action="store_true", help="only test the checker")
    return parser.parse_args()


def main():
    options = parse_options()
    if not unittest.TextTestRunner().run(unittest.defaultTestLoader.loadTestsFromTestCase(HistoryTest)).wasSuccessful():
        return 1
    if options.self_test:
        return 0
    directory = Path(tempfile.mkdtemp(prefix="weir-promise-check-"))
    print(f"seed {options.seed}; a failed run keeps its logs and history in {directory}", flush=True)
    cluster = Cluster(options.launcher, directory, options.base_port)
    members = [f"n{index}" for index in range(options.nodes)]
    settings = [part for setting in ["fault_injection.enabled=true", *options.set] for part in ("--set", setting)]
    cluster.run_lifecycle_command(
        "start", "--nodes", options.nodes, "--base-port", options.base_port, "--partitions", 32, "--small", *settings
    )
    workload = Workload(cluster, members, options.seed)
    try:
        results = run_check(cluster, members, workload, options)
    finally:
        cluster.run_lifecycle_command("stop")
        workload.stop_clients()
        (directory / "history.pickle").write_bytes(pickle.dumps((workload.writes, workload.reads)))
    for promise, violations in results.items():
        print(f"{'FAIL' if violations else 'PASS'} promise {promise}")
        for violation in violations[:10]:
            print(f"  {violation.kind}: {violation.detail}")
    if any(results.values()):
        return 1
    shutil.rmtree(directory)
    return 0


if __name__ == "__main__":
    sys.exit(main())
