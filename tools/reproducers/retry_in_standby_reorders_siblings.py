#!/usr/bin/env python3
"""A retry changes nothing (docs/data-model.md), and linked clusters must give equal answers.

The primary accepts a value without a TTL. After a failover its writer repeats it in the standby, before the link has copied it.
Another writer's value lies between the two attempts. --control leaves out the retry. --release uses 0.4.0 for the nodes and links.
"""
import sys
import time

from lib import backup_support
from lib.backup_support import Link, read_replies, write_until_acknowledged
from lib.cluster import Cluster
from lib.harness import IS_CONTROL, LAUNCHER, build_keys, run_main
from lib.operator_tools import get_0_4_0_launcher


def run_scenario():
    launcher = backup_support.LAUNCHER = get_0_4_0_launcher() if "--release" in sys.argv else LAUNCHER
    with Cluster(launcher=launcher) as primary, Cluster((), 20, launcher) as standby:
        with Link(primary, standby) as forward, Link(standby, primary) as reverse:
            primary.form_cluster(3, 8, 90)
            standby.form_cluster(3, 8, 90)
            keys = build_keys("vehicle", 100)
            commands = [("KV.PUT", key, "earlier", "WRITER", "a", "SEQ", 1) for key in keys]
            write_until_acknowledged(primary, "n0", commands)
            time.sleep(1)
            write_until_acknowledged(primary, "n0", [("KV.PUT", key, "later", "WRITER", "b", "SEQ", 1) for key in keys])
            time.sleep(1)
            write_until_acknowledged(standby, "n0", [] if IS_CONTROL else commands)
            for link in (forward, reverse):
                link.start_process()
            for link in (forward, reverse) * 2:
                link.require_wait()
            expected, actual = (read_replies(cluster, "n0", keys) for cluster in (primary, standby))
            keys = [key for key in keys if expected[key][1] != actual[key][1]]
            return [
                f"{len(keys)} of 100 keys differ: primary {expected[key][1]}, standby {actual[key][1]}"
                for key in keys[:1]
            ]


run_main(run_scenario)
