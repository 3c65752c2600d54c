#!/usr/bin/env python3
"""With one of five nodes down under write load, a backup waits for its whole default timeout and exits with 1.

backup.md: "One host that is down prevents no success". The load stops once the backup has begun to copy keys, so
that only the wait for hints runs under load. --control leaves the node running.
"""
import collections
import itertools
import subprocess
import threading
import time

from harness.namespaces import NamespaceCluster, enter_private_namespaces
from harness.scenario import IS_CONTROL, LAUNCHER, build_put, count_reply_codes, log_message, run_main

OUTAGE_S = 120
STOP = threading.Event()
REPLY_COUNTS = collections.Counter()


def run_load(cluster, node):
    for index in itertools.count():
        if STOP.is_set():
            return
        commands = [build_put(f"k{node}:{index}:{offset}", value_bytes=50) for offset in range(500)]
        try:
            REPLY_COUNTS.update(count_reply_codes(cluster.execute_pipeline(node, commands, 5)))
        except OSError:
            time.sleep(0.1)


def run_scenario():
    with NamespaceCluster(5, 8) as cluster:
        cluster.form_ring()
        if not IS_CONTROL:
            cluster.kill_node(4)
        for node in range(3):
            threading.Thread(target=run_load, args=(cluster, node), daemon=True).start()
        time.sleep(OUTAGE_S)
        hint_counts = [(node.get("report") or {}).get("hint_key_count") for node in cluster.get_status(0)["nodes"]]
        log_message(f"replies: {dict(REPLY_COUNTS)}; hints: {hint_counts}")
        address = "%s:%d" % cluster.get_address(0)
        command = [LAUNCHER, "backup", "--dir", cluster.directory / "backup", "--host", address]
        start_s = time.monotonic()
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as process:
            for line in process.stdout:
                if line.startswith("backed up") and not STOP.is_set():
                    STOP.set()
                    log_message(f"copying began after {time.monotonic() - start_s:.0f} s; {dict(REPLY_COUNTS)}")
                    if gap_path := next((cluster.directory / "backup").glob("*/undelivered-hints.txt"), None):
                        process.kill()
                        return [f"the backup has recorded a gap, so it will exit with 1: {gap_path.read_text()}"]
                elif not line.startswith("backed up"):
                    log_message(line.strip())
        STOP.set()
        log_message(f"backup exited with {process.returncode}")
        return [f"backup exited with {process.returncode}"] if process.returncode else []


enter_private_namespaces()
run_main(run_scenario)
