#!/usr/bin/env python3
"""`weir changes --cursor-file` must not save a cursor past lines that wait in a pseudo-terminal.

The command's standard output is a pseudo-terminal, as under `ssh -t`, `docker run -t` or pexpect. Its reader is busy while
15 keys are written, and then closes the terminal before it has read a line. The next run must print those keys.
The command may instead refuse a terminal at its start, if it names the cause and saves no cursor.

--control  connects the command with a pipe instead.
"""
import json
import os
import subprocess
import time

from harness.cluster import Cluster
from harness.feed_support import require_writes
from harness.scenario import IS_CONTROL, build_keys, build_put, log_message, require_precondition, run_main, wait_until


def run_scenario():
    with Cluster() as cluster:
        cluster.form_cluster(3, 8, 90)
        cursor_file = cluster.directory / "cursor"
        command = [cluster.launcher, "changes", "--cursor-file", str(cursor_file), "--host", cluster.get_seeds()]
        reader, writer = os.pipe() if IS_CONTROL else os.openpty()
        consumer = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=writer, stderr=subprocess.PIPE)
        os.close(writer)
        try:
            wait_until(lambda: cursor_file.exists() or consumer.poll() is not None, 30)
            if not IS_CONTROL and consumer.poll() == 1 and not cursor_file.exists():
                error = consumer.stderr.read().decode().strip()
                require_precondition("standard output is a terminal" in error, f"the command failed: {error}")
                log_message(f"the command refused the terminal: {error}")
                return []
            require_precondition(cursor_file.exists(), "the command saved no cursor within 30 s")
            keys = build_keys("vehicle", 15)
            require_writes(cluster, "n0", [build_put(key, value_bytes=100) for key in keys])
            time.sleep(5)
        finally:
            os.close(reader)
            consumer.terminate()
            consumer.wait()
        result = subprocess.run([*command, "--until-caught-up"], capture_output=True, timeout=60)
    require_precondition(result.returncode == 0, f"the second run failed: {result.stderr[-500:]}")
    printed_keys = {json.loads(line)["key"] for line in result.stdout.splitlines()}
    log_message(f"the first reader took no line, and the second run printed {len(printed_keys)} keys")
    missing_count = len(set(keys) - printed_keys)
    return [f"{missing_count} of {len(keys)} acknowledged writes were never delivered"] if missing_count else []


if __name__ == "__main__":
    run_main(run_scenario)
