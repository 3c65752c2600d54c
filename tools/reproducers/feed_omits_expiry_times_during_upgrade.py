#!/usr/bin/env python3
"""During a rolling upgrade from 0.4.0, `weir changes` must not report an expiring value as one without a TTL.

Two of three nodes are upgraded. A consumer of this release follows the feed while 60 values with a TTL are written.
Then the last node is upgraded. After the TTL, a consumer that applies the entries and their expiry times must agree
with KV.GET. WEIR_0_4_0_LAUNCHER names the bin/weir of release 0.4.0.

--control  upgrades all three nodes before the writes.
"""
import json
import os
import subprocess
import time

from lib.cluster import Cluster
from lib.feed_support import require_health, require_writes
from lib.harness import (
    IS_CONTROL,
    LAUNCHER,
    build_keys,
    build_put,
    log_message,
    read_keys,
    require_precondition,
    run_main,
    wait_until,
)

TTL_S = 40


def upgrade_nodes(cluster, nodes):
    cluster.launcher = LAUNCHER
    for node in nodes:
        cluster.stop_node(node)
        cluster.start_nodes([node])
        require_health(cluster, node)


def run_scenario():
    require_precondition("WEIR_0_4_0_LAUNCHER" in os.environ, "WEIR_0_4_0_LAUNCHER is not set")
    with Cluster(launcher=os.environ["WEIR_0_4_0_LAUNCHER"]) as cluster:
        nodes = cluster.form_cluster(3, 8, 90)
        upgraded_count = 3 if IS_CONTROL else 2
        upgrade_nodes(cluster, nodes[:upgraded_count])
        cursor_file, output_file = cluster.directory / "cursor", cluster.directory / "changes.jsonl"
        command = [LAUNCHER, "changes", "--cursor-file", cursor_file, "--host", cluster.get_seeds()]
        keys = build_keys("vehicle", 60)
        with open(output_file, "ab") as output:
            consumer = subprocess.Popen(command, stdout=output)
            try:
                require_precondition(wait_until(cursor_file.exists, 30), "the command saved no cursor within 30 s")
                for key in keys:
                    require_writes(cluster, "n0", [build_put(key, ttl_s=TTL_S, value_bytes=100)])
                    time.sleep(0.1)
                upgrade_nodes(cluster, nodes[upgraded_count:])
                is_expired = wait_until(lambda: read_keys(cluster.ports["n0"], keys) == {"absent": len(keys)}, 90)
                require_precondition(is_expired, "the values have not expired")
                time.sleep(2)
            finally:
                consumer.terminate()
                consumer.wait()
            subprocess.run([*command, "--until-caught-up"], stdout=output, timeout=60, check=True)
        siblings = {entry["key"]: entry["siblings"] for entry in map(json.loads, output_file.read_bytes().splitlines())}
    log_message(f"the consumer got {len(siblings)} keys, and KV.GET returns none")
    kept_count = sum(any("expires_at_ms" not in sibling for sibling in entry) for entry in siblings.values())
    return [f"{kept_count} of {len(keys)} expired values were delivered without expires_at_ms"] if kept_count else []


if __name__ == "__main__":
    run_main(run_scenario)
