#!/usr/bin/env python3
"""A link with a backlog makes no progress while the standby's background work is at its floor rate.

The standby's disks sync in 30 ms and serve one client, so its scheduler admits only scheduler.floor_bytes_per_second.
The link restarts with a backlog of 20,000 values of 1 KB, which takes about 55 s at that rate. All of them must arrive
within 150 s. All settings and options are defaults. --control gives the link --timeout 120, on the same slow standby.
"""
import threading
import time

from lib.backup_support import Link, read_values, write_until_acknowledged
from lib.cluster import Cluster
from lib.harness import IS_CONTROL, build_keys, build_put, log_message, run_main

KEY_COUNT = 20000
WAIT_TIMEOUT_S = 150


def write_until_stopped(cluster, stop_event):
    with cluster.open_connection("n0") as connection:
        sequence = 0
        while not stop_event.is_set():
            sequence += 1
            connection.execute_pipeline([build_put(key, sequence, value_bytes=20) for key in build_keys("local", 5)])


def run_scenario():
    with Cluster() as primary, Cluster(["fault_injection.enabled=true"], port_offset=20) as standby:
        with Link(primary, standby, options=("--timeout", 120) if IS_CONTROL else ()) as link:
            primary.form_cluster(3, 32, 90)
            nodes = standby.form_cluster(3, 32, 90)
            link.start_process()
            link.require_wait()
            link.kill_process()
            keys = build_keys("vehicle", KEY_COUNT)
            write_until_acknowledged(primary, "n0", [build_put(key) for key in keys])
            for node in nodes:
                standby.require_cli(node, "fault", "disk-delay", 30)
            stop_event = threading.Event()
            client = threading.Thread(target=write_until_stopped, args=(standby, stop_event), daemon=True)
            client.start()
            time.sleep(5)
            link.start_process()
            start_s = time.monotonic()
            exit_status, output = link.run_wait(WAIT_TIMEOUT_S)
            log_message(f"wait exited with {exit_status} after {time.monotonic() - start_s:.0f} s: {output}")
            link.kill_process()
            log_message(f"the standby's failed checks are {standby.get_failed_checks()}")
            stop_event.set()
            client.join()
            missing_count = sum(not values for values in read_values(standby, "n0", keys).values())
            if exit_status == 0 and missing_count == 0:
                return []
            return [f"wait exited with {exit_status}, and the standby lacks {missing_count} of {KEY_COUNT} keys"]


run_main(run_scenario)
