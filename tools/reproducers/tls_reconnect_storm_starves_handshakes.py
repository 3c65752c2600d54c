#!/usr/bin/env python3
"""A node computes TLS handshakes for clients that have disconnected, so a reconnect storm sustains itself.

1,500 clients (--clients) connect to one node at once. Each has a connect timeout of 2 s, retries after a random delay
of up to 1 s, writes one key and keeps its connection. The fault is present if they have not all connected within
three times the duration that the node's measured handshake rate requires, and at least 60 s.

--control connects the same clients 20 at a time. --key-bits selects the RSA key size.
Needs openssl, about 5 GiB of memory and a file descriptor limit of four times the client count.
"""
import argparse
import asyncio
import collections
import random
import resource
import ssl
import subprocess
import time

from harness.cluster import Cluster
from harness.resp import HOST, encode_command
from harness.scenario import build_put, log_message, require_precondition, run_main, wait_until

CALIBRATION_CLIENT_COUNT = 400
CALIBRATION_CONCURRENCY = 20


def enable_tls(cluster, key_bits):
    """Create a self-signed certificate for all nodes and return its path."""
    certificate_path, key_path = cluster.directory / "node.pem", cluster.directory / "node.key"
    subprocess.run(
        [
            "openssl",
            "req",
            "-x509",
            "-newkey",
            f"rsa:{key_bits}",
            "-nodes",
            "-keyout",
            key_path,
            "-out",
            certificate_path,
            "-subj",
            "/CN=node",
            "-days",
            "365",
            "-addext",
            f"subjectAltName=IP:{HOST}",
        ],
        check=True,
        capture_output=True,
    )
    cluster.settings += [
        f"tls.certificate_file={certificate_path}",
        f"tls.key_file={key_path}",
        f"tls.trust_file={certificate_path}",
    ]
    return certificate_path


async def connect_and_write(port, tls_context, key):
    """Return the stream writer of a connection whose first write was acknowledged."""
    reader, writer = await asyncio.open_connection(HOST, port, ssl=tls_context)
    try:
        writer.write(encode_command(build_put(key, value_bytes=100)))
        reply = await reader.readline()
        if not reply.startswith(b"+"):
            raise ConnectionError(f"KV.PUT {key} got {reply!r}")
    except BaseException:
        writer.transport.abort()
        raise
    return writer


async def connect_clients(port, tls_context, client_count, concurrency, connect_timeout_s, duration_s):
    """Return (connected client count, elapsed seconds, failed attempts by exception type)."""
    writers, error_counts, semaphore = [], collections.Counter(), asyncio.Semaphore(concurrency)

    async def run_client(index):
        async with semaphore:
            while True:
                try:
                    async with asyncio.timeout(connect_timeout_s):
                        writers.append(await connect_and_write(port, tls_context, f"gateway:{index}"))
                    return
                except OSError as error:
                    error_counts[type(error).__name__] += 1
                    await asyncio.sleep(random.random())

    start_time = time.monotonic()
    pending = {asyncio.create_task(run_client(index)) for index in range(client_count)}
    while pending and (remaining_s := start_time + duration_s - time.monotonic()) > 0:
        _, pending = await asyncio.wait(pending, timeout=min(10, remaining_s))
        log_message(f"{len(writers)} of {client_count} clients connected; failed attempts: {dict(error_counts)}")
    elapsed_s = time.monotonic() - start_time
    for task in pending:
        task.cancel()
    for writer in writers:
        writer.transport.abort()
    return len(writers), elapsed_s, dict(error_counts)


def run_scenario():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--control", action="store_true")
    parser.add_argument("--key-bits", type=int, default=4096)
    parser.add_argument("--clients", type=int, default=1500)
    parser.add_argument("--connect-timeout", type=float, default=2)
    options = parser.parse_args()
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    require_precondition(
        hard_limit >= 4 * options.clients, f"RLIMIT_NOFILE={hard_limit} is below {4 * options.clients}"
    )
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    # The default allocates 256 KiB per connection attempt, which would make this client the bottleneck.
    asyncio.sslproto.SSLProtocol.max_size = 16384
    with Cluster() as cluster:
        cluster.use_default_configuration()
        certificate_path = enable_tls(cluster, options.key_bits)
        tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        tls_context.load_verify_locations(certificate_path)
        for index in range(3):
            cluster.assign_port(f"n{index}", index)
        for name in cluster.ports:
            cluster.start_node(name)

        def run_cli(*arguments):
            return cluster.run_cli("n0", *arguments, "--trust-file", certificate_path)[0] == 0

        require_precondition(
            wait_until(lambda: run_cli("cluster", "init", "--expect-nodes", 3, "--partitions", 32), 60)
            and wait_until(lambda: run_cli("status"), 60),
            "the cluster did not become healthy",
        )
        port = cluster.ports["n0"]
        connected_count, elapsed_s, _ = asyncio.run(
            connect_clients(port, tls_context, CALIBRATION_CLIENT_COUNT, CALIBRATION_CONCURRENCY, 60, 60)
        )
        require_precondition(
            connected_count == CALIBRATION_CLIENT_COUNT, f"calibration connected {connected_count} clients"
        )
        handshake_rate = connected_count / elapsed_s
        duration_s = max(60, 3 * options.clients / handshake_rate)
        log_message(f"the node completes {handshake_rate:.0f} handshakes/s")
        concurrency = CALIBRATION_CONCURRENCY if options.control else options.clients
        connected_count, _, error_counts = asyncio.run(
            connect_clients(port, tls_context, options.clients, concurrency, options.connect_timeout, duration_s)
        )
        if connected_count == options.clients:
            return []
        return [
            f"{connected_count} of {options.clients} clients connected in {duration_s:.0f} s, although the node "
            f"completes {handshake_rate:.0f} handshakes/s; failed attempts: {error_counts}"
        ]


run_main(run_scenario)
