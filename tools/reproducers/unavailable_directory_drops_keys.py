#!/usr/bin/env python3
"""A data directory whose path is unavailable for a few seconds must not lose keys (B1, A1, S4).

After a restart, the parent of the three data directories is renamed for OUTAGE_S and renamed back. No file is changed.
Clients read meanwhile, or with --no-reads only the scrub runs. --control leaves the rename out.
"""
import contextlib
import sys
import time

from lib.cluster import Cluster
from lib.harness import build_keys, log_message, read_keys, require_precondition, run_main, wait_until, write_keys

KEYS = build_keys("vehicle", 4000)
VALUE_BYTES = 50_000
OUTAGE_S = 5


def run_scenario():
    with Cluster() as cluster:
        cluster.use_default_configuration()
        names = cluster.form_cluster(3)
        port = cluster.ports["n0"]
        for offset in range(0, len(KEYS), 20):
            replies = write_keys(port, KEYS[offset : offset + 20], value_bytes=VALUE_BYTES)
            require_precondition(set(replies) <= {"OK", "HINTED"}, f"writes got {replies}")
        time.sleep(35)  # One checkpoint interval, so that the replay does not open the older segments.
        for name in names:
            cluster.stop_node(name)
            cluster.start_nodes([name])
            require_precondition(wait_until(cluster.is_healthy, 60), "not HEALTHY after a restart")
        moved_directory = cluster.directory.with_suffix(".moved")
        if "--control" not in sys.argv:
            cluster.directory.rename(moved_directory)
        try:
            end_time = time.monotonic() + OUTAGE_S
            for offset in range(1500, len(KEYS), 100):
                if time.monotonic() < end_time and "--no-reads" not in sys.argv:
                    with contextlib.suppress(ConnectionError):  # A node stops once it finds its directory missing.
                        read_keys(port, KEYS[offset : offset + 100])
            time.sleep(70 if "--no-reads" in sys.argv else max(0, end_time - time.monotonic()))
        finally:
            if moved_directory.exists():
                moved_directory.rename(cluster.directory)
        log_message(f"the path is back; exit statuses: {[process.poll() for process in cluster.processes.values()]}")
        cluster.start_nodes([name for name in names if cluster.processes[name].poll() is not None])
        wait_until(lambda: read_keys(port, KEYS) == {"present": len(KEYS)}, 60, 15)
        counts = read_keys(port, KEYS)
        log_message(f"quorum reads: {counts}; failed checks: {cluster.get_failed_checks()}")
        for name in names:
            log_message(f"KV.LOCAL on {name}: {read_keys(cluster.ports[name], KEYS, 'KV.LOCAL')}")
        return [] if counts == {"present": len(KEYS)} else [f"acknowledged writes 60 s after the outage: {counts}"]


if __name__ == "__main__":
    run_main(run_scenario)
