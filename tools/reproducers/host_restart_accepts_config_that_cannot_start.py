#!/usr/bin/env python3
"""`weir host restart` accepts a config file with which no node of the host can start, and leaves the host down.

The host has -XX:MaxDirectMemorySize in WEIR_JAVA_OPTS, as docs/deployment.md advises for enlarged caches. The operator
enlarges storage.value_cache_mib further. The command must either refuse and leave the node running, or restart it.

--control writes a size that fits.
"""
from harness.scenario import IS_CONTROL, log_message, run_main
from harness.upgrade_support import HostCluster

# Explicit sizes keep the result independent of the memory of the machine.
OTHER_SETTINGS = "storage.state_cache_mib=320\nstorage.key_filter_mib=192\njvm.warm_up=false\n"


def run_scenario():
    with HostCluster() as cluster:
        cluster.environments["n1"].update(WEIR_FOOTPRINT="", WEIR_JAVA_OPTS="-XX:MaxDirectMemorySize=2560m")
        cluster.get_config_path("n1").write_text(f"{OTHER_SETTINGS}storage.value_cache_mib=768\n")
        cluster.form_cluster(3)
        cluster.require_cli("n0", "status", "--wait")
        cache_mib = 512 if IS_CONTROL else 4096
        cluster.get_config_path("n1").write_text(f"{OTHER_SETTINGS}storage.value_cache_mib={cache_mib}\n")
        exit_status, output = cluster.run_cli("n0", "host", "restart", "n1", "--timeout", 40)
        log_message(f"weir host restart exited with {exit_status}: {output}")
        if cluster.wait_for_ping("n1", 10):
            return []
        log_message(cluster.read_log("n1")[-500:])
        return ["the restart passed its config check and stopped the node, which cannot start again"]


run_main(run_scenario)
