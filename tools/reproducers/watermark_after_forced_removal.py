#!/usr/bin/env python3
"""After each forced removal, expired keys must be collected. The first removed node is the root of the horizon's tree."""
import signal

from harness.cluster import Cluster
from harness.scenario import build_keys, log_message, require_precondition, run_main, wait_until, write_keys


def run_scenario():
    with Cluster(["tombstone.grace_ms=5000"]) as cluster:
        names = cluster.form_cluster(6)

        def count_keys():
            return sum(cluster.call_api(name, "/v1/node")["store"]["key_count"] for name in names)

        for removed in ["n0", "n5", "n3"]:
            cluster.stop_node(removed, signal.SIGKILL)
            names.remove(removed)
            write_keys(cluster.ports["n1"], build_keys(f"before-{removed}", 300), ttl_s=1)
            require_precondition(
                wait_until(lambda: cluster.run_cli("n1", "node", "remove", removed, "--force")[0] == 0, 60, 2),
                "the removal was refused for 60 s",
            )
            require_precondition(wait_until(lambda: cluster.is_healthy("n1"), 90), "not HEALTHY")
            write_keys(cluster.ports["n1"], build_keys(f"after-{removed}", 300), ttl_s=1)
            require_precondition(count_keys() > 0, "no key was stored")
            if not wait_until(lambda: count_keys() == 0, 120, 2):
                return [f"{count_keys()} keys remain: {cluster.call_api('n1', '/v1/repair/status')}"]
            log_message(f"all keys are collected after the removal of {removed}")
        return []


run_main(run_scenario)
