#!/usr/bin/env python3
"""Values that reads have hidden at the end of their TTL must not return with a node (docs/time.md, VE-70).

No disk is lost or rolled back, and all clocks are correct. n0 and n2 lose power, and n1 does 12 s later. n0 and n2
start, acknowledge values with a TTL of 15 s, and lose power again. n1 and n2 start at once, and n0 starts 40 s later.

--control starts n0 together with n1 and n2. --same-time stops all three nodes together in the first outage.
"""
import sys
import time

from lib.harness import (
    IS_CONTROL,
    build_keys,
    build_put,
    count_reply_codes,
    log_message,
    require_precondition,
    run_main,
    wait_until,
)
from lib.membership_support import TopologyCluster
from lib.namespaces import enter_private_namespaces

KEYS = build_keys("vehicle", 50)
TTL_S = 15


def run_scenario():
    with TopologyCluster(3, 8) as cluster:

        def start_nodes(*indexes):
            for index in indexes:
                cluster.start_node(index, wait=False)
            require_precondition(all(map(cluster.wait_for_ping, indexes)), f"{indexes} did not start")

        def count_values(*options):
            replies = cluster.execute_pipeline(2, [("KV.GET", key, *options) for key in KEYS])
            replies = [reply for reply in replies if isinstance(reply, list)]
            return sum(bool(reply[1]) for reply in replies) if len(replies) == len(KEYS) else None

        def write_values():
            codes = count_reply_codes(cluster.execute_pipeline(0, [build_put(key, 1, TTL_S, 20) for key in KEYS]))
            return set(codes) <= {"OK", "HINTED"}

        cluster.form_ring()
        time.sleep(3)
        cluster.reboot_node(0)
        cluster.reboot_node(2)
        time.sleep(0 if "--same-time" in sys.argv else 12)
        cluster.reboot_node(1)
        start_nodes(0, 2)
        require_precondition(wait_until(write_values, 10), "the writes failed")
        write_time = time.monotonic()
        get_age_s = lambda: time.monotonic() - write_time
        time.sleep(1)
        cluster.reboot_node(0)
        cluster.reboot_node(2)
        start_nodes(1, 2, *([0] if IS_CONTROL else []))
        log_message(f"n1 and n2 run {get_age_s():.1f} s after the writes")
        require_precondition(wait_until(lambda: count_values("STALE") == 0, 35), "the values did not expire")
        log_message(f"STALE reads hide all values {get_age_s():.1f} s after the writes")
        time.sleep(max(0, 42 - get_age_s()))
        if not IS_CONTROL:
            start_nodes(0)
        observations = []
        while get_age_s() < 68:
            if value_count := count_values():
                observations.append((get_age_s(), value_count))
            time.sleep(0.5)
        if not observations:
            require_precondition(count_values() == 0, "quorum reads fail")
            return []
        return [
            f"quorum reads show {max(count for _, count in observations)} of {len(KEYS)} values with a TTL of {TTL_S} s"
            f" from {observations[0][0]:.1f} s to {observations[-1][0]:.1f} s after their writes"
        ]


enter_private_namespaces()
run_main(run_scenario)
