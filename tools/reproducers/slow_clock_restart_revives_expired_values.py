#!/usr/bin/env python3
"""A restart of all processes in the same boot, with slow wall clocks, must neither revive nor prolong values (default settings).

Values with TTL 2 expire, and quorum reads show that. All nodes are killed for 20 s, in which values with TTL 8 expire too.
The nodes start with wall clocks that are 60 s slow. --control starts them with correct clocks, and applies the offset afterwards.
"""
import signal
import sys
import time

from lib.cluster import Cluster
from lib.harness import build_keys, read_keys, require_precondition, run_main, wait_until, write_keys
from lib.storage_clocks import install_clock_offsets, set_clock_offset

KEYS_BY_TTL = {2: build_keys("lease", 50), 8: build_keys("report", 50)}


def run_scenario():
    with Cluster() as cluster:
        names = ["n0", "n1", "n2"]
        install_clock_offsets(cluster, names)
        cluster.form_cluster(3)
        port = cluster.ports["n0"]
        time.sleep(10)
        wait_until(
            lambda: max(
                time.time() - (cluster.directory / name / "blobs/stamp-clock").stat().st_mtime for name in names
            )
            < 5,
            25,
            0.05,
        )
        for ttl_s, keys in KEYS_BY_TTL.items():
            require_precondition(set(write_keys(port, keys, ttl_s=ttl_s)) <= {"OK", "HINTED"}, "a write failed")
        write_time = time.monotonic()
        time.sleep(2.3)
        require_precondition(read_keys(port, KEYS_BY_TTL[2]) == {"absent": 50}, "a value did not expire")
        for name in names:
            cluster.stop_node(name, signal.SIGKILL)
        time.sleep(20)
        if "--control" not in sys.argv:
            set_clock_offset(cluster, names, -60)
        cluster.start_nodes(names)
        require_precondition(
            wait_until(lambda: "UNAVAILABLE" not in read_keys(port, KEYS_BY_TTL[2]), 30, 0.05), "no read quorum"
        )
        set_clock_offset(cluster, names, -60)
        failures = {}
        for _ in range(70):
            for ttl_s, keys in KEYS_BY_TTL.items():
                late_s = time.monotonic() - write_time - ttl_s
                if count := read_keys(port, keys).get("present"):
                    failures[
                        ttl_s
                    ] = f"{count} of 50 values with TTL {ttl_s} were read {late_s:.1f} s after their expiry"
            time.sleep(0.25)
        return list(failures.values())


run_main(run_scenario)
