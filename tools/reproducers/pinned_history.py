#!/usr/bin/env python3
"""Compares random writes without a writer, two-disk losses and restores with a set model.

--faults kills and rolls back nodes after the acknowledgement.
--two-losses repeats the loss. --old-contexts also uses contexts from before the loss. --short ends after the first restore.
 TEST_LAUNCHER selects another build.
"""
import collections
import itertools
import os
import random
import shutil
import signal
import sys
import time

from lib.harness import LAUNCHER, build_keys, execute_commands, log_message, require_precondition, run_main, wait_until
from lib.operator_tools import ReleaseCluster, read_values


def run_scenario():
    launcher = os.environ.get("TEST_LAUNCHER", LAUNCHER)
    generator, counter = random.Random(1), itertools.count()
    keys = build_keys("order", 1500)
    written, replaced, contexts = (
        collections.defaultdict(set),
        collections.defaultdict(set),
        collections.defaultdict(list),
    )
    rounds, write_rounds, replace_rounds = [], {}, {}
    uncertain_keys, failures = set(), []
    with ReleaseCluster(["tombstone.grace_ms=5000"], 0, launcher) as cluster:

        def write_round(name):
            rounds.append(f"{len(rounds)}@{name}")
            selected = generator.sample(keys, 1000)
            operations = []
            for key, reply in zip(selected, execute_commands(cluster.ports[name], [("KV.GET", it) for it in selected])):
                if isinstance(reply, str):
                    continue
                contexts[key].append(reply)
                reply = generator.choice(contexts[key]) if generator.random() < 0.15 else reply
                value, seen, choice = b"v%d" % next(counter), {it[0] for it in reply[1]}, generator.random()
                ttl = ("TTL", 3600) if generator.random() < 0.2 else ()
                if choice < 0.2 and seen:
                    operations.append((("KV.DEL", key, "CONTEXT", reply[0]), set(), seen))
                elif choice < 0.4:
                    operations.append((("KV.PUT", key, value, *ttl), {value}, set()))
                else:
                    operations.append((("KV.PUT", key, value, "CONTEXT", reply[0], *ttl), {value}, seen))
            replies = execute_commands(cluster.ports[name], [it[0] for it in operations], 50)
            for (command, values, seen), reply in zip(operations, replies):
                if reply in ("OK", "HINTED"):
                    written[command[1]] |= values
                    replaced[command[1]] |= seen
                    write_rounds.update(dict.fromkeys(values, rounds[-1]))
                    for value in seen:
                        replace_rounds.setdefault(value, f"{rounds[-1]} {command[0]}")
                elif not reply.startswith(("BADCONTEXT", "OVERLOADED")):
                    uncertain_keys.add(command[1])
            if set(replies) != {"OK"}:
                log_message(f"{name}: {collections.Counter(it[:60] for it in replies)}")

        def check_values(target, label):
            counts = collections.Counter()
            for name in names:
                for key, values in zip(keys, read_values(target.ports[name], keys)):
                    expected = written[key] - replaced[key]
                    if key not in uncertain_keys:
                        counts[
                            "error"
                            if isinstance(values, str)
                            else "lost"
                            if expected - set(values)
                            else "revived"
                            if set(values) - expected
                            else "equal"
                        ] += 1
            revived = [
                it
                for key, values in zip(keys, read_values(target.ports["n0"], keys))
                for it in set(values) & replaced[key]
            ]
            log_message(
                f"revived by (write round, replace round): {collections.Counter((write_rounds.get(it), replace_rounds[it]) for it in revived)}"
            )
            status, output = target.run_cli("n0", "repair", "verify")
            log_message(f"{label}: {dict(counts)}; verify={status}; {target.get_failed_checks()}")
            if set(counts) != {"equal"} or status:
                failures.append(f"{label}: {dict(counts)} {output[-200:]}")

        def start_nodes(selected):
            for name in selected:
                cluster.start_node(name)
            for name in selected:
                require_precondition(
                    wait_until(lambda: execute_commands(cluster.ports[name], [("PING",)]) == ["PONG"], 60), "no start"
                )

        def wait_for_watermark():
            now_ms = time.time() * 1000
            if not wait_until(lambda: min(cluster.get_watermarks_ms().values()) > now_ms - 3000, 60):
                failures.append(f"the watermark stalls: {cluster.get_watermarks_ms()} {cluster.get_failed_checks()}")
                log_message(failures[-1])

        names = ["n0", "n1", "n2"]
        for index, name in enumerate(names):
            cluster.assign_port(name, index)
        start_nodes(names)
        cluster.require_cli("n0", "cluster", "init", "--expect-nodes", 3, "--partitions", 8)
        wait_until(cluster.is_healthy, 40)
        backups = []
        for name in names:
            write_round(name)
        for loss_index in range(2 if "--two-losses" in sys.argv else 1):
            wait_for_watermark()
            for name in names:
                write_round(name)
            cluster.stop_nodes(["n0"], signal.SIGKILL)
            time.sleep(4)
            write_round("n1")
            write_round("n2")
            backups.append(cluster.directory / f"backup{loss_index}")
            cluster.require_cli("n1", "backup", "--dir", backups[-1])
            cluster.stop_nodes(names[1:], signal.SIGKILL)
            for name in names[1:]:
                shutil.rmtree(cluster.directory / name)
            start_nodes(names)
            require_precondition(
                wait_until(
                    lambda: cluster.get_status().get("health") and cluster.get_failed_checks() == ["DATA_LOSS"], 90
                ),
                "no DATA_LOSS",
            )
            if "--old-contexts" not in sys.argv:
                contexts.clear()
            write_round("n0")
            if "--faults" in sys.argv:
                cluster.stop_nodes(["n1"])
                shutil.copytree(cluster.directory / "n1", cluster.directory / "snapshot")
                start_nodes(["n1"])
                time.sleep(4)
            cluster.require_cli("n0", "repair", "acknowledge-loss")
            if "--faults" in sys.argv:
                time.sleep(0.3)
                cluster.stop_nodes(["n0"], signal.SIGKILL)
                start_nodes(["n0"])
                wait_until(cluster.is_healthy, 40)
                wait_for_watermark()
                cluster.stop_nodes(["n1"], signal.SIGKILL)
                shutil.rmtree(cluster.directory / "n1")
                (cluster.directory / "snapshot").rename(cluster.directory / "n1")
                start_nodes(["n1"])
                wait_until(cluster.is_healthy, 40)
            for _ in range(2):
                for name in names:
                    write_round(name)
                wait_for_watermark()
            for name in names:
                write_round(name)
        for backup in backups[::-1] + backups:
            cluster.require_cli("n0", "restore", "--dir", backup)
            if backup == backups[0]:
                check_values(cluster, "restore")
                if "--short" in sys.argv:
                    return failures
        log_message(
            f"longest context: {max(len(it[-1][0]) for it in contexts.values())} bytes; uncertain keys: {len(uncertain_keys)}"
        )
        for name in names:
            write_round(name)
        cluster.require_cli("n0", "backup", "--dir", cluster.directory / "final")
        check_values(cluster, "later writes")
        cluster.stop_nodes(names, signal.SIGKILL)
        for target_launcher in (os.environ["LAST_WEIR_LAUNCHER"], launcher):
            with ReleaseCluster(["tombstone.grace_ms=5000"], 20, target_launcher) as target:
                target.form_cluster(3, 8)
                for backup in [cluster.directory / "final"] + (backups if target_launcher == launcher else []):
                    status, output = target.run_cli("n0", "restore", "--dir", backup)
                    log_message(output[-200:]) if status else check_values(target, f"{target_launcher} {backup.name}")
        return failures


run_main(run_scenario)
