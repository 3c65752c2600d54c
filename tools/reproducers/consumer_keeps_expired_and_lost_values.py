#!/usr/bin/env python3
"""A consumer must end with what KV.GET returns, also after an expiry and a DATA_LOSS.

No entry follows either event. A value with a TTL must therefore come with its expiry time, and a cursor that precedes
the loss must get CURSOREXPIRED. Two replicas get empty disks while the third is down. --control keeps the disks.
"""
import shutil
import signal

from lib.cluster import Cluster, delete_evidence
from lib.feed_support import Consumer, list_values, require_writes
from lib.harness import IS_CONTROL, build_keys, build_put, require_precondition, run_main, wait_until

TTL_S = 3600


def check_expiry_time(cluster):
    require_writes(cluster, "n0", [build_put("expiring", ttl_s=TTL_S, value_bytes=20)])
    page = cluster.call_api("n0", "/v1/changes?cursor=START&match=expiring&block=30000")
    sibling = page["entries"][0]["siblings"][0]
    is_correct = sibling.get("expires_at_ms") == sibling["timestamp_ms"] + TTL_S * 1000
    return [] if is_correct else [f"the entry of a value with a TTL has no expiry time: {sibling}"]


def read_stored_values(cluster, keys):
    """Return the values of the keys that have any, or None if a read fails."""
    replies = cluster.execute_pipeline("n0", [("KV.GET", key) for key in keys])
    if not all(isinstance(reply, list) for reply in replies):
        return None
    return {key.encode(): list_values(reply) for key, reply in zip(keys, replies) if reply[1]}


def check_data_loss(cluster, nodes):
    keys = build_keys("vehicle", 100)
    cluster.stop_node("n2", signal.SIGKILL)
    require_writes(cluster, "n0", [build_put(key, value_bytes=20) for key in keys])
    consumer = Consumer(cluster, "n0", "START", match="vehicle*")
    require_precondition(consumer.read_until_caught_up(), f"the consumer did not start: {consumer.error}")
    cluster.stop_nodes(nodes[:2], signal.SIGKILL)
    for node in [] if IS_CONTROL else nodes[:2]:
        delete_evidence(cluster.get_data_directory(node))
        shutil.rmtree(cluster.get_data_directory(node))
    cluster.start_nodes(nodes)
    require_precondition(wait_until(lambda: read_stored_values(cluster, keys) is not None, 90), "reads still fail")
    if not consumer.read_until_caught_up() and consumer.error and consumer.error["error"] == "CURSOREXPIRED":
        consumer = Consumer(cluster, "n0", "START", match="vehicle*")
    if not consumer.read_until_caught_up():
        return [f"the consumer did not catch up: {consumer.error}"]
    stored_values = read_stored_values(cluster, keys)
    require_precondition(stored_values is not None, "a read failed")
    if consumer.values != stored_values:
        return [f"caught_up with {len(consumer.values)} keys, but KV.GET returns {len(stored_values)}"]
    return []


def run_scenario():
    with Cluster() as cluster:
        nodes = cluster.form_cluster(3, 8, 90)
        return check_expiry_time(cluster) + check_data_loss(cluster, nodes)


run_main(run_scenario)
