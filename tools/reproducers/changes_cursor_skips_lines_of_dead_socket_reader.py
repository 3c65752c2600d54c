#!/usr/bin/env python3
"""`weir changes --cursor-file` must not save a cursor past lines that a dead reader never took from a Unix socket.

A Node.js program starts the command with `stdio: "pipe"`, which is a socket pair. It is busy while 200 keys are
written, and then throws before it has read a line. The command gets SIGTERM 3 s later. Its next run must print those
keys. --control connects the command with a shell pipe to a reader that exits without reading.
"""
import contextlib
import json
import os
import shlex
import signal
import subprocess
import time

from harness.cluster import Cluster
from harness.feed_support import require_writes
from harness.scenario import IS_CONTROL, build_keys, build_put, log_message, require_precondition, run_main, wait_until

CONSUMER_SOURCE = """
const [exitFile, launcher, ...options] = process.argv.slice(1);
const child = require("node:child_process").spawn(launcher, options, { stdio: "pipe" });
child.stdout.on("data", (lines) => console.log(`read ${lines.length} bytes`));
while (!require("node:fs").existsSync(exitFile)) Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 50);
throw new Error("the consumer has failed");
"""


def run_scenario():
    with Cluster() as cluster:
        cluster.form_cluster(3, 8, 90)
        cursor_file, exit_file = cluster.directory / "cursor", cluster.directory / "exit"
        command = [cluster.launcher, "changes", "--cursor-file", str(cursor_file), "--host", cluster.get_seeds()]
        consumer = subprocess.Popen(
            ["bash", "-c", f"{shlex.join(command)} | until [ -e {exit_file} ]; do sleep 0.05; done"]
            if IS_CONTROL
            else ["node", "-e", CONSUMER_SOURCE, exit_file, *command],
            stderr=subprocess.DEVNULL,
            start_new_session=True,
        )
        try:
            require_precondition(wait_until(cursor_file.exists, 30), "the command saved no cursor within 30 s")
            keys = build_keys("vehicle", 200)
            require_writes(cluster, "n0", [build_put(key, value_bytes=100) for key in keys])
            time.sleep(5)
            exit_file.touch()
            time.sleep(3)
        finally:
            for signal_number in (signal.SIGTERM, signal.SIGKILL):
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(consumer.pid, signal_number)
                time.sleep(2)
            consumer.wait()
        result = subprocess.run([*command, "--until-caught-up"], capture_output=True, timeout=60)
    require_precondition(result.returncode == 0, f"the second run failed: {result.stderr[-500:]}")
    printed_keys = {json.loads(line)["key"] for line in result.stdout.splitlines()}
    log_message(f"the first reader took no line, and the second run printed {len(printed_keys)} keys")
    missing_count = len(set(keys) - printed_keys)
    return [f"{missing_count} of {len(keys)} acknowledged writes were never delivered"] if missing_count else []


run_main(run_scenario)
