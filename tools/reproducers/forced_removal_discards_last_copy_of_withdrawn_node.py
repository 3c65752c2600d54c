#!/usr/bin/env python3
"""`weir node remove --force` bans a node that holds the last copy of acknowledged writes, without a refusal (M1, M9, M13).

Keys are on all three replicas. One replica is shut down with its disk intact, and is withdrawn as a holder. The other two
then lose their disks and start empty. They catch up from each other and ignore the withdrawn one in their record of the
loss, so the data loss check passes without --accept-data-loss. The script then starts the node again and reads the keys.
The control erases the two disks before the withdrawal. Default settings.
"""
import time

from harness.membership_support import TopologyCluster
from harness.namespaces import enter_private_namespaces
from harness.scenario import IS_CONTROL, build_keys, log_message, require_precondition, run_main, wait_until

NODE_COUNT = 7


def run_scenario():
    with TopologyCluster(NODE_COUNT) as cluster:
        cluster.form_ring()
        keys, stopped, erased, observer = cluster.select_replica_set(build_keys("vehicle", 3000))
        cluster.require_ok_writes(observer, keys)
        cluster.require_cli(observer, "status", "--wait", "--timeout", 60)
        cluster.stop_node(stopped)
        time.sleep(0 if IS_CONTROL else 30)
        for node in erased:
            cluster.reboot_node(node)
            cluster.replace_data_directory(node)
        for node in erased:
            cluster.start_node(node)
        log_message(f"n{stopped} is stopped with its disk intact, and {erased} have started empty")
        results = []

        def try_removal():
            results.append(cluster.run_cli(observer, "node", "remove", f"n{stopped}", "--force"))
            return results[-1][0] == 0

        wait_until(try_removal, 45, 3)
        log_message(f"node remove --force exited with {results[-1][0]}: {results[-1][1][:300]}")
        cluster.start_node(stopped)
        is_complete = wait_until(lambda: cluster.read_keys(observer, keys) == {"present": len(keys)}, 45, 2)
        summary = (
            f"after the return of n{stopped}, {len(keys)} acknowledged keys read as {cluster.read_keys(observer, keys)}"
        )
        log_message(f"{summary}; checks {cluster.list_check_codes(observer)}")
        require_precondition(is_complete or results[-1][0] == 0, summary)
        return [] if is_complete else [f"the forced removal passed the data loss check; {summary}"]


enter_private_namespaces()
run_main(run_scenario)
