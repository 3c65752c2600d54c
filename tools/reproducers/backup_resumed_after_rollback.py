#!/usr/bin/env python3
"""Backups can be restored in any order, and the later ones' deletes take effect (docs/backup.md).

An outage interrupts a backup before its first file, and all disks return to snapshots that are 40 s old. Clients write
sequence 1, a second backup is taken, clients replace or delete that value, and the first backup is finished with --resume.
Another cluster restores the resumed backup first. --control keeps the disks. --release uses 0.4.0. --in-order swaps the restores.
"""
import shutil
import signal
import sys
import time

from lib.backup_support import compare_values, read_values, write_until_acknowledged
from lib.cluster import Cluster, delete_evidence
from lib.feed_support import require_health
from lib.harness import IS_CONTROL, LAUNCHER, build_keys, require_precondition, run_main
from lib.operator_tools import get_0_4_0_launcher

SNAPSHOT_AGE_S = 40


def run_scenario():
    launcher = get_0_4_0_launcher() if "--release" in sys.argv else LAUNCHER
    with Cluster(launcher=launcher) as source, Cluster((), 20, launcher) as target:
        nodes = source.form_cluster(3, 8, 90)
        resumed, other = source.directory / "resumed", source.directory / "other"
        source.stop_nodes(nodes)
        snapshot_s = time.monotonic()
        for node in nodes:
            shutil.copytree(source.get_data_directory(node), source.directory / f"{node}-snapshot")
        source.start_nodes(nodes)
        require_health(source)
        target.form_cluster(3, 8, 90)
        time.sleep(max(0, snapshot_s + SNAPSHOT_AGE_S - time.monotonic()))
        source.stop_nodes(nodes[1:], signal.SIGKILL)
        exit_status, output = source.run_cli("n0", "backup", "--dir", resumed, "--timeout", 1)
        require_precondition(exit_status != 0 and "--resume" in output, f"the backup was not interrupted: {output}")
        source.stop_node("n0", signal.SIGKILL)
        for node in nodes:
            if not IS_CONTROL:
                shutil.rmtree(source.get_data_directory(node))
                (source.directory / f"{node}-snapshot").rename(source.get_data_directory(node))
            delete_evidence(source.get_data_directory(node))
        source.start_nodes(nodes)
        require_health(source)

        replaced, deleted = build_keys("replaced", 100), build_keys("deleted", 100)
        write_until_acknowledged(
            source, "n0", [("KV.PUT", key, "old", "WRITER", "w", "SEQ", 1) for key in replaced + deleted]
        )
        source.require_cli("n0", "backup", "--dir", other)
        write_until_acknowledged(source, "n0", [("KV.PUT", key, "new", "WRITER", "w", "SEQ", 2) for key in replaced])
        write_until_acknowledged(source, "n0", [("KV.DEL", key, "WRITER", "w", "SEQ", 2) for key in deleted])
        exit_status, output = source.run_cli("n0", "backup", "--dir", resumed, "--resume")
        require_precondition(exit_status == 0, f"the resumed backup failed: {output}")

        for directory in (other, resumed) if "--in-order" in sys.argv else (resumed, other):
            target.require_cli("n0", "restore", "--dir", directory)
        return [
            failure
            for label, keys in (("replaced", replaced), ("deleted", deleted))
            for failure in compare_values(label, read_values(target, "n0", keys), read_values(source, "n0", keys))
        ]


run_main(run_scenario)
