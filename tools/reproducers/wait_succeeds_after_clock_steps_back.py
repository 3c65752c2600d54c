#!/usr/bin/env python3
"""`replication wait` must fail while the standby lacks earlier OK writes, also after a clock step (Y2, Y7).

The standby's nodes pause, and the primary acknowledges 500 writes. The wall clock of the link's host then steps back by
30 s, as after an NTP correction. --control leaves the clock alone. Only the two CLI processes get the shifted clock.
"""
import os
import signal
import sys
import unittest.mock

from lib.backup_support import Link, read_values, write_until_acknowledged
from lib.cluster import Cluster
from lib.harness import IS_CONTROL, build_keys, build_put, log_message, run_main
from lib.storage_clocks import compile_clock_library

STEP_S = -30


def run_scenario():
    with Cluster() as primary, Cluster(port_offset=20) as standby, Link(primary, standby) as link:
        primary.form_cluster(3)
        standby_nodes = standby.form_cluster(3)
        library_path, offset_path = primary.directory / "clock_offset.so", primary.directory / "link.offset"
        compile_clock_library(library_path)
        offset_path.write_bytes(bytes(16))
        link_environment = {"LD_PRELOAD": str(library_path), "CLOCK_OFFSET_FILE": str(offset_path)}
        keys = build_keys("vehicle", 500)
        with unittest.mock.patch.dict(os.environ, link_environment):
            link.start_process()
            link.require_wait()
            for node in standby_nodes:
                standby.pause_node(node)
            write_until_acknowledged(primary, "n0", [build_put(key) for key in keys])
            if not IS_CONTROL:
                with open(offset_path, "r+b") as offset_file:
                    offset_file.write(STEP_S.to_bytes(8, sys.byteorder, signed=True))
            exit_status, output = link.run_wait(45)
        log_message(f"replication wait exited with {exit_status}: {output}")
        if exit_status != 0:
            return []
        link.kill_process()
        standby.stop_nodes(standby_nodes, signal.SIGKILL)
        standby.start_nodes(standby_nodes)
        missing_count = sum(not values for values in read_values(standby, "n0", keys).values())
        if missing_count:
            return [f"replication wait exited with 0, but the standby lacks {missing_count} of {len(keys)} OK writes"]
        return []


run_main(run_scenario)
