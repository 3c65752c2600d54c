#!/usr/bin/env python3
"""Bad log sectors after a power loss must not stop all writes of a cluster that has lost no key.

All three nodes hold all keys. They lose power, and one block of the log of n0 and one of n1 return EIO afterwards. The
blocks hold different keys, so each key has two readable copies. Clients then write new keys for up to 160 s.
storage.read_error_timeout_ms is 2,000.

--corrupt  gives n1 one inverted byte in a value instead of its bad sector.
--down     leaves n2 stopped instead of the bad sector of n1.
--default  uses the default caches and JVM options, and keys of 900 bytes.
--give-up  ends with the documented dd step on both nodes.
--control  leaves the bad sector of n1 out.
--release  omits storage.read_error_timeout_ms, which 0.4.0 lacks.
"""
import signal
import struct
import sys
import time

from harness.cluster import Cluster, delete_evidence
from harness.scenario import (
    IS_CONTROL,
    build_keys,
    log_message,
    read_keys,
    require_precondition,
    run_main,
    wait_until,
    write_keys,
)
from harness.storage_sectors import BadSector, write_history
from harness.storage_support import flip_byte

KEYS = build_keys("vehicle", 500)
LOAD_DURATION_S = 160
HAS_DEFAULTS = "--default" in sys.argv
MAX_KEY_COUNT = 600_000 if HAS_DEFAULTS else 300_000
KEY_PREFIX = "load".ljust(900 if HAS_DEFAULTS else 0, "x")


def find_log_block(cluster, node, key):
    """Return the log file of node that holds the value of key, and its offset as a fraction of that file."""
    for path in (cluster.get_data_directory(node) / "store" / "segments").glob("*.log"):
        content = path.read_bytes()
        if (offset := content.find(f"{key}/1/".encode())) >= 0:
            return path, offset / len(content)
    require_precondition(False, f"no log file of {node} holds {key}")


def run_scenario():
    settings = [] if "--release" in sys.argv else ["storage.read_error_timeout_ms=2000"]
    with Cluster([*settings, "storage.checkpoint_interval_ms=3600000"]) as cluster:
        if HAS_DEFAULTS:
            cluster.settings, cluster.footprint = [*settings, "storage.checkpoint_interval_ms=3600000"], ""
        sectors = {name: BadSector(cluster, name) for name in ("n0", "n1")}
        names = cluster.form_cluster(3, 8, 90)
        write_history(cluster.ports["n0"], KEYS)

        def has_all_copies():
            return all(read_keys(cluster.ports[name], KEYS, "KV.LOCAL") == {"present": len(KEYS)} for name in names)

        require_precondition(wait_until(has_all_copies, 30), "the nodes lack copies before the fault")
        time.sleep(3)
        cluster.stop_nodes(names, signal.SIGKILL)
        if "--down" in sys.argv:
            names.remove("n2")
        else:
            for name in names:
                delete_evidence(cluster.get_data_directory(name))
        sectors["n0"].set_block(*find_log_block(cluster, "n0", KEYS[100]))
        if "--corrupt" in sys.argv:
            flip_byte(cluster.get_data_directory("n1"), f"{KEYS[400]}/1/".encode())
        elif not IS_CONTROL and "--down" not in sys.argv:
            sectors["n1"].set_block(*find_log_block(cluster, "n1", KEYS[400]))
        cluster.settings = [setting for setting in cluster.settings if "checkpoint_interval" not in setting]
        cluster.start_nodes(names)
        require_precondition(sectors["n0"].get_hit_count(), "the bad sector was not read")
        log_message(f"all copies are repaired: {wait_until(has_all_copies, 40, 2)}")
        port = cluster.ports[names[-1]]
        deadline = time.monotonic() + LOAD_DURATION_S
        acknowledged_count = refused_batch_count = batch_index = 0
        while time.monotonic() < deadline and acknowledged_count < MAX_KEY_COUNT and refused_batch_count < 20:
            batch_index += 1
            counts = write_keys(port, build_keys(f"{KEY_PREFIX}-{batch_index}", 200), value_bytes=100)
            stored_count = counts.get("OK", 0) + counts.get("HINTED", 0)
            acknowledged_count += stored_count
            refused_batch_count = 0 if stored_count else refused_batch_count + 1
            if not stored_count:
                time.sleep(1.5)
        log_message(f"{acknowledged_count=} {refused_batch_count=} last_batch={counts}")
        log_message(cluster.run_cli(names[-1], "status")[1])
        for name in ("n0", "n1"):
            log_message([line[-400:] for line in cluster.read_log(name).splitlines() if "keeping the" in line][-1:])
        if "--down" in sys.argv:
            delete_evidence(cluster.get_data_directory("n2"))
            cluster.start_nodes(["n2"])
            is_recovered = wait_until(lambda: "DISK_ERROR" not in cluster.get_failed_checks(), 90, 2)
            log_message(f"after the return of n2: {is_recovered=} {cluster.run_cli('n1', 'status')[1]}")
        if "--give-up" in sys.argv:
            for name, sector in sectors.items():
                cluster.stop_node(name)
                with open(sector.link_path, "r+b") as file:
                    file.seek(struct.unpack("q", sector.control[8:16])[0])
                    file.write(bytes(4096))
                sector.clear_block()
                cluster.start_nodes([name])
                is_recovered = wait_until(lambda: "DISK_ERROR" not in cluster.get_failed_checks(), 25, 2)
                log_message(f"after the dd step on {name}: {is_recovered=} {cluster.run_cli('n2', 'status')[1]}")
        if refused_batch_count >= 5:
            return [f"all writes are refused after {acknowledged_count} acknowledged ones: {counts}"]
        return []


run_main(run_scenario)
