#!/usr/bin/python3
"""A node with a bad sector and a peer on a new disk wait for each other forever, although a third node has all data.

Promises S8 and O20: unreadable values are fetched again, and an empty disk ends in HEALTHY. One 4 KiB block of history
keys on n0 returns EIO. Clients delete every 23rd key, and n1 then restarts on an empty directory. n2 is intact and has
every write. storage.checkpoint_interval_ms is 2,000 to shorten the set-up. The script waits for --wait seconds (default
240, twice storage.read_error_timeout_ms).

--control leaves the deletes out.
"""
import shutil
import time

from harness.cluster import Cluster, delete_evidence
from harness.history_files import NODE_NAMES, execute_until_acknowledged
from harness.scenario import IS_CONTROL, log_message, read_keys, require_precondition, run_main, wait_until
from harness.storage_sectors import BadSector, find_run_file, wait_for_runs, write_history
from harness.storage_support import get_option

KEYS = [f"vehicle:{{{index % 100}}}:report:{index:06}" for index in range(8000)]
DELETED_KEYS = [] if IS_CONTROL else KEYS[::23]
LIVE_KEYS = sorted(set(KEYS) - set(DELETED_KEYS))
WAIT_S = get_option("--wait", 240)


def run_scenario():
    with Cluster(["storage.checkpoint_interval_ms=2000"]) as cluster:
        sector = BadSector(cluster, "n0")
        cluster.form_cluster(3, 8, 90)
        port = cluster.ports["n2"]
        write_history(port, KEYS)
        wait_for_runs(cluster, NODE_NAMES)
        cluster.stop_node("n0")  # The restart empties the caches.
        cluster.start_nodes(["n0"])
        cluster.require_cli("n2", "status", "--wait")

        sector.set_block(find_run_file(cluster, "n0", has_values=False), 0.2)
        start_time = time.monotonic()
        log_message(f"local reads of n0: {read_keys(cluster.ports['n0'], KEYS, 'KV.LOCAL')}")
        require_precondition(sector.get_hit_count(), "the bad sector was not read")
        deletes = [("KV.DEL", key, "WRITER", "gateway", "SEQ", 2) for key in DELETED_KEYS]
        require_precondition(not execute_until_acknowledged(port, deletes, 30), "some deletes were refused for 30 s")
        cluster.stop_node("n1")
        shutil.rmtree(cluster.get_data_directory("n1"))
        delete_evidence(cluster.get_data_directory("n1"))
        cluster.start_nodes(["n1"])

        expected = {"present": len(LIVE_KEYS)}
        require_precondition(read_keys(port, LIVE_KEYS, "KV.LOCAL") == expected, "n2 lacks keys")

        def has_recovered():
            # Two replicas of a partition have lost data, so DATA_LOSS is a valid report.
            return set(cluster.get_failed_checks("n2")) <= {"DATA_LOSS"} and read_keys(port, LIVE_KEYS) == expected

        if wait_until(has_recovered, WAIT_S, 5):
            log_message(f"recovered {time.monotonic() - start_time:.0f} s after the sector failed")
            return []
        log_message(cluster.run_cli("n2", "status")[1])
        log_message(f"local reads of n1: {read_keys(cluster.ports['n1'], LIVE_KEYS, 'KV.LOCAL')}")
        log_message([line for line in cluster.read_log("n0").splitlines() if "keeping" in line][-1:])
        return [
            f"after {WAIT_S} s: quorum reads={read_keys(port, LIVE_KEYS)}, checks={cluster.get_failed_checks('n2')}"
        ]


run_main(run_scenario)
