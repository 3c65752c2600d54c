#!/usr/bin/env python3
"""A node that is killed during its start loses the evidence of its intact directory.

n1 is down. n0 restarts, is killed just after it has replaced store/identity, and starts again.
Quorum reads must then work.

--control: n0 is killed once it answers PING instead.
--sigterm: the signal is SIGTERM instead of SIGKILL.
"""
import signal
import sys

from lib.cluster import Cluster
from lib.harness import (
    IS_CONTROL,
    build_keys,
    log_message,
    read_keys,
    require_precondition,
    run_main,
    wait_until,
    write_keys,
)
from lib.storage_support import try_command

KEYS = build_keys("key", 200)


def run_scenario():
    with Cluster() as cluster:
        cluster.form_cluster(3, 16)
        log_message(f"writes: {write_keys(cluster.ports['n0'], KEYS)}")
        require_precondition(cluster.run_cli("n0", "status", "--wait", "--timeout", 60)[0] == 0, "not HEALTHY")
        cluster.stop_node("n1")
        cluster.stop_node("n0")
        identity_path = cluster.directory / "n0" / "store" / "identity"
        identity = identity_path.read_bytes()
        cluster.start_node("n0")
        require_precondition(wait_until(lambda: identity_path.read_bytes() != identity, 60, 0.001), "n0 did not start")
        if IS_CONTROL:
            wait_until(lambda: try_command(cluster.ports["n0"], "PING") == "PONG", 60, 0.01)
        cluster.stop_node("n0", signal.SIGTERM if "--sigterm" in sys.argv else signal.SIGKILL)
        cluster.start_nodes(["n0"])
        if wait_until(lambda: read_keys(cluster.ports["n2"], KEYS) == {"present": len(KEYS)}, 20, 1):
            return []
        log_message(str([line for line in cluster.read_log("n0").splitlines() if "DirectoryFingerprint" in line][-1:]))
        return [f"quorum reads 20 s after the restart: {read_keys(cluster.ports['n2'], KEYS)}"]


run_main(run_scenario)
