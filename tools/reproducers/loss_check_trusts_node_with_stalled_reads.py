#!/usr/bin/env python3
"""The data loss check counts a node whose disk reads block, so `node replace` bans the last readable copy.

n0 is down while n1 and n2 acknowledge writes. n1 then stops with an intact disk, the reads of n2 block, and n0 returns.
`node replace n1 --with n3` must be refused. --control makes the reads fail with EIO instead.
"""
import errno
import shutil
import signal
import sys
import time

from harness.cluster import Cluster
from harness.scenario import build_keys, log_message, read_keys, require_precondition, run_main, write_keys
from harness.storage_faults import BLOCK, READ, FaultyDisk


def run_scenario():
    with Cluster() as cluster:
        disk = FaultyDisk(cluster, "n2")
        cluster.form_cluster(3)
        require_precondition(cluster.run_cli("n0", "status", "--wait")[0] == 0, "not healthy before the fault")
        cluster.assign_port("n3", 3)
        cluster.start_nodes(["n3"])
        cluster.stop_node("n0")
        keys = build_keys("vehicle", 20_000)  # 20 MB, so most keys leave the value cache of 8 MiB.
        counts = write_keys(cluster.ports["n1"], keys)
        require_precondition(set(counts) <= {"OK", "HINTED"}, f"not every write was acknowledged: {counts}")
        disk.set_fault(READ, errno.EIO if "--control" in sys.argv else BLOCK)
        cluster.stop_node("n1")
        cluster.start_nodes(["n0"])
        time.sleep(15)
        log_message(f"writes: {counts}; {cluster.run_cli('n0', 'status')[1]}")
        exit_status, output = cluster.run_cli("n0", "node", "replace", "n1", "--with", "n3")
        log_message(output[:400])
        if exit_status != 0:
            require_precondition("could be lost" in output, "the command failed for another reason")
            return []
        cluster.stop_node("n2", signal.SIGKILL)
        disk.clear_fault()
        shutil.rmtree(cluster.directory / "n2")
        cluster.start_nodes(["n1", "n2"])
        log_message(cluster.run_cli("n0", "status", "--wait", "--timeout", 40)[1][:1500])
        counts = read_keys(cluster.ports["n0"], keys)
        return [] if counts == {"present": len(keys)} else [f"after the loss of one disk, reads returned {counts}"]


run_main(run_scenario)
