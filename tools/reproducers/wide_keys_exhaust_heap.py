#!/usr/bin/env python3
"""The metadata of keys with many siblings must not fill the heap of a node that catches up.

Three nodes have the default settings. While one is down, 16,000 keys get a value of one byte from each of 64 writers.
Expected: the node returns, the cluster is HEALTHY within 60 s, and no collection leaves a heap three quarters full.

--key-count N, --writer-count N
"""
import re
import time
from concurrent.futures import ThreadPoolExecutor

from lib.cluster import Cluster
from lib.harness import build_keys, count_reply_codes, execute_commands, log_message, wait_until
from lib.storage_support import get_option, list_exited_nodes, run_scenario

KEYS = build_keys("depot", get_option("--key-count", 16_000))
WRITER_COUNT = get_option("--writer-count", 64)
MAX_HEAP_MIB = 480


def run_test():
    with Cluster() as cluster, ThreadPoolExecutor(4) as executor:
        cluster.use_default_configuration()
        for name in ("n0", "n1", "n2"):
            cluster.environments[name]["WEIR_JAVA_OPTS"] = f"-Xlog:gc:file={cluster.directory}/{name}-gc.log"
        names = cluster.form_cluster(3)
        cluster.stop_node("n2")

        def write_values(writer_index):
            commands = [("KV.PUT", key, "v", "WRITER", str(writer_index).ljust(128, "w"), "SEQ", 1) for key in KEYS]
            return execute_commands(cluster.ports[names[writer_index % 2]], commands)

        replies = executor.map(write_values, range(WRITER_COUNT))
        log_message(f"writes: {count_reply_codes(reply for batch in replies for reply in batch)}")
        cluster.start_nodes(["n2"])
        time.sleep(3)
        is_healthy = wait_until(cluster.is_healthy, 60)
        log_message("the catch-up has ended or timed out")
        heap_mib = {
            name: max(map(int, re.findall(r"->(\d+)M", cluster.read_log(f"{name}-gc"))), default=0) for name in names
        }
        return (
            is_healthy and max(heap_mib.values()) <= MAX_HEAP_MIB,
            f"healthy: {is_healthy}; most MiB after a collection: {heap_mib}; exited: {list_exited_nodes(cluster)}",
        )


run_scenario(run_test)
