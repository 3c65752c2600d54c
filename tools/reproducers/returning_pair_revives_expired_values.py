#!/usr/bin/env python3
"""Values that reads have hidden at the end of their TTL must not return with two nodes (docs/time.md, VE-80).

No disk is lost or rolled back, and all clocks are correct. All four nodes lose power twice, and n3 stays down.
n0, n1 and n2 take writes between the outages. After the second, n0 and n1 acknowledge values with a TTL of 15 s,
and n1 loses power. n0 keeps running. 20 s later, n1 and n2 start and reach each other before n0, whose process
has SIGSTOP meanwhile. They take no write. n3 then starts too.

--control starts n1 and n2 in turn, without the SIGSTOP. --no-pause starts them together, without it.
--same-timeline keeps the SIGSTOP, but n2 runs beside n1 after the second outage and stops with it.
--long-outage starts n1 and n2 after 45 s. With --write, they acknowledge other keys during the SIGSTOP (VE-86).
"""
import signal
import sys
import time

from harness.membership_support import TopologyCluster
from harness.namespaces import enter_private_namespaces
from harness.scenario import (
    IS_CONTROL,
    build_keys,
    build_put,
    count_reply_codes,
    log_message,
    require_precondition,
    run_main,
    wait_until,
)

KEYS = build_keys("vehicle", 50)
TTL_S = 15
OUTAGE_S = 45 if "--long-outage" in sys.argv else 20


def run_scenario():
    with TopologyCluster(4, 8) as cluster:

        def start_nodes(*indexes):
            for index in indexes:
                cluster.start_node(index, wait=False)
            require_precondition(all(map(cluster.wait_for_ping, indexes)), f"{indexes} did not start")

        def reboot_nodes(*indexes):
            for index in indexes:
                cluster.reboot_node(index)

        def count_values(*options):
            """Return the numbers of values and of successful reads."""
            replies = cluster.execute_pipeline(0, [("KV.GET", key, *options) for key in KEYS])
            replies = [reply for reply in replies if isinstance(reply, list)]
            return sum(bool(reply[1]) for reply in replies), len(replies)

        def write_values(keys, index=0):
            commands = [build_put(key, 1, TTL_S, 20) for key in keys]
            codes = count_reply_codes(cluster.execute_pipeline(index, commands))
            return set(codes) <= {"OK", "HINTED"}

        cluster.form_ring()
        time.sleep(1)
        reboot_nodes(0, 1, 2, 3)
        start_nodes(0, 1, 2)
        time.sleep(2)
        require_precondition(wait_until(lambda: write_values(build_keys("earlier", 50)), 10), "the first writes failed")
        time.sleep(1)
        reboot_nodes(0, 1, 2)
        stopped_nodes = (1, 2) if "--same-timeline" in sys.argv else (1,)
        start_nodes(0, *stopped_nodes)
        time.sleep(2)
        require_precondition(wait_until(lambda: write_values(KEYS), 10), "the second writes failed")
        write_time = time.monotonic()
        get_age_s = lambda: time.monotonic() - write_time
        log_message(f"(values, STALE reads) after the writes: {count_values('STALE')}")
        time.sleep(1)
        reboot_nodes(*stopped_nodes)
        time.sleep(TTL_S + 2 - get_age_s())
        log_message(f"(values, STALE reads) {get_age_s():.1f} s after the writes: {count_values('STALE')}")
        time.sleep(max(0, OUTAGE_S - get_age_s()))
        if IS_CONTROL:
            start_nodes(1)
            time.sleep(1)
            start_nodes(2)
        elif "--no-pause" in sys.argv:
            start_nodes(1, 2)
        else:
            cluster.processes[0].send_signal(signal.SIGSTOP)
            start_nodes(1, 2)
            time.sleep(1.5)
            if "--write" in sys.argv:
                is_written = wait_until(lambda: write_values(build_keys("later", 50), 1), 10)
                require_precondition(is_written, "the writes of the pair failed")
            cluster.processes[0].send_signal(signal.SIGCONT)
        time.sleep(1)
        start_nodes(3)
        log_message(f"all nodes run {get_age_s():.1f} s after the writes")
        observations = []
        while get_age_s() < OUTAGE_S + 40:
            value_count, read_count = count_values()
            if value_count:
                observations.append((get_age_s(), value_count))
            elif read_count == len(KEYS) and get_age_s() > OUTAGE_S + TTL_S + 1:
                break
            time.sleep(0.5)
        if not observations:
            require_precondition(count_values() == (0, len(KEYS)), "quorum reads fail")
            return []
        return [
            f"quorum reads show {max(count for _, count in observations)} of {len(KEYS)} values with a TTL of {TTL_S} s"
            f" from {observations[0][0]:.1f} s to {observations[-1][0]:.1f} s after their writes"
        ]


enter_private_namespaces()
run_main(run_scenario)
