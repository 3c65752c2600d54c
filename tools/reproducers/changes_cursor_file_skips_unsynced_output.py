#!/usr/bin/env python3
"""`weir changes --cursor-file FILE >> OUTPUT` must deliver every write across a power loss of its host (F1, F10).

The command prints 2,000 changes and is killed 3 s later. strace records its syncs. As a power loss does, the script
then discards what the output got after its last sync; the cursor file was synced, and stays. The same command runs
again, and the output must have all keys. --control keeps the unsynced bytes, as a crash of the process alone does.
"""
import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

from harness.cluster import Cluster
from harness.reports_support import write_until_ok
from harness.scenario import (
    IS_CONTROL,
    LAUNCHER,
    build_keys,
    build_put,
    log_message,
    require_precondition,
    run_main,
    wait_until,
)


def find_synced_bytes(trace, output_path):
    written_bytes = synced_bytes = 0
    for name, path, byte_count in re.findall(
        r'(write|fsync|fdatasync|syncfs)\(\d+<([^>]*)>(?:, ""\.\.\., (\d+))?', trace
    ):
        if name == "write":
            written_bytes += int(byte_count or 0) if path == str(output_path) else 0
        elif name == "syncfs" or path == str(output_path):
            synced_bytes = written_bytes
    return synced_bytes


def read_keys(output_path):
    return set(re.findall(r'\{"key":"([^"]*)"[^\n]*\}\n', output_path.read_text()))


def run_scenario():
    require_precondition(shutil.which("strace"), "strace is not installed")
    with Cluster() as cluster:
        cluster.form_cluster(3, timeout_s=90)
        cursor_path, output_path, trace_path = (
            cluster.directory.resolve() / name for name in ("cursor", "output", "trace")
        )
        command = [LAUNCHER, "changes", "--cursor-file", cursor_path, "--host", "%s:%d" % cluster.get_address("n0")]
        tracing = [
            "strace",
            "-f",
            "--seccomp-bpf",
            "-y",
            "-s0",
            "-e",
            "trace=write,fsync,fdatasync,syncfs",
            "-o",
            trace_path,
        ]
        keys = build_keys("vehicle", 2000)
        with open(output_path, "ab") as output:
            tracer = subprocess.Popen([*tracing, *command], stdout=output, stderr=subprocess.DEVNULL)
            try:
                require_precondition(wait_until(cursor_path.exists, 60), "no cursor file after 60 s")
                write_until_ok(cluster, "n0", [build_put(key) for key in keys])
                require_precondition(
                    wait_until(lambda: len(read_keys(output_path)) == len(keys), 60), "the output is incomplete"
                )
                time.sleep(3)
            finally:
                for process_id in Path(f"/proc/{tracer.pid}/task/{tracer.pid}/children").read_text().split():
                    os.kill(int(process_id), signal.SIGKILL)
                tracer.wait()
            trace = trace_path.read_text()
            cursor_sync_count = len(re.findall(rf"sync\(\d+<{re.escape(str(cursor_path))}", trace))
            synced_bytes, total_bytes = find_synced_bytes(trace, output_path), output_path.stat().st_size
            log_message(
                f"cursor_sync_count={cursor_sync_count}; the output has synced_bytes={synced_bytes} of {total_bytes}"
            )
            require_precondition(cursor_sync_count, "the trace has no sync of the cursor file")
            if not IS_CONTROL:
                output.truncate(min(synced_bytes, total_bytes))
            exit_status = subprocess.run(
                [*command, "--until-caught-up"], stdout=output, stderr=subprocess.DEVNULL
            ).returncode
        require_precondition(exit_status == 0, f"the second run exited with {exit_status}")
        missing_count = len(set(keys) - read_keys(output_path))
        return (
            [f"the resumed command exited with 0, but the output lacks {missing_count} of {len(keys)} OK writes"]
            if missing_count
            else []
        )


run_main(run_scenario)
