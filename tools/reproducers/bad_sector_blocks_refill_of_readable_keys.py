#!/usr/bin/python3
"""One bad sector among last copies keeps a node from refilling the others with its readable keys.

n0 and n1 acknowledge history while n2 is down. The disk of n1 is then destroyed, and one 4 KiB block of history keys on
n0 returns EIO. n0 must keep that block, but n1 and n2 must get every key that n0 can read within --wait seconds (default
90). storage.read_error_timeout_ms is 5,000, and storage.checkpoint_interval_ms is 2,000 to shorten the set-up.

--values   puts the bad sector in a file of values.
--control  leaves the bad sector out.
"""
import shutil
import sys

from harness.cluster import Cluster, delete_evidence
from harness.scenario import (
    IS_CONTROL,
    execute_commands,
    log_message,
    read_keys,
    require_precondition,
    run_main,
    wait_until,
)
from harness.storage_sectors import BadSector, find_run_file, wait_for_runs, write_history
from harness.storage_support import get_option

KEYS = [f"vehicle:{{{index % 100}}}:report:{index:06}" for index in range(8000)]
WAIT_S = get_option("--wait", 90)


def run_scenario():
    with Cluster(["storage.checkpoint_interval_ms=2000", "storage.read_error_timeout_ms=5000"]) as cluster:
        sector = BadSector(cluster, "n0")
        cluster.form_cluster(3, 8, 90)
        cluster.stop_node("n2")
        write_history(cluster.ports["n0"], KEYS)
        wait_for_runs(cluster, ["n0", "n1"])
        cluster.stop_nodes(["n0", "n1"])  # The restart empties the caches.
        shutil.rmtree(cluster.get_data_directory("n1"))
        delete_evidence(cluster.get_data_directory("n1"))
        cluster.start_nodes(["n0"])
        if not IS_CONTROL:
            sector.set_block(find_run_file(cluster, "n0", has_values="--values" in sys.argv), 0.2)
        replies = execute_commands(cluster.ports["n0"], [("KV.LOCAL", key) for key in KEYS])
        readable_keys = [key for key, reply in zip(KEYS, replies) if not isinstance(reply, str) and reply[1]]
        log_message(f"n0 reads {len(readable_keys)} of {len(KEYS)} keys")
        require_precondition(readable_keys, "n0 reads no key")
        require_precondition(IS_CONTROL or sector.get_hit_count(), "the bad sector was not read")
        cluster.start_nodes(["n1", "n2"])

        def read_copies():
            return [read_keys(cluster.ports[node], readable_keys, "KV.LOCAL") for node in ["n1", "n2"]]

        if wait_until(lambda: read_copies() == [{"present": len(readable_keys)}] * 2, WAIT_S, 5):
            return []
        return [f"after {WAIT_S} s, n1 and n2 hold these of {len(readable_keys)} readable keys: {read_copies()}"]


run_main(run_scenario)
