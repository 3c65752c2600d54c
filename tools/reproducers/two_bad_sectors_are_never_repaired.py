#!/usr/bin/python3
"""Two nodes with one bad sector each wait for each other forever, although every key has two readable copies.

Promise S8: unreadable values are fetched again. One 4 KiB block of history on n0 and another one on n1 return EIO. No
key is in both, and n2 is intact. All nodes run. storage.checkpoint_interval_ms is 2,000 to shorten the set-up. The
script waits for --wait seconds (default 240, twice storage.read_error_timeout_ms).

--keys selects blocks of keys in place of blocks of values. --control gives only n0 a bad sector.
"""
import sys
import time

from harness.cluster import Cluster
from harness.history_files import NODE_NAMES
from harness.scenario import IS_CONTROL, execute_commands, log_message, require_precondition, run_main, wait_until
from harness.storage_sectors import BadSector, find_run_file, wait_for_runs, write_history
from harness.storage_support import get_option

KEYS = [f"vehicle:{{{index % 100}}}:report:{index:06}" for index in range(4000)]
FRACTIONS_BY_NODE = {"n0": 0.2} if IS_CONTROL else {"n0": 0.2, "n1": 0.7}
WAIT_S = get_option("--wait", 240)


def list_missing_keys(cluster, node, keys):
    replies = execute_commands(cluster.ports[node], [("KV.LOCAL", key) for key in keys])
    return [key for key, reply in zip(keys, replies) if isinstance(reply, str) or not reply[1]]


def run_scenario():
    with Cluster(["storage.checkpoint_interval_ms=2000"]) as cluster:
        sectors = {node: BadSector(cluster, node) for node in FRACTIONS_BY_NODE}
        cluster.form_cluster(3, 8, 90)
        write_history(cluster.ports["n0"], KEYS)
        wait_for_runs(cluster, NODE_NAMES)
        cluster.stop_nodes(sectors)  # The restart empties the caches.
        cluster.start_nodes(sectors)
        cluster.require_cli("n2", "status", "--wait")

        for node, fraction in FRACTIONS_BY_NODE.items():
            sectors[node].set_block(find_run_file(cluster, node, has_values="--keys" not in sys.argv), fraction)
        start_time = time.monotonic()
        missing_keys = {node: list_missing_keys(cluster, node, KEYS) for node in sectors}
        log_message(f"unreadable keys: { {node: len(keys) for node, keys in missing_keys.items()} }")
        require_precondition(all(sector.get_hit_count() for sector in sectors.values()), "a bad sector was not read")
        require_precondition(not set(missing_keys["n0"]) & set(missing_keys.get("n1", [])), "a key is in both sectors")

        def count_missing_keys():
            return {node: len(list_missing_keys(cluster, node, keys)) for node, keys in missing_keys.items()}

        if wait_until(lambda: not any(count_missing_keys().values()) and cluster.is_healthy("n2"), WAIT_S, 5):
            log_message(f"repaired and healthy after {time.monotonic() - start_time:.0f} s")
            return []
        log_message(cluster.run_cli("n2", "status")[1])
        for node in sectors:
            log_message(f"{node}: {[line for line in cluster.read_log(node).splitlines() if 'keeping' in line][-1:]}")
        return [f"after {WAIT_S} s: unreadable keys={count_missing_keys()}, checks={cluster.get_failed_checks('n2')}"]


run_main(run_scenario)
