#!/usr/bin/env python3
"""An increment that starts after half of the retention must succeed under the steady load that made its changes.

The retention is 60 s, and clients write 8 MB/s to three nodes whose syncs take 25 ms longer. --control takes the
increment with the command of 0.4.0, which does not ask the nodes to yield, and needs WEIR_0_4_0_LAUNCHER.
"""
import contextlib
import threading
import time

from lib.cluster import Cluster
from lib.harness import IS_CONTROL, build_put, log_message, run_main
from lib.operator_tools import get_0_4_0_launcher

RETENTION_S = 60
VALUE_BYTES = 8000
BATCH_KEY_COUNT = 25
BATCH_INTERVAL_S = 0.1
WRITER_COUNT = 4


def write_keys(cluster, writer_index, is_stopped, replies):
    next_time, index = time.monotonic(), 0
    while not is_stopped.wait(max(0, next_time - time.monotonic())):
        next_time, index = next_time + BATCH_INTERVAL_S, index + 1
        keys = [f"report:{writer_index}:{index}:{offset}" for offset in range(BATCH_KEY_COUNT)]
        with contextlib.suppress(OSError):
            commands = [build_put(key, value_bytes=VALUE_BYTES) for key in keys]
            replies += cluster.execute_pipeline(f"n{writer_index % 3}", commands)


def run_scenario():
    with Cluster([f"changes.retention_ms={RETENTION_S * 1000}", "fault_injection.enabled=true"]) as cluster:
        nodes = cluster.form_cluster(3, 32, 90)
        full, is_stopped, replies = cluster.directory / "full", threading.Event(), []
        cluster.require_cli("n0", "backup", "--dir", full)
        for node in nodes:
            cluster.send_http(node, "POST", "/v1/faults/disk-delay?delay_ms=25")
        for index in range(WRITER_COUNT):
            threading.Thread(target=write_keys, args=(cluster, index, is_stopped, replies), daemon=True).start()
        time.sleep(RETENTION_S / 2 - 5)
        log_message(f"{replies.count('OK')} of {len(replies)} writes got OK")
        if IS_CONTROL:
            cluster.launcher = get_0_4_0_launcher()
        exit_status, output = cluster.run_cli("n0", "backup", "--dir", cluster.directory / "increment", "--since", full)
        is_stopped.set()
        log_message("\n".join(output.splitlines()[-3:]))
        return [f"the increment exited with {exit_status}: {output.splitlines()[-1]}"] if exit_status else []


run_main(run_scenario)
