#!/usr/bin/env python3
"""The scrub must find damage in the open segment of a quiet node (S7, A6).

1,000 values of 1 KB are written. One byte of 100 of them is inverted on n0, and 70 s later on n1. After another
70 s and HEALTHY, n2 loses its disk. The scrub rate covers each store in about 2 s. --control first closes the segment
with other writes. The value cache is off, so that reads reach the disk without a restart.
"""
import shutil
import sys
import time

from lib.cluster import Cluster
from lib.harness import (
    build_keys,
    build_value,
    log_message,
    read_keys,
    require_precondition,
    run_main,
    wait_until,
    write_keys,
)

KEYS = build_keys("vehicle", 1000)
SCRUB_TIMEOUT_S = 70


def corrupt_values(directory):
    for path in [*directory.glob("*.log"), *directory.glob("*.values")]:
        content = path.read_bytes()
        with open(path, "r+b") as segment:
            for key in KEYS[:100]:
                offset = content.find(build_value(key))
                if offset >= 0:
                    segment.seek(offset + 500)
                    segment.write(bytes([content[offset + 500] ^ 255]))


def run_scenario():
    with Cluster() as cluster:
        cluster.settings = [
            "storage.value_cache_mib=0",
            "storage.segment_kib=8192",
            "storage.state_cache_mib=16",
            "storage.key_filter_mib=4",
        ]
        names = cluster.form_cluster(3)
        port = cluster.ports["n0"]
        write_keys(port, build_keys("warm-up", 500))
        time.sleep(10)
        require_precondition(
            wait_until(lambda: write_keys(port, KEYS) == {"OK": len(KEYS)}, 30), "a write did not get OK"
        )
        if "--control" in sys.argv:
            for batch_index in range(40):
                if any(len(list((cluster.directory / name / "store/segments").glob("*.log"))) < 2 for name in names):
                    write_keys(port, build_keys(f"padding{batch_index}", 1000))
        time.sleep(5)
        for name in names[:2]:
            corrupt_values(cluster.directory / name / "store/segments")
            time.sleep(SCRUB_TIMEOUT_S)
            lines = cluster.fetch_http(name, "/metrics").splitlines()
            log_message(f"{name}: {[line for line in lines if line.startswith('weir') and 'corrupt' in line]}")
        require_precondition(wait_until(cluster.is_healthy, 90), f"not HEALTHY: {cluster.get_failed_checks()}")
        cluster.stop_node("n2")
        shutil.rmtree(cluster.directory / "n2")
        cluster.start_nodes(["n2"])
        wait_until(lambda: read_keys(port, KEYS) == {"present": len(KEYS)}, 40, 5)
        counts = read_keys(port, KEYS)
        log_message(f"quorum reads: {counts}; failed checks: {cluster.get_failed_checks()}")
        return [] if counts == {"present": len(KEYS)} else [f"OK writes are lost: {counts}"]


if __name__ == "__main__":
    run_main(run_scenario)
