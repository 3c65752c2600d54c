#!/usr/bin/env python3
"""The upgrade from release 0.4.1 must lose no write, give no wrong answer, and meet the limits of docs/upgrade.md.

The load goes through a proxy of each release, and so through both Java clients. Needs WEIR_0_4_1_LAUNCHER.
The absence timeout is shorter than a step, so that every pause is a long one for the nodes.
"""
import argparse
import collections
import re
import subprocess
import time

from harness.checked_load import LONG_TTL_S, REQUEST_RATES, SUCCESSES, CheckedLoad
from harness.cluster import Cluster, delete_evidence
from harness.operator_tools import get_release_launcher
from harness.resp import HOST
from harness.scenario import (
    LAUNCHER,
    build_keys,
    log_message,
    read_keys,
    require_precondition,
    run_main,
    wait_until,
    write_keys,
)
from harness.upgrade_support import HostCluster

ZONES = "abc"
MIN_ACCEPTED_SHARE = 0.999
MAX_READ_OUTAGE_S = 20
CONVERGENCE_TIMEOUT_S = 60
WARM_UP_S = 20
PROXY_PORT_OFFSET = 96
SHORT_TTL_S = 25
SETTINGS = ["node.absence_timeout_ms=15000", "tombstone.grace_ms=10000"]


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--node-count", type=int, default=6, choices=(3, 6, 9))
    parser.add_argument("--pause-s", type=int, default=30, help="time from a zone's start to the next zone's stop")
    parser.add_argument("--all-at-once", action="store_true", help="stop all nodes together; only reports the pause")
    parser.add_argument("--reboot", action="store_true", help="delete the evidence in /dev/shm, as a new pod does")
    parser.add_argument("--host-run", action="store_true", help="run each node under `weir host run`")
    return parser.parse_args()


OPTIONS = parse_options()


class ZonedCluster(HostCluster if OPTIONS.host_run else Cluster):
    def get_zone(self, node):
        return ZONES[int(node[1:]) % len(ZONES)]

    def get_data_directory(self, node):
        return self.directory / node / "node-0" if OPTIONS.host_run else self.directory / node

    def start_node(self, node):
        super().start_node(
            node, self.settings if OPTIONS.host_run else (), zone=self.get_zone(node), **{"host-id": node}
        )

    def start_proxy(self, name, launcher, port):
        with open(self.directory / f"{name}.log", "ab") as log_file:
            command = [launcher, "proxy", "--listen", f"{HOST}:{port}", "--host", self.get_seeds()]
            self.processes[name] = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file, start_new_session=True
            )

    def upgrade_nodes(self, nodes):
        self.stop_nodes(nodes)
        if OPTIONS.reboot:
            for node in nodes:
                delete_evidence(self.get_data_directory(node))
        self.launcher = LAUNCHER
        self.start_nodes(nodes)
        log_message(f"upgraded {nodes}")

    def list_zone_nodes(self, zone):
        return [node for node in self.ports if self.get_zone(node) == zone]


def select_zone_with_most_voters(cluster, zones):
    status = cluster.get_status(cluster.list_zone_nodes(zones[0])[0])
    zones_by_node = {node["name"]: node["zone"] for node in status["nodes"]}
    voter_counts = collections.Counter(zones_by_node[voter["name"]] for voter in status["metadata"]["voters"])
    log_message(f"voters by zone: {dict(voter_counts)}")
    return max(zones, key=lambda zone: voter_counts[zone])


class SplitWrites:
    """Writes the same keys through every node in turn, so that the two releases replace each other's values."""

    def __init__(self, cluster):
        self.cluster, self.sequence, self.expected_sequences = cluster, 0, {}

    def write_round(self):
        failures, nodes = [], list(self.cluster.ports)
        for index, node in enumerate(nodes):
            self.sequence += 1
            # Each node is the last writer of one group.
            for group in nodes[index:]:
                for ttl_s in (None, LONG_TTL_S):
                    keys = tuple(build_keys(f"split:{group}:{ttl_s}", 20))
                    counts = write_keys(self.cluster.ports[node], keys, sequence=self.sequence, ttl_s=ttl_s)
                    self.expected_sequences[keys] = self.sequence
                    if not set(counts) <= {"OK", "HINTED"}:
                        failures.append(f"writes through {node} got {counts}")
        return failures

    def check_values(self):
        results = [
            (keys, read_keys(self.cluster.ports["n0"], keys, sequence=sequence))
            for keys, sequence in self.expected_sequences.items()
        ]
        return [f"reads of {keys[0]} and its group: {it}" for keys, it in results if it != {"present": len(keys)}]


