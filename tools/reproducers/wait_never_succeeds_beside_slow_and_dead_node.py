#!/usr/bin/env python3
"""`replication wait` never succeeds while the primary has one dead and one slow node, although the standby has every write.

That is the state of a failover: the writers have moved, and the operator waits for the confirmation. n3 is killed, and n2
syncs in 100 ms. Every partition keeps a quorum. --control leaves n2 fast.
"""
import signal
import time

from lib.backup_support import Link, execute_batches, read_values, write_until_acknowledged
from lib.cluster import Cluster
from lib.harness import (
    IS_CONTROL,
    build_keys,
    build_put,
    build_value,
    log_message,
    require_precondition,
    run_main,
    wait_until,
)

WAIT_TIMEOUT_S = 60


def run_scenario():
    with Cluster(["fault_injection.enabled=true"]) as primary, Cluster(port_offset=24) as standby:
        with Link(primary, standby) as link:
            primary.form_cluster(6, 64, 90)
            standby.form_cluster(3, 8, 90)
            keys = build_keys("vehicle", 1000)
            write_until_acknowledged(primary, "n0", [build_put(key, 1) for key in keys])
            link.start_process()
            link.require_wait()
            primary.stop_node("n3", signal.SIGKILL)
            if not IS_CONTROL:
                primary.require_cli("n2", "fault", "disk-delay", 100)
            for sequence in range(2, 12):
                execute_batches(primary, "n0", [build_put(key, sequence) for key in keys])
                time.sleep(0.3)
            # The last writes avoid the partitions of n3, as any last write of a stream can.
            replicas = primary.locate_replicas("n0", keys)
            last_keys = [key for key in keys if "n3" not in replicas[key]]
            time.sleep(5)
            write_until_acknowledged(primary, "n0", [build_put(key, 12) for key in last_keys])
            expected = {key: [build_value(key, 12)] for key in last_keys}
            require_precondition(
                wait_until(lambda: read_values(standby, "n0", last_keys) == expected, 30),
                "the standby lacks the last writes",
            )
            exit_status, output = link.run_wait(WAIT_TIMEOUT_S)
            log_message(f"wait exited with {exit_status}: {output}; node states {primary.get_node_states('n0')}")
            require_precondition(
                read_values(standby, "n0", keys) == read_values(primary, "n0", keys), "the clusters have other values"
            )
            return (
                [f"wait exited with {exit_status}, although both clusters have the same values"] if exit_status else []
            )


run_main(run_scenario)
