#!/usr/bin/env python3
"""Two backups around a backward step of the wall clocks must restore to the later sequence, in either order.

The primary writes sequence 1 and takes a backup while its clocks are an hour fast. After their correction it writes
sequence 2 and takes another backup. A second cluster restores the later backup first, or with --in-order last.
--link copies sequence 2 with a link instead. --control leaves the clocks correct.
"""
import sys
import time

from lib.backup_support import Link, compare_values, read_values, write_until_acknowledged
from lib.cluster import Cluster
from lib.harness import IS_CONTROL, build_keys, run_main
from lib.storage_clocks import install_clock_offsets, set_clock_offset

USES_LINK = "--link" in sys.argv
NODES = ["n0", "n1", "n2"]
KEYS = build_keys("vehicle", 100)


def write_and_back_up(primary, name, sequence):
    time.sleep(10)  # Requests within 4 s of each other count as a race.
    write_until_acknowledged(primary, "n0", [("KV.PUT", key, name, "WRITER", "w", "SEQ", sequence) for key in KEYS])
    primary.require_cli("n0", "backup", "--dir", primary.directory / name)


def restore_in_order(primary, names):
    with Cluster([], 20) as target:
        target.form_cluster(3, 8)
        for name in names:
            if USES_LINK and name == "later":
                with Link(primary, target, f"link-{names[0]}") as link:
                    link.start_process()
                    link.require_wait()
            else:
                target.require_cli("n0", "restore", "--dir", primary.directory / name)
        return compare_values(f"order {names}", read_values(target, "n0", KEYS), {key: [b"later"] for key in KEYS})


def run_scenario():
    with Cluster([]) as primary:
        install_clock_offsets(primary, NODES)
        primary.form_cluster(3, 8)
        set_clock_offset(primary, NODES, 0 if IS_CONTROL else 3600)
        write_and_back_up(primary, "earlier", 1)
        set_clock_offset(primary, NODES, 0)
        write_and_back_up(primary, "later", 2)
        return restore_in_order(primary, ["earlier", "later"] if "--in-order" in sys.argv else ["later", "earlier"])


run_main(run_scenario)