def upgrade_zones(cluster, split_writes):
    """Return the failures between the steps."""
    failures, zones = [], list(ZONES)
    while zones:
        zone = select_zone_with_most_voters(cluster, zones) if len(zones) == 2 else zones[0]
        zones.remove(zone)
        cluster.upgrade_nodes(cluster.list_zone_nodes(zone))
        if zones:
            # Without the evidence, no read succeeds between the second zone's stop and the third one's start.
            pause_s = 0 if OPTIONS.reboot and len(zones) == 1 else OPTIONS.pause_s
            time.sleep(pause_s)
            failures += split_writes.write_round() if pause_s else []
            output = cluster.run_cli("n0", "status")[1]
            log_message(output)
            if "upgrade is under way" not in output or not any(f"zone '{it}'" in output for it in zones):
                failures.append(f"`weir status` does not name the next step after zone {zone}")
    return failures


def check_availability(load, start_s):
    failures = []
    for kind in REQUEST_RATES:
        requests = [it for it in load.requests if it.kind == kind and it.start_s >= start_s]
        failed = [it for it in requests if it.outcome not in SUCCESSES]
        share = 1 - len(failed) / len(requests)
        outage_s = len({int(it.start_s - start_s) for it in failed})
        log_message(f"{load.name} {kind}: {share:.2%} of {len(requests)} succeeded; {outage_s} s had a failure")
        for message, count in collections.Counter(re.sub(r"\d+", "N", it.message) for it in failed).most_common(2):
            log_message(f"    {count} x {message[:170]}")
        if OPTIONS.all_at_once:
            continue
        if kind in ("put_writer", "get_stale") and share < MIN_ACCEPTED_SHARE:
            failures.append(f"{load.name}: only {share:.2%} of {kind} succeeded")
        if kind == "get" and outage_s > MAX_READ_OUTAGE_S and not OPTIONS.reboot:
            failures.append(f"{load.name}: quorum reads failed for {outage_s} s")
    return failures


def check_final_state(cluster, loads, expiring_keys):
    def has_converged():
        return cluster.run_cli("n0", "repair", "verify")[0] == 0

    exit_status, output = cluster.run_cli("n0", "status", "--wait", "--timeout", CONVERGENCE_TIMEOUT_S)
    log_message(output)
    failures = [] if exit_status == 0 else ["the cluster is not healthy after the upgrade"]
    time.sleep(10)
    for load in loads:
        load.stop_event.set()
        load.join()
    if not wait_until(has_converged, CONVERGENCE_TIMEOUT_S):
        failures.append(f"repair verify fails: {cluster.run_cli('n0', 'repair', 'verify')[1]}")
    status = cluster.get_status()
    if status["upgrade"] is not None or status["health"]:
        failures.append(f"the final status has upgrade={status['upgrade']}, health={status['health']}")
    actions = [it for it in status["automatic_actions"] if it["kind"] != "restoration_suspended"]
    if actions:
        failures.append(f"one release has taken the other for dead: {actions}")
    ports_by_node = {node["name"]: int(node["address"].rpartition(":")[2]) for node in status["nodes"]}
    for load in loads:
        log_message(f"{load.name}: read back {load.read_back(ports_by_node)} keys")
        failures += load.violations[:10]
    replies = cluster.execute_pipeline("n0", [("KV.GET", key) for key in expiring_keys])
    if any(reply[1] for reply in replies):
        failures.append(f"values with a TTL of {SHORT_TTL_S} s have not expired")
    return failures


def run_scenario():
    old_launcher = get_release_launcher("WEIR_0_4_1_LAUNCHER", "0.4.1")
    with ZonedCluster(SETTINGS, launcher=old_launcher) as cluster:
        nodes = cluster.form_cluster(OPTIONS.node_count, 64, 90)
        loads = []
        for index, (name, launcher) in enumerate((("old-proxy", old_launcher), ("new-proxy", LAUNCHER))):
            port = cluster.base_port + PROXY_PORT_OFFSET + index
            cluster.start_proxy(name, launcher, port)
            require_precondition(wait_until(lambda: read_keys(port, ["key"]), 60), f"{name} does not answer")
            loads.append(CheckedLoad(name, port))
            loads[-1].start()
        time.sleep(WARM_UP_S)
        expiring_keys = build_keys("expiring", 100)
        require_precondition(
            set(write_keys(cluster.ports["n0"], expiring_keys, ttl_s=SHORT_TTL_S)) <= {"OK", "HINTED"}, "a write failed"
        )
        start_s = time.monotonic()
        split_writes = SplitWrites(cluster)
        failures = split_writes.write_round()
        if OPTIONS.all_at_once:
            cluster.upgrade_nodes(nodes)
        else:
            failures += upgrade_zones(cluster, split_writes)
        time.sleep(max(0, start_s + SHORT_TTL_S - time.monotonic()))
        failures += check_final_state(cluster, loads, expiring_keys) + split_writes.check_values()
        for load in loads:
            failures += check_availability(load, start_s)
        return failures + [f"{node} exited with {status}" for node, status in cluster.list_exited_nodes().items()]


run_main(run_scenario)
