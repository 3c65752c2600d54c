#!/usr/bin/env python3
"""History that is unreadable during a whole start must stay while it holds last copies.

n0 and n1 acknowledge history while n2 is down, and move it to runs. Some keys get a second sequence, so a replay must
look them up. n0 is killed, the disk of n1 is destroyed, and the file with the keys of the runs returns EIO during the
next start of n0 and for 30 s. It then recovers, and n0 restarts. Every node must get all other keys.
storage.read_error_timeout_ms and storage.checkpoint_interval_ms are 2,000, and tombstone.grace_ms is 5,000.

--control leaves the read errors out.
"""
import shutil
import signal
import time

from harness.cluster import Cluster, delete_evidence
from harness.history_files import build_history_put, execute_until_acknowledged
from harness.scenario import IS_CONTROL, log_message, read_keys, require_precondition, run_main, wait_until
from harness.storage_ranges import BadRange
from harness.storage_sectors import find_run_file, wait_for_runs, write_history

KEYS = [f"vehicle:{{{index % 100}}}:report:{index:06}" for index in range(100, 5000)]
REPLACED_KEYS = [f"vehicle:{{{index}}}:report:{index:06}" for index in range(100)]


def run_scenario():
    with Cluster(["storage.read_error_timeout_ms=2000", "tombstone.grace_ms=5000"]) as cluster:
        bad_range = BadRange(cluster, "n0")
        settings = cluster.settings
        flush_settings = cluster.settings = [*settings, "storage.checkpoint_interval_ms=2000"]
        names = cluster.form_cluster(3, 8, 90)
        port = cluster.ports["n0"]
        cluster.stop_node("n2")
        write_history(port, REPLACED_KEYS + KEYS)
        wait_for_runs(cluster, ["n0"])
        cluster.stop_node("n0")
        cluster.settings = [*settings, "storage.checkpoint_interval_ms=3600000"]
        cluster.start_nodes(["n0"])
        commands = [build_history_put(key, f"{key}/2/", sequence=2) for key in REPLACED_KEYS]
        require_precondition(not execute_until_acknowledged(port, commands, 30), "some writes were refused for 30 s")
        cluster.stop_nodes(["n0", "n1"], signal.SIGKILL)
        delete_evidence(cluster.get_data_directory("n1"))
        shutil.rmtree(cluster.get_data_directory("n1"))
        if not IS_CONTROL:
            path = find_run_file(cluster, "n0", has_values=False)
            bad_range.set_range(path, 0, path.stat().st_size)
        cluster.settings = flush_settings
        cluster.start_nodes(names)
        time.sleep(30)
        counts = read_keys(port, KEYS, "KV.LOCAL")
        log_message(f"before the file recovers: {counts}; failed checks: {cluster.get_failed_checks()}")
        require_precondition(IS_CONTROL or counts != {"present": len(KEYS)}, "the start skipped no key")
        bad_range.clear_block()
        cluster.stop_node("n0")
        cluster.start_nodes(["n0"])

        def read_copies():
            return [read_keys(cluster.ports[name], KEYS, "KV.LOCAL") for name in names]

        if wait_until(lambda: read_copies() == [{"present": len(KEYS)}] * 3, 60, 2):
            return []
        return [f"after 60 s, the nodes hold these of {len(KEYS)} acknowledged keys: {read_copies()}"]


run_main(run_scenario)
