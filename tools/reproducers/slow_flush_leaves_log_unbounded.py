#!/usr/bin/env python3
"""Checkpoints must bound the log, and so the replay of a restart, also if the disks sync slowly.

Three nodes with the default settings have a sync delay of 100 ms, and get 1,500 history values of 16 KiB a second.
A node's log must stay below 3 times `storage.checkpoint_kib`. --control leaves the delay out. It needs 9 GiB of disk.
"""
import signal
import time

from lib.harness import IS_CONTROL, log_message, require_precondition, run_main
from lib.liveness_cluster import LoadedCluster
from lib.liveness_support import count_writes, get_file_mib, set_sync_delay

CHECKPOINT_MIB = 512
MAX_LOG_MIB = 3 * CHECKPOINT_MIB
SYNC_DELAY_MS = 100
WRITE_RATE = 1500
VALUE_BYTES = 16384
LOAD_S = 95


def run_scenario():
    with LoadedCluster() as cluster:
        names = cluster.form_cluster(3)
        for name in [] if IS_CONTROL else names:
            set_sync_delay(cluster, name, SYNC_DELAY_MS)
        generator = cluster.start_generator(
            *("--workload", "history", "--value-size", VALUE_BYTES, "--ttl", 3600, "--read-rate", 0),
            *("--shared-share", 0, "--rate", WRITE_RATE, "--phase", f"warmup:5:300,load:{LOAD_S}", "--skip-read-back"),
        )
        peak_log_mib = 0
        while generator.poll() is None:
            time.sleep(5)
            log_mib = {name: get_file_mib(cluster, name, ".log") for name in names}
            peak_log_mib = max(peak_log_mib, *log_mib.values())
            log_message(f"{log_mib=} (accepted, failed)={count_writes(cluster, 'load')}")
        accepted_count, _ = count_writes(cluster, "load")
        require_precondition(accepted_count > 0.85 * WRITE_RATE * LOAD_S, f"only {accepted_count} writes were accepted")
        cluster.stop_node("n0", signal.SIGKILL)
        start_time = time.monotonic()
        cluster.start_nodes(["n0"])
        log_message(f"n0 answered PING {time.monotonic() - start_time:.1f} s after its start, without a sync delay")
    return [f"{peak_log_mib=} exceeds {MAX_LOG_MIB} with {CHECKPOINT_MIB=}"] if peak_log_mib > MAX_LOG_MIB else []


if __name__ == "__main__":
    run_main(run_scenario)
