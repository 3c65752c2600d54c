#!/usr/bin/env python3
"""`weir repair verify` reports missing writes on a healthy, idle cluster, one TTL after a restore of expired values.

The backup has values with six TTLs, which all expire before the restore. No fault is injected, so every verification
must pass. tombstone.grace_ms=10000 shortens the run. --control leaves the restore out, and writes the keys again.
"""
import time

from harness.cluster import Cluster
from harness.scenario import IS_CONTROL, run_main
from harness.upgrade_support import list_verification_failures, write_expiring_keys

TTLS_S = range(20, 50, 5)


def run_scenario():
    with Cluster(["tombstone.grace_ms=10000"]) as cluster:
        cluster.form_cluster(3, 8)
        write_expiring_keys(cluster, TTLS_S)
        cluster.require_cli("n0", "backup", "--dir", cluster.directory / "backup")
        time.sleep(max(TTLS_S) + 25)
        if IS_CONTROL:
            write_expiring_keys(cluster, TTLS_S)
        else:
            cluster.require_cli("n0", "restore", "--dir", cluster.directory / "backup")
        return list_verification_failures(cluster, max(TTLS_S) + 25)


run_main(run_scenario)
