#!/usr/bin/env python3
"""The loss of both disks of acknowledged writes must raise DATA_LOSS if the peers have recorded the lost process.

n3's machine is disconnected, and a copy of its directory takes over until the cluster is HEALTHY. The copy and n4 are
cut off, acknowledge writes, and lose their disks. n4 starts empty, and the original n3, which kept running, reconnects.
--same-address gives the copy n3's address. --control reboots the original before it reconnects.
"""
import sys
import time

from lib.clone_support import CLONE, CloneCluster
from lib.harness import IS_CONTROL, build_keys, log_message, require_precondition, run_main
from lib.namespaces import enter_private_namespaces

HAS_SAME_ADDRESS = "--same-address" in sys.argv


def run_scenario():
    with CloneCluster() as cluster:
        cluster.form_ring()
        original, partner, keys = cluster.select_nodes(600)
        cluster.require_ok_writes(0, build_keys("earlier", 200))
        time.sleep(2)
        cluster.copy_data_directory(original, f"n{CLONE}")
        cluster.start_clone(original, HAS_SAME_ADDRESS)
        time.sleep(5)
        cluster.require_state(cluster.is_healthy, 60, "HEALTHY with the copy")
        log_message(f"recorded address: {cluster.get_recorded_address(original)}")
        time.sleep(2)
        cluster.block_links([CLONE, original, partner], [0, 1, 2])
        codes = cluster.put_keys(partner, keys)
        log_message(f"writes: {codes}")
        require_precondition(set(codes) <= {"OK", "HINTED"}, "some writes were not acknowledged")
        for index in (CLONE, partner):
            cluster.reboot_node(index)
            cluster.replace_data_directory(index)
        if IS_CONTROL:
            cluster.reboot_node(original)
        cluster.unblock_links()
        cluster.start_node(partner)
        cluster.reconnect_original(original)
        if IS_CONTROL:
            cluster.start_node(original)
        cluster.restore_name(original)
        checks = cluster.wait_for_verdict(50)
        reads = cluster.read_keys(0, keys)
        log_message(f"checks={checks} reads={reads}")
        return (
            [f"no DATA_LOSS: checks={checks} reads={reads}"] if "absent" in reads and "DATA_LOSS" not in checks else []
        )


enter_private_namespaces()
run_main(run_scenario)
