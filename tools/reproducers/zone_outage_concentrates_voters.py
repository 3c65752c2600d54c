#!/usr/bin/env python3
"""After one zone of three has been down for 50 s and has returned, the loss of another must keep the metadata quorum.

The cluster has 9 nodes. --control omits the first outage.
"""
import collections
import signal
import sys
import time

from lib.cluster import Cluster
from lib.harness import log_message, require_precondition, run_main

ZONES = {f"n{index}": f"z{index % 3}" for index in range(9)}


def stop_zone(cluster, zone):
    names = [name for name in ZONES if ZONES[name] == zone]
    for name in names:
        cluster.stop_node(name, signal.SIGKILL)
    return names


def run_scenario():
    with Cluster() as cluster:
        for name, zone in ZONES.items():
            cluster.command_prefixes[name] = ["sh", "-c", f'exec "$@" --zone {zone}', "sh"]
        cluster.form_cluster(len(ZONES))
        if "--control" not in sys.argv:
            names = stop_zone(cluster, "z0")
            time.sleep(50)
            cluster.start_nodes(names)
            time.sleep(30)
        require_precondition(cluster.run_cli("n0", "status", "--wait", "--timeout", 120)[0] == 0, "not healthy")
        counts = collections.Counter(ZONES[voter["name"]] for voter in cluster.get_status()["metadata"]["voters"])
        log_message(f"voters by zone: {dict(counts)}")
        lost_names = stop_zone(cluster, counts.most_common(1)[0][0])
        time.sleep(15)
        checks = cluster.get_failed_checks(next(name for name in ZONES if name not in lost_names))
        return [f"after the loss of {lost_names}: {checks}"] if "METADATA_QUORUM_LOST" in checks else []


run_main(run_scenario)
