#!/usr/bin/env python3
"""`weir replication wait` must not succeed for a standby that was erased and formed again (Y2, Y7).

The link has copied 2,000 keys. Clients stop writing, as in step 1 of a failover. All standby nodes are erased, and a new
cluster is formed at their addresses while the link runs. `wait` must fail, or the standby must have every key.
--control restarts the standby with its directories.
"""
import shutil
import signal

from lib.cluster import Cluster, delete_evidence
from lib.harness import IS_CONTROL, build_keys, build_put, log_message, run_main
from lib.reports_support import Link, count_absent_keys, write_until_ok


def run_scenario():
    with Cluster() as source, Cluster(port_offset=16) as standby:
        source.form_cluster(3, timeout_s=90)
        nodes = standby.form_cluster(3, timeout_s=90)
        keys = build_keys("vehicle", 2000)
        write_until_ok(source, "n0", [build_put(key) for key in keys])
        with Link(source, standby) as link:
            link.require_wait()
            link.require_wait()
            standby.stop_nodes(nodes, signal.SIGTERM)
            if IS_CONTROL:
                standby.start_nodes(nodes)
            else:
                for node in nodes:
                    shutil.rmtree(standby.get_data_directory(node))
                    delete_evidence(standby.get_data_directory(node))
                standby.form_cluster(3, timeout_s=90)
            exit_status, output = link.run_wait(20)
            absent_count = count_absent_keys(standby, "n0", keys)
            log_message(f"wait: exit_status={exit_status}, {output!r}; absent_count={absent_count}")
            if exit_status == 0 and absent_count:
                return [f"wait exited with 0 ({output}), but the standby lacks {absent_count} of {len(keys)} OK writes"]
            return []


run_main(run_scenario)
