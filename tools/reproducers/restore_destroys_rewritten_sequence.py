#!/usr/bin/env python3
"""A restore must not remove a live value that has the sequence of a value that 0.1.0 deleted.

On 0.1.0, each key gets PUT WRITER gateway SEQ 1, DEL CONTEXT, and within 4 s a PUT of another value with SEQ 1.
n2 is stopped before the second PUT. The backup of upgrade step 1 is restored directly after the upgrade.
--control leaves n2 running. --fast-clock instead runs 0.1.0 120 s ahead with all nodes, corrects the clocks at the upgrade,
takes the backup after it, and then sends the second PUT; its --control has correct clocks.
"""
import collections
import signal
import sys
import time

from lib.harness import IS_CONTROL, build_keys, log_message, require_precondition, run_main
from lib.operator_tools import LAUNCHER, ReleaseCluster, get_old_launcher, read_contexts, read_values, require_ok
from lib.storage_clocks import install_clock_offsets, set_clock_offset

KEYS, WRITER, HAS_FAST_CLOCK = build_keys("key", 300), ("WRITER", "gateway", "SEQ", 1), "--fast-clock" in sys.argv


def count_values(stage, port):
    counts = dict(collections.Counter(map(str, read_values(port, KEYS))))
    log_message(f"{stage}: {counts}")
    return counts


def restore_before_repair(cluster, backup_directory):
    """A restore that precedes the end of the upgrade is refused. A second one would follow the repair of n2."""
    exit_status, output = cluster.run_cli("n0", "restore", "--dir", backup_directory)
    if "finish the upgrade" in output:
        print(f"INCONCLUSIVE: {output}")
        sys.exit(2)
    require_precondition(exit_status == 0, f"weir restore exited with {exit_status}: {output}")


def run_scenario():
    with ReleaseCluster([], launcher=get_old_launcher()) as cluster:
        names = ["n0", "n1", "n2"]
        if HAS_FAST_CLOCK:
            install_clock_offsets(cluster, names)
            set_clock_offset(cluster, names, 0 if IS_CONTROL else 120)
        cluster.form_cluster(3, 32)
        port, backup_directory = cluster.ports["n0"], cluster.directory / "backup"
        require_ok(port, [("KV.PUT", key, "old", *WRITER) for key in KEYS])
        require_ok(port, [("KV.DEL", key, "CONTEXT", it) for key, it in zip(KEYS, read_contexts(port, KEYS))])
        time.sleep(0.5)
        second_puts = [("KV.PUT", key, "new", *WRITER) for key in KEYS]
        if HAS_FAST_CLOCK:
            cluster.stop_nodes(names)
            set_clock_offset(cluster, names, 0)
            cluster.launcher = LAUNCHER
            cluster.start_nodes(names)
            log_message(cluster.run_cli("n0", "status", "--wait", "--timeout", 30)[0])
            cluster.require_cli("n0", "backup", "--dir", backup_directory)
            require_ok(port, second_puts)
        else:
            if not IS_CONTROL:
                cluster.stop_node("n2", signal.SIGKILL)
            require_ok(port, second_puts)
            cluster.require_cli("n0", "backup", "--dir", backup_directory)
            cluster.stop_nodes(names)
            cluster.launcher = LAUNCHER
            cluster.start_nodes(names[:2])
            time.sleep(5)
        count_values("before the restore", port)
        if not HAS_FAST_CLOCK:
            cluster.start_nodes(names[2:])
        restore_before_repair(cluster, backup_directory)
        count_values("after the restore", port)
        cluster.run_cli("n0", "status", "--wait", "--timeout", 30)
        time.sleep(5)
        counts = count_values("after repair", port)
        return [] if counts == {"[b'new']": len(KEYS)} else [f"expected [b'new'] in {len(KEYS)} keys: {counts}"]


run_main(run_scenario)
