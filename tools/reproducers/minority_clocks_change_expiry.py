#!/usr/bin/env python3
"""Wrong wall clocks on two of five hosts must not end a value early, or revive one. --control keeps them correct."""
import sys
import time

from clock_stops_change_expiry import KEYS, MAJORITY, PAIR, check_values, set_wall_clocks, start_hosts, write_values
from harness.history_cluster import FaultCluster, get_values
from harness.namespaces import enter_private_namespaces
from harness.scenario import IS_CONTROL, log_message, require_precondition, run_main


def stop_hosts(cluster, indexes):
    for index in indexes:
        cluster.kill_node(index)
        cluster.remove_evidence(index)


def set_pair_clocks(cluster, offset_s):
    for index in PAIR:
        cluster.set_clock_offset(index, 0 if IS_CONTROL else offset_s)


def count_visible(cluster, index, *options):
    results = [get_values(it) for it in cluster.execute_pipeline(index, [("KV.GET", key, *options) for key in KEYS])]
    log_message(f"n{index} {options}: visible={results.count(['value'])} absent={results.count([])}")
    return results.count(["value"])


def run_restore_after_lag(cluster):
    """The pair reboots cut off, with clocks slow by its stop, and writes. Then an unrelated key is restored."""
    cluster.write_acknowledged(0, "KV.PUT", "unrelated", "value", "TTL", 3600)
    status, output = cluster.run_cli(0, "backup", "--dir", cluster.directory / "backup")
    require_precondition(status == 0, output)
    stop_hosts(cluster, PAIR)
    cluster.block_links(PAIR, MAJORITY)
    time.sleep(70)
    set_pair_clocks(cluster, -70)
    start_hosts(cluster, PAIR)
    time.sleep(3)
    expiry_time = write_values(cluster, PAIR[0], 75)
    cluster.unblock_links()
    time.sleep(10)
    set_wall_clocks(cluster, 0)
    time.sleep(6)
    require_precondition(not check_values(cluster, expiry_time), "the values were hidden before the restore")
    status, output = cluster.run_cli(0, "restore", "--dir", cluster.directory / "backup")
    require_precondition(status == 0, output)
    time.sleep(3)
    return check_values(cluster, expiry_time)


def run_slow_pair_writes(cluster):
    """The pair stops 10 s before the rest. After the outage it starts first, with slow clocks, and takes writes."""
    stop_hosts(cluster, PAIR)
    time.sleep(0 if "--simultaneous" in sys.argv else 40 if "--early-stop" in sys.argv else 10)
    stop_hosts(cluster, MAJORITY)
    time.sleep(70)
    set_pair_clocks(cluster, -3600)
    start_hosts(cluster, PAIR)
    time.sleep(2)
    expiry_time = write_values(cluster, PAIR[0], 80)
    time.sleep(15)
    start_hosts(cluster, MAJORITY)
    time.sleep(5)
    set_wall_clocks(cluster, 0)
    time.sleep(6)
    return check_values(cluster, expiry_time)


def run_pair_steps(cluster, ttl_s, offset_s):
    """After an outage of all hosts the pair returns with correct clocks, which are stepped 15 s later."""
    write_values(cluster, 0, ttl_s)
    time.sleep(1)
    stop_hosts(cluster, cluster.members)
    time.sleep(60 if offset_s < 0 else 1)
    start_hosts(cluster, PAIR)
    time.sleep(15)
    modes = [(), ("STALE",)]
    expected = [count_visible(cluster, PAIR[0], *mode) for mode in modes]
    set_pair_clocks(cluster, offset_s)
    time.sleep(8)
    actual = [count_visible(cluster, PAIR[0], *mode) for mode in modes]
    return [] if actual == expected else [f"visible counts (quorum, STALE) changed from {expected} to {actual}"]


SCENARIOS = {
    "restore-after-lag": run_restore_after_lag,
    "slow-pair-writes": run_slow_pair_writes,
    "pair-steps-forward": lambda cluster: run_pair_steps(cluster, 600, 3600),
    "pair-steps-backward": lambda cluster: run_pair_steps(cluster, 60, -3600),
}


def run_scenario():
    enter_private_namespaces()
    with FaultCluster(5) as cluster:
        cluster.form_ring()
        return SCENARIOS[sys.argv[1]](cluster)


if __name__ == "__main__":
    run_main(run_scenario)
