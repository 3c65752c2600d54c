#!/usr/bin/env python3
"""A returning replica must hold all acknowledged writes within 60 s, also if a few keys have hundreds of writers.

Node 0 is down for 100 s, during which 400 writers send deletes to 40 keys, with storage.checkpoint_interval_ms=200.
The load ends before node 0 starts. --control uses 4 writers.
--default-settings uses the default settings, 200 keys and an outage of 520 s.
"""
import random
import sys
import time

from lib.harness import log_message, require_precondition, run_main
from lib.history_cluster import FaultCluster
from lib.namespaces import enter_private_namespaces

HAS_DEFAULT_SETTINGS = "--default-settings" in sys.argv
WRITER_COUNT = 4 if "--control" in sys.argv else 400
OUTAGE_S = 520 if HAS_DEFAULT_SETTINGS else 100
WIDE_KEYS = ["{depot}group:%d" % index for index in range(200 if HAS_DEFAULT_SETTINGS else 40)]
# With over 4 versions per key in the partition, PullTask compares by key hash instead of by write time.
PLAIN_KEYS = ["{depot}%d" % index for index in range(150 * len(WIDE_KEYS))]
BATCH_SIZE = 40


def run_scenario():
    enter_private_namespaces()
    with FaultCluster(3, 16) as cluster:
        cluster.use_default_configuration()
        cluster.settings += [] if HAS_DEFAULT_SETTINGS else ["storage.checkpoint_interval_ms=200"]
        cluster.form_ring()
        connection = cluster.open_connection(1)
        for offset in range(0, len(PLAIN_KEYS), 1000):
            connection.execute_pipeline([("KV.PUT", key, "v") for key in PLAIN_KEYS[offset : offset + 1000]])
        cluster.kill_node(0)
        cluster.remove_evidence(0)
        end_time, sequence, acknowledged_keys = time.monotonic() + OUTAGE_S, 0, []
        while time.monotonic() < end_time:
            sequence += 1
            report_key = "{depot}report:%d" % sequence
            commands = [("KV.PUT", report_key, "v", "WRITER", "vehicle", "SEQ", sequence)] + [
                ("KV.DEL", key, "WRITER", "%036d" % random.randrange(WRITER_COUNT), "SEQ", sequence)
                for key in random.sample(WIDE_KEYS, BATCH_SIZE)
            ]
            if connection.execute_pipeline(commands)[0] == "OK":
                acknowledged_keys.append(report_key)
            time.sleep(0.1)
        require_precondition(len(acknowledged_keys) > OUTAGE_S, f"only {len(acknowledged_keys)} reports got OK")
        cluster.start_node(0)
        start_time = time.monotonic()
        is_healthy = cluster.wait_until_healthy(60)
        replies = cluster.execute_pipeline(0, [("KV.LOCAL", key) for key in acknowledged_keys])
        missing_count = sum(isinstance(reply, str) or not reply[1] for reply in replies)
        status = cluster.call_api(1, "/v1/repair/status")
        summary = (
            f"after {time.monotonic() - start_time:.0f} s: is_healthy={is_healthy}, "
            f"node 0 lacks {missing_count} of {len(acknowledged_keys)} single-writer keys, "
            f"keys_scanned={status.get('keys_scanned')}, keys_repaired={status.get('keys_repaired')}"
        )
        log_message(summary)
        return [] if is_healthy and not missing_count else [summary]


if __name__ == "__main__":
    run_main(run_scenario)
