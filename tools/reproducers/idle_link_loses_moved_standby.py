#!/usr/bin/env python3
"""A link must follow a standby whose nodes restart one by one at new addresses while no client writes (Y4, M27).

--target lists the old and the new addresses. After the moves, 200 writes must reach the standby within 40 s. The link
is restarted if it exits. --control writes to the source after each move.
"""
import time

from lib.cluster import Cluster
from lib.harness import HOST, IS_CONTROL, build_keys, build_put, log_message, require_precondition, run_main, wait_until
from lib.reports_support import ChildProcess, count_absent_keys, run_weir, write_until_ok


def run_scenario():
    with Cluster() as source, Cluster() as standby:
        standby.base_port = source.base_port + 12
        source.form_cluster(3, timeout_s=90)
        nodes = standby.form_cluster(3, timeout_s=90)
        targets = ",".join(f"{HOST}:{standby.base_port + standby.port_stride * index}" for index in range(6))
        directory = source.directory / "link"
        arguments = ["replication", "run", "--dir", directory, "--host", source.get_seeds(), "--target", targets]
        with ChildProcess(source.directory / "link.log", arguments) as link:
            require_precondition(
                run_weir("replication", "wait", "--dir", directory)[0] == 0, "the link did not catch up"
            )
            for index, node in enumerate(nodes):
                standby.stop_node(node)
                standby.assign_port(node, 3 + index)
                standby.start_nodes([node])
                standby.require_cli(node, "status", "--wait", "--timeout", 90)
                log_message(f"moved {node}")
                time.sleep(5)
                if IS_CONTROL:
                    write_until_ok(source, "n0", [build_put(key) for key in build_keys(node, 50)])
                    time.sleep(3)
            keys = build_keys("after", 200)
            write_until_ok(source, "n0", [build_put(key) for key in keys])

            def is_replicated():
                if not link.is_running():
                    link.start_process()
                return count_absent_keys(standby, "n0", keys) == 0

            if wait_until(is_replicated, 40, 1):
                return []
            status = run_weir("replication", "status", "--dir", directory)[1]
            absent_count = count_absent_keys(standby, "n0", keys)
            link.stop_process()
            log_message(
                f"after a manual restart with the same arguments: is_replicated={wait_until(is_replicated, 40, 1)}"
            )
            return [f"the standby lacks {absent_count} of {len(keys)} OK writes, and the link has not exited: {status}"]


run_main(run_scenario)
