#!/usr/bin/env python3
"""A block of the log that is unreadable during a whole start must stay while it holds last copies.

n0 and n1 acknowledge keys while n2 is down. n0 is killed, the disk of n1 is destroyed, and one block of the log of n0
returns EIO during its next start and for 30 s. The block then recovers, and n0 restarts. Every node must get every key.
storage.read_error_timeout_ms is 2,000, and after the first start storage.checkpoint_interval_ms is 2,000.

--keep-disks  keeps the disk of n1, reboots all hosts, and never repairs the block. n0 must recover by itself.
--short-grace sets tombstone.grace_ms to 5,000, so only DATA_LOSS keeps the watermark from passing the keys.
--control     leaves the bad sector out.
"""
import shutil
import signal
import sys
import time

from harness.cluster import Cluster, delete_evidence
from harness.scenario import IS_CONTROL, build_keys, log_message, read_keys, require_precondition, run_main, wait_until
from harness.storage_sectors import BadSector, write_history

KEYS = build_keys("vehicle", 500)
KEEPS_DISKS = "--keep-disks" in sys.argv


def find_log_block(cluster, key):
    """Return the log file of n0 that holds the value of key, and its offset as a fraction of that file."""
    for path in (cluster.get_data_directory("n0") / "store" / "segments").glob("*.log"):
        content = path.read_bytes()
        if (offset := content.find(f"{key}/1/".encode())) >= 0:
            return path, offset / len(content)
    require_precondition(False, f"no log file holds {key}")


def run_scenario():
    grace_settings = ["tombstone.grace_ms=5000"] if "--short-grace" in sys.argv else []
    with Cluster(["storage.read_error_timeout_ms=2000", *grace_settings]) as cluster:
        sector = BadSector(cluster, "n0")
        settings = cluster.settings
        cluster.settings = [*settings, "storage.checkpoint_interval_ms=3600000"]
        names = cluster.form_cluster(3, 8, 90)
        cluster.stop_node("n2")
        write_history(cluster.ports["n0"], KEYS)
        cluster.stop_nodes(["n0", "n1"], signal.SIGKILL)
        for name in names if KEEPS_DISKS else ["n1"]:
            delete_evidence(cluster.get_data_directory(name))
        if not KEEPS_DISKS:
            shutil.rmtree(cluster.get_data_directory("n1"))
        if not IS_CONTROL:
            sector.set_block(*find_log_block(cluster, KEYS[len(KEYS) // 2]))
        cluster.settings = [*settings, "storage.checkpoint_interval_ms=2000"]
        cluster.start_nodes(names)
        require_precondition(IS_CONTROL or sector.get_hit_count(), "the bad sector was not read")
        if not KEEPS_DISKS:
            time.sleep(30)
            log_message(f"before the block recovers: {read_keys(cluster.ports['n0'], KEYS, 'KV.LOCAL')}")
            log_message(f"failed checks: {cluster.get_failed_checks()}")
            sector.clear_block()
            cluster.stop_node("n0")
            cluster.start_nodes(["n0"])

        def read_copies():
            return [read_keys(cluster.ports[name], KEYS, "KV.LOCAL") for name in names]

        if not wait_until(lambda: read_copies() == [{"present": len(KEYS)}] * 3, 60, 2):
            return [f"after 60 s, the nodes hold these of {len(KEYS)} acknowledged keys: {read_copies()}"]
        if not wait_until(lambda: "DISK_ERROR" not in cluster.get_failed_checks(), 90, 2):
            return [f"DISK_ERROR lasts: {cluster.run_cli('n0', 'status')[1]}"]
        return []


run_main(run_scenario)
