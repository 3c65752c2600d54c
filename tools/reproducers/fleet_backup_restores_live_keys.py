#!/usr/bin/env python3
"""A backup under fleet traffic must restore every live key that got OK before it started.

Vehicles overwrite their status and add history, half of which expires and is collected during the run.
"""
import threading
import time

from lib.cluster import Cluster
from lib.harness import build_keys, execute_commands, log_message, require_precondition, run_main
from lib.operator_tools import read_values

SETTINGS = ["tombstone.grace_ms=5000"]


def write_reports(port, stop_event, sequences_by_live_key):
    sequence = 0
    while not stop_event.wait(0.5):
        sequence += 1
        writes = [
            (key, ttl_s)
            for vehicle in build_keys("vehicle", 300)
            for key, ttl_s in ((vehicle, 3600), (f"{{{vehicle}}}:{sequence}", 3600 if sequence % 2 else 2))
        ]
        commands = [("KV.PUT", key, sequence, "WRITER", "v", "SEQ", sequence, "TTL", ttl_s) for key, ttl_s in writes]
        for (key, ttl_s), reply in zip(writes, execute_commands(port, commands)):
            if reply == "OK" and ttl_s == 3600:
                sequences_by_live_key[key] = sequence


def run_scenario():
    with Cluster(SETTINGS) as source, Cluster(SETTINGS, 20) as target:
        names = source.form_cluster(3)
        stop_event, sequences = threading.Event(), {}
        writer = threading.Thread(target=write_reports, args=(source.ports["n1"], stop_event, sequences), daemon=True)
        writer.start()
        time.sleep(40)
        expected = sequences.copy()
        require_precondition(len(expected) > 1000, f"only {len(expected)} keys got OK")
        source.require_cli("n0", "backup", "--dir", source.directory / "backup")
        stop_event.set()
        writer.join()
        source.stop_nodes(names)
        target.form_cluster(3, 8)
        target.require_cli("n0", "restore", "--dir", source.directory / "backup")
        lost_count = sum(
            isinstance(values, str) or len(values) != 1 or int(values[0]) < sequence
            for sequence, values in zip(expected.values(), read_values(target.ports["n0"], list(expected)))
        )
        log_message(f"compared {len(expected)} live keys")
        return [f"{lost_count} of {len(expected)} live keys are absent or outdated"] if lost_count else []


run_main(run_scenario)
