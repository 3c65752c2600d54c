#!/usr/bin/env python3
"""Both clocks of two hosts pause, and the third replica restarts. Each value must be shown for its TTL, and no longer.

Half of the keys are history, which the nodes move to sorted runs. --late-start keeps the third replica down until the
two have rejoined and restarted. --control stops only the processes, so that no clock misses any time.
"""
import sys
import time

from clock_stops_change_expiry import MAJORITY, PAIR, resume_host, set_wall_clocks, start_hosts
from lib.harness import log_message, require_precondition, run_main, wait_until
from lib.history_cluster import FaultCluster, get_values
from lib.namespaces import enter_private_namespaces

STARTS_LATE = "--late-start" in sys.argv
KEY_COUNT = 400
PAUSE_S = 75
TTL_S = 75


def find_hash_tag(cluster):
    """Return a hash tag whose replicas include PAIR, and the index of its third replica."""
    replicas_by_tag = cluster.locate_replicas(0, [f"{{{index}}}" for index in range(200)])
    tag = next(tag for tag, replicas in replicas_by_tag.items() if set(PAIR) < set(replicas))
    return tag, min(replicas_by_tag[tag])


def list_keys(cluster, prefix, tag, third_index):
    replicas_by_key = cluster.locate_replicas(0, [f"{prefix}:{index}" for index in range(25 * KEY_COUNT)])
    plain_keys = [key for key, replicas in replicas_by_key.items() if set(replicas) == {*PAIR, third_index}]
    return [f"{prefix}:{tag}:{index:04}" for index in range(KEY_COUNT // 2)] + plain_keys[: KEY_COUNT // 2]


def write_values(cluster, keys):
    """Store each key as its own value, and return the expiry time."""
    commands = [("KV.PUT", key, key, "WRITER", "w", "SEQ", 1, "TTL", TTL_S) for key in keys]
    replies = set(cluster.execute_pipeline(PAIR[0], commands))
    require_precondition(replies <= {"OK", "HINTED"}, f"the writes got {replies}")
    return time.monotonic() + TTL_S


def read_values(cluster, index, keys):
    results = []

    def try_read_values():
        results[:] = map(get_values, cluster.execute_pipeline(index, [("KV.GET", key) for key in keys]))
        return not any(isinstance(result, str) for result in results)

    require_precondition(wait_until(try_read_values, 30, 0.2), f"the reads of node {index} got {results[:3]}")
    return results


def check_values(cluster, phase, keys, expiry_time):
    failures = []
    for index in PAIR:
        results = read_values(cluster, index, keys)
        remaining_s = expiry_time - time.monotonic()
        require_precondition(
            remaining_s > 1 or 1 - PAUSE_S < remaining_s < -1, f"a lag has no effect at remaining_s={remaining_s:.1f}"
        )
        wrong_count = sum(values != ([key] if remaining_s > 0 else []) for key, values in zip(keys, results))
        summary = f"{phase}: {wrong_count} of {len(keys)} reads of node {index} are wrong at {remaining_s=:.1f}"
        log_message(summary)
        failures += [summary] if wrong_count else []
    return failures


def restart_pair(cluster):
    for index in PAIR:
        cluster.kill_node(index)
    start_hosts(cluster, PAIR)


def run_scenario():
    enter_private_namespaces()
    with FaultCluster(5, settings={"storage.checkpoint_interval_ms": 1000}) as cluster:
        cluster.form_ring()
        tag, third_index = find_hash_tag(cluster)
        warmup_keys, earlier_keys, lagging_keys = (
            list_keys(cluster, prefix, tag, third_index) for prefix in ("warmup", "earlier", "lagging")
        )
        write_values(cluster, [key for key in warmup_keys if tag not in key])
        time.sleep(10)

        # Only the third replica receives the pair's last heartbeats, and its restart drops their receipts.
        cluster.block_links(PAIR, set(MAJORITY) - {third_index})
        earlier_expiry_time = write_values(cluster, earlier_keys)
        time.sleep(0.3)
        for index in PAIR:
            cluster.suspend_host(index)
        cluster.kill_node(third_index)
        cluster.block_links(PAIR, MAJORITY)
        if not STARTS_LATE:
            cluster.start_node(third_index, wait=False)
        time.sleep(PAUSE_S)
        for index in PAIR:
            resume_host(cluster, index, pauses_wall_clock=True)
        time.sleep(5)
        lagging_expiry_time = write_values(cluster, lagging_keys)
        time.sleep(3)
        for index in PAIR:
            require_precondition(any(cluster.get_data_directory(index).rglob("*.runs")), f"node {index} has no run")
        cluster.unblock_links()
        time.sleep(10)
        set_wall_clocks(cluster, 0)
        if STARTS_LATE:
            restart_pair(cluster)
            start_hosts(cluster, [third_index])
        time.sleep(10)
        failures = check_values(cluster, "rejoined", earlier_keys, earlier_expiry_time)
        failures += check_values(cluster, "rejoined", lagging_keys, lagging_expiry_time)

        # The pair now answers from its own disks.
        cluster.kill_node(third_index)
        restart_pair(cluster)
        failures += check_values(cluster, "restarted", earlier_keys, earlier_expiry_time)
        failures += check_values(cluster, "restarted", lagging_keys, lagging_expiry_time)
        require_precondition(time.monotonic() < lagging_expiry_time, "the lagging values expired before their check")
        time.sleep(lagging_expiry_time + 5 - time.monotonic())
        return failures + check_values(cluster, "expired", lagging_keys, lagging_expiry_time)


if __name__ == "__main__":
    run_main(run_scenario)
