#!/usr/bin/env python3
"""Backups can be restored in any order, and the later ones' deletes take effect (docs/backup.md).

A backup starts under correct clocks, and is paused as if it took long. The wall clocks step forward by an hour, clients write
sequence 1, and the backup ends. After the correction, clients replace or delete that value, and another backup is taken.
Another cluster restores the later backup first. --control leaves the clocks correct. --launcher PATH selects a build.
"""
import signal
import subprocess
import sys
import time

from lib.backup_support import compare_values, read_values, write_until_acknowledged
from lib.cluster import Cluster
from lib.harness import IS_CONTROL, LAUNCHER, build_keys, log_message, require_precondition, run_main
from lib.storage_clocks import install_clock_offsets, set_clock_offset

NODES = ["n0", "n1", "n2"]
KEYS = build_keys("vehicle", 200)


def run_scenario():
    launcher = sys.argv[sys.argv.index("--launcher") + 1] if "--launcher" in sys.argv else LAUNCHER
    with Cluster(launcher=launcher) as source, Cluster((), 20, launcher) as target:
        install_clock_offsets(source, NODES)
        source.form_cluster(3, 8, 90)
        earlier, later = source.directory / "earlier", source.directory / "later"
        time.sleep(2)
        process = subprocess.Popen(
            [launcher, "backup", "--dir", earlier, "--parallel", "1", "--host", "%s:%d" % source.get_address("n0")]
        )
        while not list(earlier.glob("*/incomplete.json")) and process.poll() is None:
            time.sleep(0.001)
        process.send_signal(signal.SIGSTOP)
        set_clock_offset(source, NODES, 0 if IS_CONTROL else 3600)
        target.form_cluster(3, 8, 90)
        write_until_acknowledged(source, "n0", [("KV.PUT", key, "old", "WRITER", "w", "SEQ", 1) for key in KEYS])
        process.send_signal(signal.SIGCONT)
        require_precondition(process.wait() == 0, "the backup failed")
        log_message(f"{len(list(earlier.glob('*/*.start')))} .start files")
        set_clock_offset(source, NODES, 0)
        time.sleep(8)
        write_until_acknowledged(source, "n0", [("KV.PUT", key, "new", "WRITER", "w", "SEQ", 2) for key in KEYS[::2]])
        write_until_acknowledged(source, "n0", [("KV.DEL", key, "WRITER", "w", "SEQ", 2) for key in KEYS[1::2]])
        source.require_cli("n0", "backup", "--dir", later)
        for directory in (later, earlier):
            target.require_cli("n0", "restore", "--dir", directory)
        return compare_values("target", read_values(target, "n0", KEYS), read_values(source, "n0", KEYS))


run_main(run_scenario)
