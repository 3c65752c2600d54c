#!/usr/bin/env python3
"""`replication wait` exits with 0 although the standby has lost keys and reports DATA_LOSS.

n2 of the standby is down while the link copies new keys. The disks of n0 and n1 are then erased, and the operator
replaces both nodes with --accept-data-loss. The link runs throughout. `wait` must fail, or the standby must have the keys.
--control keeps both disks.
"""
import shutil
import signal

from lib.backup_support import Link, compare_values, read_values, write_until_acknowledged
from lib.cluster import Cluster
from lib.harness import IS_CONTROL, build_keys, log_message, require_precondition, run_main, wait_until

LOST_NODES = ["n0", "n1"]


def run_scenario():
    with Cluster() as primary, Cluster(port_offset=16) as standby, Link(primary, standby) as link:
        primary.form_cluster(3, 8, 90)
        standby.form_cluster(5, 16, 90)
        replicas = standby.locate_replicas("n0", build_keys("vehicle", 2000))
        keys = [key for key, nodes in replicas.items() if nodes == {"n0", "n1", "n2"}]
        require_precondition(keys, "no key has the replicas n0, n1 and n2")
        link.start_process()
        link.require_wait()
        standby.stop_node("n2")
        write_until_acknowledged(primary, "n0", [("KV.PUT", key, "report", "WRITER", "w", "SEQ", 1) for key in keys])
        require_precondition(
            wait_until(lambda: all(read_values(standby, "n3", keys).values()), 60), "the link did not copy the keys"
        )
        standby.stop_nodes(LOST_NODES, signal.SIGKILL)
        if not IS_CONTROL:
            for node in LOST_NODES:
                shutil.rmtree(standby.get_data_directory(node))
        standby.start_nodes(["n2", *LOST_NODES])
        if not IS_CONTROL:
            for node in LOST_NODES:
                log_message(str(standby.run_cli("n3", "node", "replace", node, "--accept-data-loss")))
        expected_checks = [] if IS_CONTROL else ["DATA_LOSS"]
        require_precondition(
            wait_until(lambda: standby.get_failed_checks("n3") == expected_checks, 90),
            f"the standby's failed checks are {standby.get_failed_checks('n3')}, expected {expected_checks}",
        )
        exit_status, output = link.run_wait(30)
        log_message(f"wait exited with {exit_status}: {output}")
        if exit_status != 0 and not IS_CONTROL:
            return []
        return compare_values(
            "standby after wait", read_values(standby, "n3", keys), {key: [b"report"] for key in keys}
        )


run_main(run_scenario)
