#!/usr/bin/env python3
"""A value must be shown for its TTL, and no longer, although hosts reboot or are suspended.

The argument names one of SCENARIOS. --control stops only the processes, so that no monotonic clock misses any time.
"""
import sys
import time

from harness.history_cluster import FaultCluster, get_values
from harness.namespaces import enter_private_namespaces
from harness.scenario import IS_CONTROL, require_precondition, run_main, wait_until

KEYS = [f"key{index}" for index in range(100)]
MAJORITY, PAIR = [0, 1, 2], [3, 4]


def stop_hosts(cluster, indexes):
    for index in indexes:
        cluster.kill_node(index)
        if not IS_CONTROL:
            cluster.remove_evidence(index)


def start_hosts(cluster, indexes):
    for index in indexes:
        cluster.start_node(index, wait=False)
    require_precondition(all(map(cluster.wait_for_ping, indexes)), f"nodes {indexes} did not start")


def resume_host(cluster, index, pauses_wall_clock=False):
    if IS_CONTROL:
        cluster.resume_node(index)
    else:
        cluster.resume_host(index, pauses_wall_clock)


def set_wall_clocks(cluster, offset_s):
    for index in cluster.members:
        cluster.set_clock_offset(index, offset_s)


def write_values(cluster, index, ttl_s):
    commands = [("KV.PUT", key, "value", "WRITER", "w", "SEQ", 1, "TTL", ttl_s) for key in KEYS]
    replies = set(cluster.execute_pipeline(index, commands))
    require_precondition(replies <= {"OK", "HINTED"}, f"the writes got {replies}")
    return time.monotonic() + ttl_s


def check_values(cluster, expiry_time):
    results = []

    def try_read_values():
        results[:] = map(get_values, cluster.execute_command(0, "KV.MGET", *KEYS))
        return not any(isinstance(result, str) for result in results)

    require_precondition(wait_until(try_read_values, 30, 0.2), f"the reads got {results[:3]}")
    remaining_s = expiry_time - time.monotonic()
    require_precondition(abs(remaining_s) > 1, f"the reads ended remaining_s={remaining_s:.1f} before the expiry")
    visible_count = results.count(["value"])
    if visible_count == (len(KEYS) if remaining_s > 0 else 0):
        return []
    return [f"{visible_count} of {len(KEYS)} values are shown with a remaining TTL of {remaining_s:.1f} s"]


def run_overlapping_suspensions(cluster):
    """Node 3 is suspended while node 4 resumes, and later reads the writes that were sent meanwhile."""
    cluster.suspend_host(4)
    time.sleep(1)
    cluster.suspend_host(3)
    resume_host(cluster, 4)
    time.sleep(0.1)
    expiry_time = write_values(cluster, 0, 15)
    time.sleep(12)
    resume_host(cluster, 3)
    time.sleep(5)
    return check_values(cluster, expiry_time)


def run_staggered_outage(cluster):
    """The pair stops 25 s before the other hosts, and starts 30 s before them."""
    stop_hosts(cluster, PAIR)
    time.sleep(25)
    expiry_time = write_values(cluster, 0, 40)
    stop_hosts(cluster, MAJORITY)
    time.sleep(12)
    start_hosts(cluster, PAIR)
    time.sleep(30)
    start_hosts(cluster, MAJORITY)
    return check_values(cluster, expiry_time)


def run_slow_clocks_after_outage(cluster):
    """The values are written under slow wall clocks just after a reboot of all hosts."""
    stop_hosts(cluster, cluster.members)
    time.sleep(30)
    start_hosts(cluster, cluster.members)
    time.sleep(3)
    set_wall_clocks(cluster, -3600)
    time.sleep(3)
    expiry_time = write_values(cluster, 0, 30)
    set_wall_clocks(cluster, 0)
    time.sleep(5)
    return check_values(cluster, expiry_time)


def run_backward_step(cluster):
    """All wall clocks are set back just after the expiry."""
    expiry_time = write_values(cluster, 0, 40)
    time.sleep(40.1)
    set_wall_clocks(cluster, -3600)
    time.sleep(3)
    return check_values(cluster, expiry_time)


def run_lagging_pair(cluster):
    """The pair reboots cut off and writes under slow and then correct clocks. Other nodes wrote the values."""
    stop_hosts(cluster, PAIR)
    time.sleep(4)
    expiry_time = write_values(cluster, 0, 45)
    cluster.block_links(PAIR, MAJORITY)
    time.sleep(20)
    start_hosts(cluster, PAIR)
    for offset_s in (-3600, 0):
        for index in PAIR:
            cluster.set_clock_offset(index, offset_s)
        time.sleep(3)
        cluster.write_acknowledged(PAIR[0], "KV.PUT", "pair", "value", "TTL", 600)
    cluster.unblock_links()
    time.sleep(max(0, expiry_time + 3 - time.monotonic()))
    return check_values(cluster, expiry_time)


def run_slow_pair(cluster):
    """After an outage of all hosts, the pair starts first, with slow wall clocks."""
    expiry_time = write_values(cluster, 0, 30)
    stop_hosts(cluster, cluster.members)
    time.sleep(30)
    for index in PAIR:
        cluster.set_clock_offset(index, -3600)
    start_hosts(cluster, PAIR)
    time.sleep(2)
    start_hosts(cluster, MAJORITY)
    set_wall_clocks(cluster, 0)
    time.sleep(5)
    return check_values(cluster, expiry_time)


def run_hidden_pause(cluster):
    """Both clocks of the pair pause for longer than the TTL, and it acknowledges the writes while cut off."""
    for index in PAIR:
        cluster.suspend_host(index)
    cluster.block_links(PAIR, MAJORITY)
    time.sleep(40)
    for index in PAIR:
        resume_host(cluster, index, pauses_wall_clock=True)
    time.sleep(5)
    expiry_time = write_values(cluster, PAIR[0], 35)
    cluster.unblock_links()
    time.sleep(10)
    set_wall_clocks(cluster, 0)
    time.sleep(5)
    failures = check_values(cluster, expiry_time)
    time.sleep(max(0, expiry_time + 3 - time.monotonic()))
    return failures + check_values(cluster, expiry_time)


def run_write_before_hidden_pause(cluster, coordinator_index=0):
    """One node writes the values just before both clocks of the pair pause for longer than the TTL."""
    time.sleep(10)
    expiry_time = write_values(cluster, coordinator_index, 35)
    for index in PAIR:
        cluster.suspend_host(index)
    time.sleep(45)
    for index in PAIR:
        resume_host(cluster, index, pauses_wall_clock=True)
    time.sleep(10)
    set_wall_clocks(cluster, 0)
    time.sleep(8)
    return check_values(cluster, expiry_time)


SCENARIOS = {
    "write-before-hidden-pause": run_write_before_hidden_pause,
    "own-write-before-hidden-pause": lambda cluster: run_write_before_hidden_pause(cluster, PAIR[0]),
    "overlapping-suspensions": run_overlapping_suspensions,
    "staggered-outage": run_staggered_outage,
    "slow-clocks-after-outage": run_slow_clocks_after_outage,
    "backward-step": run_backward_step,
    "lagging-pair": run_lagging_pair,
    "slow-pair": run_slow_pair,
    "hidden-pause": run_hidden_pause,
}


def run_scenario():
    scenario = SCENARIOS[sys.argv[1]]
    enter_private_namespaces()
    with FaultCluster(5) as cluster:
        cluster.form_ring()
        return scenario(cluster)


if __name__ == "__main__":
    run_main(run_scenario)
