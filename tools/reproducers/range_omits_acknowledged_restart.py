#!/usr/bin/env python3
"""KV.RANGE and KV.SCAN omit writes that got OK, and a write with such a page's context then destroys them (R4, F11, M29, A11).

1. A cut-off fallback stores sequence 50, which gets UNAVAILABLE. It continues with an empty disk.
2. After the watermark has passed, its old disk returns, and it hands sequence 50 to one replica.
3. The writer, whose counter was reset, sends sequence 1. The other two replicas store it: OK.
4. A quorum read must show that value, which stays as a sibling. KV.GET does; a page of a range or scan does not.
5. For half of the keys, a dispatcher deletes the values that the page showed, with the page's context.
   A value that the page did not show must survive that.

--control starts the fallback with the empty disk in step 2. tombstone.grace_ms is 20 s, which only shortens the wait
for the watermark. Needs root and gcc; takes about 60 s.
"""
import time

from lib.history_support import (
    count_missing,
    get_values,
    restart_sequences,
    select_nodes,
    store_unacknowledged_writes,
    wait_for_watermark,
)
from lib.harness import IS_CONTROL, log_message, require_precondition, run_main
from lib.history_cluster import FaultCluster
from lib.namespaces import enter_private_namespaces

KEYS = [f"vehicle:{{17}}:{index:03}" for index in range(20)]
UPDATED_KEYS, READ_KEYS = KEYS[:10], KEYS[10:]


def read_page(cluster, node, *command):
    """Return {key: KV.GET reply} for KEYS."""
    page = cluster.execute_command(node, *command)
    require_precondition(not isinstance(page, str) and page[0] is None, f"{command} got {str(page)[:200]}")
    entries = {key.decode(): reply for key, reply in page[1]}
    return {key: entries.get(key, [None, []]) for key in KEYS}


def run_scenario():
    enter_private_namespaces()
    failures = []
    with FaultCluster(5, 16, {"tombstone.grace_ms": 20000}) as cluster:
        cluster.form_ring()
        replicas, (fallback, coordinator) = select_nodes(cluster, KEYS[0])
        time.sleep(3)
        store_unacknowledged_writes(cluster, fallback, KEYS, 50)
        cluster.kill_node(fallback)
        cluster.copy_data_directory(fallback, "old")
        cluster.replace_data_directory(fallback)
        cluster.unblock_links()
        cluster.start_node(fallback)
        wait_for_watermark(cluster, replicas, 90)
        cluster.kill_node(fallback)
        if not IS_CONTROL:
            cluster.replace_data_directory(fallback, "old")
        restart_sequences(cluster, replicas, fallback, coordinator, KEYS)

        reader = replicas[2]
        slot = cluster.execute_command(reader, "CLUSTER", "KEYSLOT", KEYS[0])
        pages = {
            "KV.RANGE": read_page(cluster, reader, "KV.RANGE", "17"),
            "KV.SCAN": read_page(cluster, reader, "KV.SCAN", "SLOTS", slot, slot),
        }
        unseen_keys = [
            key for key in UPDATED_KEYS if pages["KV.RANGE"][key][1] and count_missing([pages["KV.RANGE"][key]])
        ]
        delete_replies = cluster.execute_pipeline(
            replicas[0], [("KV.DEL", key, "CONTEXT", pages["KV.RANGE"][key][0]) for key in unseen_keys]
        )
        pages["KV.GET"] = dict(zip(READ_KEYS, cluster.execute_pipeline(reader, [("KV.GET", key) for key in READ_KEYS])))
        for command, replies in pages.items():
            missing_count = count_missing(replies.values())
            log_message(
                f"{command}: {missing_count} of {len(replies)} keys lack the OK write; the last has {get_values(replies[KEYS[-1]])}"
            )
            if missing_count:
                failures.append(f"{command} omits the OK write of {missing_count} of {len(replies)} keys")

        cluster.unblock_links()
        require_precondition(cluster.wait_until_healthy(60), "the cluster is not healthy 60 s after healing")
        time.sleep(5)
        for description, keys in (
            ("after a delete that had not seen it", unseen_keys),
            ("without a delete", READ_KEYS),
        ):
            lost_count = count_missing(cluster.execute_pipeline(replicas[0], [("KV.GET", key) for key in keys]))
            log_message(f"after healing, {lost_count} of {len(keys)} keys have lost the OK write {description}")
            if lost_count:
                failures.append(f"{lost_count} of {len(keys)} OK writes are lost {description}")
        log_message(f"the deletes got {sorted(set(delete_replies))}")
    return failures


run_main(run_scenario)
