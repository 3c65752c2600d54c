#!/usr/bin/env python3
"""`replication wait` exits with 0 although the standby lacks writes that the primary has acknowledged with HINTED.

A network partition separates two of five nodes, which acknowledge writes with HINTED.
The failover's second step must fail, or the standby must have those writes. --control heals the partition first.
"""
from lib.backup_support import Link, compare_values, read_values, share_secrets, write_until_acknowledged
from lib.cluster import Cluster
from lib.harness import IS_CONTROL, build_keys, log_message, require_precondition, run_main
from lib.namespaces import NamespaceCluster, enter_private_namespaces


def run_scenario():
    with NamespaceCluster(5, 8) as primary, Cluster() as standby:
        share_secrets(standby)
        primary.form_ring()
        standby.form_cluster(3, 8, 90)
        replicas = primary.locate_replicas(0, build_keys("vehicle", 400))
        # One partition has its own link, as --slots allows, so that its stream keeps a quorum.
        keys = [key for key, nodes in replicas.items() if len(set(nodes) & {0, 1}) == 1]
        slots = dict(zip(keys, primary.execute_pipeline(0, [("CLUSTER", "KEYSLOT", key) for key in keys])))
        first_slot = slots[keys[0]] // 2048 * 2048
        keys = [key for key in keys if first_slot <= slots[key] < first_slot + 2048]
        with Link(primary, standby, options=("--slots", f"{first_slot}-{first_slot + 2047}")) as link:
            link.start_process()
            link.require_wait()
            primary.block_links([0, 1], [2, 3, 4])
            commands = [("KV.PUT", key, "report", "WRITER", "w", "SEQ", 1) for key in keys]
            write_until_acknowledged(primary, 0, commands, ("HINTED",))
            if IS_CONTROL:
                primary.unblock_links()
                require_precondition(primary.wait_until_healthy(90), "the primary is not HEALTHY after healing")
                primary.require_cli(2, "status", "--wait")
            exit_status, output = link.run_wait(40)
            log_message(f"wait exited with {exit_status}: {output}")
            if exit_status != 0 and not IS_CONTROL:
                return []
            return compare_values(
                "standby after wait", read_values(standby, "n0", keys), {key: [b"report"] for key in keys}
            )


enter_private_namespaces()
run_main(run_scenario)
