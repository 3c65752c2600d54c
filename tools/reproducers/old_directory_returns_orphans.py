#!/usr/bin/env python3
"""The replaced values of an old directory must not return. If they do, their writer can replace them.

n4 is removed by force before any write. The isolated n2 stores sequence 1 without an acknowledgement, and then runs on an empty
directory. Sequence 2 expires and is collected. n5 is added, and n2 starts on its old directory.
No key may then have sequence 1, but all do (docs/guarantees.md has this limit). Sequence 3 must replace it on all replicas.

--accept-revival also accepts sequence 1 in all keys, so that the limit hides no failure of the other checks.
--control omits the addition. --graceful removes n4 without force.
"""
import sys
import time

from harness.history_cluster import FaultCluster
from harness.namespaces import enter_private_namespaces
from harness.scenario import (
    build_keys,
    build_put,
    count_reply_codes,
    log_message,
    require_precondition,
    run_main,
    wait_until,
)


def run_scenario():
    enter_private_namespaces()
    with FaultCluster(5, settings={"tombstone.grace_ms": 5000}) as cluster:

        def require_health():
            require_precondition(cluster.wait_until_healthy(90), f"not HEALTHY: {cluster.get_status(0).get('health')}")

        def require_cli(*arguments):
            require_precondition(
                wait_until(lambda: cluster.run_cli(0, *arguments)[0] == 0, 40, 2), f"{arguments} failed"
            )

        cluster.form_ring()
        if "--graceful" in sys.argv:
            require_cli("node", "remove", "n4")
        else:
            cluster.kill_node(4)
            require_cli("node", "remove", "n4", "--force")
        cluster.members.remove(4)
        require_health()
        time.sleep(15)
        keys = [
            key for key, replicas in cluster.locate_replicas(0, build_keys("vehicle", 300)).items() if 2 in replicas
        ][:80]
        cluster.block_links([2], cluster.members)
        log_message(f"sequence 1: {count_reply_codes(cluster.execute_pipeline(2, [build_put(key) for key in keys]))}")
        require_precondition(
            all(reply[1] for reply in cluster.execute_pipeline(2, [("KV.LOCAL", key) for key in keys])),
            "n2 lacks values",
        )
        cluster.kill_node(2)
        cluster.copy_data_directory(2, "old")
        cluster.replace_data_directory(2)
        cluster.unblock_links()
        cluster.start_node(2)
        require_health()
        writes = [("KV.PUT", key, "next", "WRITER", "gateway", "SEQ", 2, "TTL", 1) for key in keys]
        require_precondition(
            wait_until(lambda: set(cluster.execute_pipeline(0, writes)) == {"OK"}, 10), "the writes did not get OK"
        )
        require_precondition(
            wait_until(
                lambda: not any(cluster.call_api(index, "/v1/node")["store"]["key_count"] for index in cluster.members),
                120,
                2,
            ),
            "the expired values were not collected",
        )
        if "--control" not in sys.argv:
            cluster.start_node(5)
            require_cli("node", "add", "n5")
            cluster.members.append(5)
            require_health()
        cluster.kill_node(2)
        cluster.replace_data_directory(2, "old")
        cluster.start_node(2)
        require_health()
        time.sleep(20)
        failures = []
        value_counts = [len(cluster.read_key(0, key)[1]) for key in keys]
        if max(value_counts) > 1:
            failures.append("a key has siblings")
        orphan_count = value_counts.count(1)
        if orphan_count not in ((0, len(keys)) if "--accept-revival" in sys.argv else (0,)):
            failures.append(f"{orphan_count} of {len(keys)} keys have the value of the old directory")
        cluster.execute_pipeline(0, [("KV.DEL", key, "WRITER", "gateway", "SEQ", 3) for key in keys])
        if any(cluster.read_key(2, key)[1] for key in keys):
            failures.append("a value has outlasted its delete")
        if not wait_until(lambda: cluster.run_cli(0, "repair", "verify")[0] == 0, 60, 2):
            failures.append("the replicas differ")
        return failures


run_main(run_scenario)
