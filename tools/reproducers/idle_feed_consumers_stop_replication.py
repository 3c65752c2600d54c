#!/usr/bin/env python3
"""Idle change feed consumers must not use up what replication and incremental backups need. There is no fault.

Each of three nodes has 300 consumers with the read-only password. Each consumer waits with `KV.CHANGES BLOCK 0`
for keys that nobody writes, and repeats a refused request after 200 ms, as examples/python/geofence.py does.
The standby must still get 100 new keys, and `weir backup --since` must succeed, each within 30 s (promise P11).
The processes have the default settings, but for small caches. Run it from the project root.

--control  runs 200 consumers on each node.
"""
import asyncio
import os
import signal
import subprocess
import threading
import time

from lib.guards_support import load_keys
from lib.guards_cluster import READ_ONLY_PASSWORD, SecuredCluster
from lib.harness import HOST, IS_CONTROL, build_keys, encode_command, log_message, run_main

CONSUMER_COUNT = 200 if IS_CONTROL else 300
TIMEOUT_S = 30


async def run_consumer(port):
    reader, writer = await asyncio.open_connection(HOST, port)
    writer.write(encode_command(("AUTH", READ_ONLY_PASSWORD)))
    await reader.readline()
    cursor = b"NOW"
    while True:
        writer.write(encode_command(("KV.CHANGES", cursor, "MATCH", "alert:*", "BLOCK", 0)))
        line = await reader.readline()
        if not line:
            return
        if line.startswith(b"-"):
            await asyncio.sleep(0.2)
        else:
            _length, cursor, _no_entries = [(await reader.readline()).strip() for _ in range(3)]


async def run_consumers(ports):
    consumers = [run_consumer(port) for port in ports for _ in range(CONSUMER_COUNT)]
    await asyncio.gather(*consumers, return_exceptions=True)


def run_scenario():
    with SecuredCluster(is_small=True) as source, SecuredCluster(is_small=True) as standby:
        standby.base_port = source.base_port + 20
        source.form_cluster(3)
        standby.form_cluster(3)
        load_keys(source, "n0", build_keys("vehicle", 2000))
        source.require_cli("n0", "backup", "--dir", source.directory / "full")
        link_directory = source.directory / "link"
        link = subprocess.Popen(
            [source.launcher, "replication", "run", "--dir", link_directory]
            + ["--host", source.get_seeds(), "--target", standby.get_seeds()],
            env={**os.environ, **source.cli_environment, "WEIR_TARGET_OPERATOR_PASSWORD": standby.operator_password},
            stdin=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        wait_command = [source.launcher, "replication", "wait", "--dir", link_directory, "--timeout", str(TIMEOUT_S)]
        try:
            subprocess.run(wait_command, check=True, stdin=subprocess.DEVNULL)
            threading.Thread(target=asyncio.run, args=(run_consumers(source.ports.values()),), daemon=True).start()
            time.sleep(8)
            keys = build_keys("parcel", 100)
            load_keys(source, "n0", keys)
            wait = subprocess.run(wait_command, capture_output=True, text=True, stdin=subprocess.DEVNULL)
            replies = standby.execute_pipeline("n0", [("GET", key) for key in keys])
            missing_count = sum(not isinstance(reply, bytes) for reply in replies)
            log_message(f"replication wait exited with {wait.returncode}: {(wait.stdout + wait.stderr).strip()}")
            log_message(f"the standby lacks {missing_count} of {len(keys)} keys; source: {source.get_failed_checks()}")
        finally:
            link.send_signal(signal.SIGKILL)
            link.wait()
        exit_status, output = source.run_cli(
            "n0",
            "backup",
            "--dir",
            source.directory / "next",
            "--since",
            source.directory / "full",
            "--timeout",
            TIMEOUT_S,
        )
        log_message(f"backup --since exited with {exit_status}: {output[-300:]}")
        failures = [f"the standby lacks {missing_count} keys after {TIMEOUT_S} s"] if missing_count else []
        failures += [f"weir replication wait exited with {wait.returncode}"] if wait.returncode else []
        return failures + ([f"weir backup --since exited with {exit_status}"] if exit_status else [])


run_main(run_scenario)
