#!/usr/bin/env python3
"""The loss of both disks of OK writes must raise DATA_LOSS if a peer has recorded the lost process.

3 nodes. A copy of n1 at its address and n2 acknowledge writes and lose their disks, while the original keeps running.
The empty n2 syncs from n0, which has recorded the copy. n0 is then paused for 12 s, and the original reconnects.
--control does not pause n0.
"""
import time

from lib.clone_support import CLONE, CloneCluster
from lib.harness import IS_CONTROL, build_keys, log_message, require_precondition, run_main
from lib.namespaces import enter_private_namespaces

WITNESS, ORIGINAL, PARTNER = 0, 1, 2


def run_scenario():
    with CloneCluster(3) as cluster:
        cluster.form_ring()
        keys = build_keys("vehicle", 200)
        cluster.require_ok_writes(0, build_keys("earlier", 200))
        time.sleep(2)
        cluster.copy_data_directory(ORIGINAL, f"n{CLONE}")
        cluster.start_clone(ORIGINAL, True)
        time.sleep(5)
        cluster.require_state(cluster.is_healthy, 60, "HEALTHY with the copy")
        time.sleep(2)
        cluster.block_links([CLONE, ORIGINAL, PARTNER], [WITNESS])
        codes = cluster.put_keys(PARTNER, keys)
        require_precondition(set(codes) == {"OK"}, f"some writes did not get OK: {codes}")
        for index in (CLONE, PARTNER):
            cluster.reboot_node(index)
            cluster.replace_data_directory(index)
        cluster.start_node(PARTNER)
        time.sleep(6)  # A sync that begins in the first 5 s of the process is repeated.
        cluster.unblock_links()
        time.sleep(8)
        if not IS_CONTROL:
            cluster.pause_node(WITNESS)
        time.sleep(3)
        cluster.reconnect_original(ORIGINAL)
        time.sleep(9)
        log_message(f"reads through n2: {cluster.read_keys(PARTNER, keys)}")
        cluster.resume_node(WITNESS)
        checks = cluster.wait_for_verdict(30)
        reads = cluster.read_keys(WITNESS, keys)
        log_message(f"{checks=} {reads=}")
        return [f"no DATA_LOSS: {checks=} {reads=}"] if "absent" in reads and "DATA_LOSS" not in checks else []


enter_private_namespaces()
run_main(run_scenario)
