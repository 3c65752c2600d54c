#!/usr/bin/env python3
"""The loss of both disks of OK writes must raise DATA_LOSS if the peers have recorded the lost process.

As lost_clone_raises_no_data_loss.py --same-address, but the original n3 reaches only the empty n4 for 20 s.
--control reconnects it to all nodes at once. --reboot reboots the original first. --release uses 0.4.0.
--late blocks no link, and reconnects the original to all nodes 10 s after the start of n4.
"""
import sys
import time

from lib.clone_support import CLONE, CloneCluster
from lib.harness import IS_CONTROL, build_keys, log_message, require_precondition, run_main
from lib.namespaces import enter_private_namespaces
from lib.operator_tools import get_0_4_0_launcher

HAS_PARTIAL_LINKS = not IS_CONTROL and "--late" not in sys.argv


def run_scenario():
    with CloneCluster() as cluster:
        if "--release" in sys.argv:
            cluster.launcher = get_0_4_0_launcher()
        cluster.form_ring()
        original, partner, keys = cluster.select_nodes(600)
        cluster.require_ok_writes(0, build_keys("earlier", 200))
        time.sleep(2)
        cluster.copy_data_directory(original, f"n{CLONE}")
        cluster.start_clone(original, True)
        time.sleep(5)
        cluster.require_state(cluster.is_healthy, 60, "HEALTHY with the copy")
        time.sleep(2)
        cluster.block_links([CLONE, original, partner], [0, 1, 2])
        codes = cluster.put_keys(partner, keys)
        log_message(f"writes: {codes}")
        require_precondition(set(codes) == {"OK"}, "some writes did not get OK")
        for index in (CLONE, partner):
            cluster.reboot_node(index)
            cluster.replace_data_directory(index)
        if "--reboot" in sys.argv:
            cluster.reboot_node(original)
        cluster.unblock_links()
        if HAS_PARTIAL_LINKS:
            cluster.block_links([original], [0, 1, 2])
        cluster.start_node(partner)
        if "--late" in sys.argv:
            time.sleep(10)
        cluster.reconnect_original(original)
        if "--reboot" in sys.argv:
            cluster.start_node(original)
        if HAS_PARTIAL_LINKS:
            time.sleep(20)
            log_message(f"partial: checks={cluster.list_check_codes(0)} reads={cluster.read_keys(partner, keys)}")
            cluster.unblock_links()
        checks = cluster.wait_for_verdict(25)
        reads = cluster.read_keys(0, keys)
        log_message(f"checks={checks} reads={reads}")
        return [f"no DATA_LOSS: {checks=} {reads=}"] if "absent" in reads and "DATA_LOSS" not in checks else []


enter_private_namespaces()
run_main(run_scenario)
