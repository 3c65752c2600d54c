#!/usr/bin/env python3
"""Backups around a rollback of all disks, restored in order, must keep a sequence that restarted after it (BK-57).

The wall clocks are 30 s fast and are corrected. The later rollback undoes about as many seconds.
--control undoes 12 s more.
"""
import shutil
import time

from lib.backup_support import compare_values, read_values, write_until_acknowledged
from lib.cluster import Cluster, delete_evidence
from lib.feed_support import require_health
from lib.harness import IS_CONTROL, build_keys, run_main
from lib.storage_clocks import install_clock_offsets, set_clock_offset

STEP_S = 30
NODES = ["n0", "n1", "n2"]
KEYS = build_keys("vehicle", 100)


def write_and_back_up(cluster, name, sequence):
    write_until_acknowledged(cluster, "n0", [("KV.PUT", key, name, "WRITER", "w", "SEQ", sequence) for key in KEYS])
    cluster.require_cli("n0", "backup", "--dir", cluster.directory / name)


def run_scenario():
    with Cluster() as primary, Cluster((), 20) as standby:
        install_clock_offsets(primary, NODES)
        set_clock_offset(primary, NODES, STEP_S)
        primary.form_cluster(3, 8, 90)
        primary.stop_nodes(NODES)
        snapshot_s = time.monotonic()
        for node in NODES:
            shutil.copytree(primary.get_data_directory(node), primary.directory / f"{node}-snapshot")
        primary.start_nodes(NODES)
        require_health(primary)
        set_clock_offset(primary, NODES, 0)
        standby.form_cluster(3, 8, 90)
        time.sleep(max(0, snapshot_s + 22 - time.monotonic()))
        write_and_back_up(primary, "earlier", 100)
        primary.stop_nodes(NODES)
        for node in NODES:
            shutil.rmtree(primary.get_data_directory(node))
            (primary.directory / f"{node}-snapshot").rename(primary.get_data_directory(node))
            delete_evidence(primary.get_data_directory(node))
        time.sleep(max(0, snapshot_s + STEP_S - 1 + (12 if IS_CONTROL else 0) - time.monotonic()))
        primary.start_nodes(NODES)
        require_health(primary)
        time.sleep(2)
        write_and_back_up(primary, "later", 1)
        for name in ("earlier", "later"):
            standby.require_cli("n0", "restore", "--dir", primary.directory / name)
        return compare_values("standby", read_values(standby, "n0", KEYS), dict.fromkeys(KEYS, [b"earlier", b"later"]))


run_main(run_scenario)
