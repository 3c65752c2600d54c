#!/usr/bin/env python3
"""HTTP batch reads must not use up the CPU time of other clients' writes. There is no fault.

50 keep-alive connections with the read-only password repeat `GET /v1/kv?key=...` for 256 keys with one small value
each, one request at a time. Another client writes 1 KB every 20 ms over RESP. Its writes must succeed with a median
below 50 ms (promise P11). The nodes have the default settings. Run it from the project root.

--siblings N     gives each key N siblings.
--connections N  sets the number of readers.
--control        reads the same keys with KV.MGET on as many RESP connections.
"""
import asyncio
import collections
import multiprocessing
import re
import time

from lib.guards_support import WriteProbe, get_option
from lib.guards_cluster import READ_ONLY_PASSWORD, SecuredCluster
from lib.harness import HOST, IS_CONTROL, build_keys, encode_command, log_message, run_main

DURATION_S = 10
KEYS = build_keys("route", 256)
PATH = "/v1/kv?" + "&".join(f"key={key}" for key in KEYS)
REQUEST = f"GET {PATH} HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {READ_ONLY_PASSWORD}\r\n\r\n".encode()
MAX_MEDIAN_MS = 50


async def repeat_reads(port, counts):
    reader, writer = await asyncio.open_connection(HOST, port + (0 if IS_CONTROL else 1), limit=1 << 24)
    if IS_CONTROL:
        writer.write(encode_command(("AUTH", READ_ONLY_PASSWORD)))
    resp_request = encode_command(("KV.MGET", *KEYS)) + encode_command(("PING",))
    while True:
        writer.write(resp_request if IS_CONTROL else REQUEST)
        head = await reader.readuntil(b"+PONG\r\n" if IS_CONTROL else b"\r\n\r\n")
        body = head if IS_CONTROL else await reader.readexactly(int(re.search(rb"content-length: (\d+)", head)[1]))
        counts["requests"] += 1
        counts["keys read"] += body.count(b"QUORUM")


async def run_readers(port):
    counts = collections.Counter()
    tasks = [asyncio.create_task(repeat_reads(port, counts)) for _ in range(get_option("--connections", 50))]
    await asyncio.wait(tasks, timeout=DURATION_S)
    log_message(f"readers: {dict(counts)}")


def run_scenario():
    with SecuredCluster() as cluster:
        for node in cluster.form_cluster(3):
            cluster.execute_pipeline(node, [("KV.GET", key) for key in KEYS] * 5)
        for index in range(get_option("--siblings", 1)):
            cluster.execute_pipeline("n0", [("KV.PUT", key, "1", "WRITER", f"{index:036}", "SEQ", 1) for key in KEYS])
        time.sleep(6)
        readers = multiprocessing.Process(target=lambda: asyncio.run(run_readers(cluster.ports["n0"])))
        readers.start()
        with WriteProbe(lambda: cluster.open_connection("n0")) as probe:
            readers.join()
        log_message(f"writes: {probe.describe_result()}")
        failures = [f"{probe.count_failures()} writes failed"] if probe.count_failures() else []
        median_ms = probe.get_percentile_ms(0.5)
        return failures + ([f"the median write took {median_ms} ms"] if median_ms > MAX_MEDIAN_MS else [])


run_main(run_scenario)
