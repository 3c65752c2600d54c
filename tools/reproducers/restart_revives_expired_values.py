#!/usr/bin/env python3
"""A restart of all nodes must not revive a value that had already expired (A12, A20, C19).

Values with TTL 2 are written just after the nodes saved their stamp clocks, and quorum reads show them expired.
All nodes then get SIGTERM and start again. They have ttl.count_downtime=false.
--control waits for the next save of the stamp clock before the restart.
"""
import sys
import time

from lib.cluster import Cluster
from lib.harness import build_keys, log_message, read_keys, require_precondition, run_main, wait_until, write_keys

KEYS = build_keys("lease", 200)
TTL_S = 2


def run_scenario():
    with Cluster(["ttl.count_downtime=false"]) as cluster:
        names = cluster.form_cluster(3)
        port = cluster.ports["n0"]

        def get_save_ages_s():
            return [time.time() - (cluster.directory / name / "blobs/stamp-clock").stat().st_mtime for name in names]

        time.sleep(10)
        wait_until(lambda: 6.0 < max(get_save_ages_s()) < 6.4, 25, 0.05)
        require_precondition(write_keys(port, KEYS, ttl_s=TTL_S) == {"OK": len(KEYS)}, "a write did not get OK")
        expiry_time = time.monotonic() + TTL_S
        time.sleep(TTL_S + 0.1)
        require_precondition(read_keys(port, KEYS) == {"absent": len(KEYS)}, "a value did not expire")
        log_message(f"all {len(KEYS)} values have expired; stamp clock save ages: {get_save_ages_s()}")
        if "--control" in sys.argv:
            time.sleep(11)
        for name in names:
            cluster.processes[name].terminate()
        for name in names:
            cluster.processes[name].wait()
        cluster.start_nodes(names)
        require_precondition(wait_until(lambda: "UNAVAILABLE" not in read_keys(port, KEYS), 30, 0.05), "no read quorum")
        revived_count, max_delay_s = 0, 0
        for _ in range(40):
            start_time = time.monotonic()
            present_count = read_keys(port, KEYS).get("present", 0)
            if present_count:
                revived_count, max_delay_s = max(revived_count, present_count), start_time - expiry_time
            time.sleep(0.25)
        return (
            [
                f"quorum reads show {revived_count} of {len(KEYS)} expired values again, "
                f"until {max_delay_s:.1f} s after their expiry"
            ]
            if revived_count
            else []
        )


if __name__ == "__main__":
    run_main(run_scenario)
