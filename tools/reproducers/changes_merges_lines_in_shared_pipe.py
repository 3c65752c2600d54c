#!/usr/bin/env python3
"""A restart of `weir changes --cursor-file` loses an entry if its supervisor keeps the output pipe.

SIGTERM ends the process inside a page's write, so the pipe ends with a partial line. The next run appends its first
entry to that line. The line is invalid JSON, and the saved cursor passes the entry.

Promise: each acknowledged write, or its replacement, is delivered at least once, and --cursor-file resumes after a
crash. --control lets the reader take the page before the SIGTERM.
"""
import json
import os
import subprocess
import threading
import time

from harness.cluster import Cluster
from harness.feed_support import require_writes
from harness.scenario import IS_CONTROL, LAUNCHER, build_keys, build_put, log_message, run_main

KEY_COUNT = 300


def run_scenario():
    with Cluster() as cluster:
        cluster.form_cluster(3)
        keys = build_keys("vehicle", KEY_COUNT)
        require_writes(cluster, "n0", [build_put(key) for key in keys])
        read_descriptor, write_descriptor = os.pipe()
        lines = []
        reader = threading.Thread(target=lambda: lines.extend(open(read_descriptor, "rb")), daemon=True)
        command = [LAUNCHER, "changes", "--cursor", "START", "--cursor-file", cluster.directory / "cursor"]
        command += ["--host", cluster.get_seeds()]
        process = subprocess.Popen(command, stdout=write_descriptor)
        if IS_CONTROL:
            reader.start()
        time.sleep(6)
        process.terminate()
        process.wait()
        require_writes(cluster, "n0", [build_put(key, sequence=2) for key in keys])
        if not IS_CONTROL:
            reader.start()
        subprocess.run([*command, "--until-caught-up"], stdout=write_descriptor, check=True, timeout=60)
        os.close(write_descriptor)
        reader.join()
        sequences, invalid_line_count = {}, 0
        for line in lines:
            try:
                entry = json.loads(line)
                sequences[entry["key"]] = entry["siblings"][0]["sequence"]
            except ValueError:
                invalid_line_count += 1
        stale_keys = [key for key in keys if sequences.get(key) != "2"]
        log_message(f"line_count={len(lines)} invalid_line_count={invalid_line_count} stale_keys={stale_keys}")
        return [f"the reader lacks the acknowledged sequence 2 of {stale_keys}"] if stale_keys else []


if __name__ == "__main__":
    run_main(run_scenario)
