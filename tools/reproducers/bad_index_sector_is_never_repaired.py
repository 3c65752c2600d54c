#!/usr/bin/env python3
"""Without direct I/O, the keys in a bad sector of the index must be fetched from the other replicas.

n0 cannot open files with O_DIRECT, and one 4 KiB block of its index returns EIO. n1 and n2 have every key. n0 must
read all keys again within 60 s. storage.read_error_timeout_ms is 5,000, and storage.checkpoint_interval_ms is 2,000.

--control leaves the bad sector out.
"""
import time

from harness.cluster import Cluster
from harness.scenario import IS_CONTROL, build_keys, read_keys, require_precondition, run_main, wait_until, write_keys
from harness.storage_sectors import BadSector

KEYS = build_keys("vehicle", 20000)


def run_scenario():
    with Cluster(["storage.checkpoint_interval_ms=2000", "storage.read_error_timeout_ms=5000"]) as cluster:
        sector = BadSector(cluster, "n0")
        cluster.environments["n0"]["REFUSE_DIRECT_IO"] = "1"
        cluster.form_cluster(3, 8, 90)
        require_precondition("using buffered I/O" in cluster.read_log("n0"), "n0 uses direct I/O")
        port = cluster.ports["n0"]
        is_written = wait_until(lambda: write_keys(port, KEYS, value_bytes=100) == {"OK": len(KEYS)}, 60)
        require_precondition(is_written, "some writes were refused for 60 s")
        time.sleep(10)
        cluster.stop_node("n0")  # The restart empties the caches.
        cluster.start_nodes(["n0"])
        if not IS_CONTROL:
            tables = (cluster.get_data_directory("n0") / "store" / "index").glob("*.sst")
            sector.set_block(max(tables, key=lambda path: path.stat().st_size), 0.3)
        counts = read_keys(port, KEYS, "KV.LOCAL")
        require_precondition(IS_CONTROL or counts != {"present": len(KEYS)}, "no key is in the bad sector")
        if wait_until(lambda: read_keys(port, KEYS, "KV.LOCAL") == {"present": len(KEYS)}, 60, 10):
            return []
        return [f"after 60 s, n0 reads {read_keys(port, KEYS, 'KV.LOCAL')}; {cluster.get_failed_checks()}"]


run_main(run_scenario)
