#!/usr/bin/env python3
"""A restore after DATA_LOSS must return lost values that were first acknowledged as HINTED.

Four nodes split into {n0, n1} and {n2, n3}, and n2 acknowledges writes. n1 then changes sides, and a backup is taken.
n1, n2 and n3 lose their disks. After `acknowledge-loss`, contexts through three nodes rewrite the keys, and the backup is restored.
--control moves n1 before the writes. --two-disks keeps the disk of n3.
"""
import collections
import sys
import time

from lib.harness import build_keys, count_reply_codes, log_message, require_precondition, run_main, wait_until
from lib.history_cluster import FaultCluster, get_values
from lib.namespaces import enter_private_namespaces


def run_scenario():
    enter_private_namespaces()
    with FaultCluster(4, 32, {"tombstone.grace_ms": 5000}) as cluster:

        def read_replies(index):
            return cluster.execute_pipeline(index, [("KV.GET", key) for key in keys])

        def count_values(index):
            return collections.Counter(str(get_values(it))[:40] for it in read_replies(index))

        def require_cli(index, *arguments):
            status, output = cluster.run_cli(index, *arguments)
            require_precondition(status == 0, output)
            log_message(output.strip()[-200:])

        def isolate_first_node():
            cluster.block_links([0], [1, 2, 3])
            links = {it for it in cluster.blocked_links if 0 not in it}
            cluster.change_rules("del", links)
            cluster.blocked_links -= links

        cluster.form_ring()
        keys = [key for key, it in cluster.locate_replicas(0, build_keys("order", 800)).items() if set(it) == {0, 1, 2}]
        cluster.execute_pipeline(0, [("KV.PUT", key, "v") for key in build_keys("earlier", 400)])
        time.sleep(30)
        if "--control" in sys.argv:
            isolate_first_node()
        else:
            cluster.block_links([0, 1], [2, 3])
        time.sleep(6)
        log_message(count_reply_codes(cluster.execute_pipeline(2, [("KV.PUT", key, "old") for key in keys])))
        time.sleep(10)
        isolate_first_node()
        time.sleep(15)
        require_precondition(wait_until(lambda: set(count_values(1)) == {"['old']"}, 30), "no quorum read")
        require_cli(1, "backup", "--dir", cluster.directory / "backup")
        lost_indexes = [1, 2] if "--two-disks" in sys.argv else [1, 2, 3]
        for index in lost_indexes:
            cluster.kill_node(index)
            cluster.replace_data_directory(index)
        cluster.unblock_links()
        for index in lost_indexes:
            cluster.start_node(index, wait=False)
        require_precondition(
            wait_until(
                lambda: {it["code"] for it in cluster.get_status(0).get("health", [])} == {"DATA_LOSS"}
                and not any(isinstance(it, str) for it in read_replies(0)),
                90,
            ),
            str(cluster.get_status(0).get("health")),
        )
        time.sleep(3)
        log_message(f"after the loss: {count_values(0)}; {cluster.get_status(0)['health']}")
        require_cli(0, "repair", "acknowledge-loss")
        lost_keys = {key for key, it in zip(keys, read_replies(0)) if not it[1]}
        for index in (0, 1, 2, 0, 1):
            commands = [("KV.PUT", key, "new", "CONTEXT", it[0]) for key, it in zip(keys, read_replies(index))]
            replies = set(cluster.execute_pipeline(index, commands))
            require_precondition(replies <= {"OK", "HINTED"}, f"the rewrites through n{index} got {replies}")
            time.sleep(5)
        require_cli(0, "restore", "--dir", cluster.directory / "backup")
        log_message(f"after the restore: {count_values(0)}")
        missing_count = sum(key in lost_keys and "old" not in get_values(it) for key, it in zip(keys, read_replies(0)))
        return [f"{missing_count} of {len(lost_keys)} lost values did not return"] if missing_count else []


run_main(run_scenario)
