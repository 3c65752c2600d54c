#!/usr/bin/env python3
"""A client that closes its sending side over TLS 1.2 must get its outstanding replies (lead J-29, promise P8).

The client sends 200 writes, then a close_notify alert and a FIN, and reads until the node closes.
TLS 1.2 lets the receiver of that alert discard its pending output, so a documented exception is a fix too.
Run it from the project root.

--fin-only  sends no close_notify alert.
--control   uses TLS 1.3.
"""
import contextlib
import socket
import ssl
import sys

from lib.guards_cluster import CLIENT_PASSWORD, SecuredCluster
from lib.guards_tls import enable_tls
from lib.harness import HOST, IS_CONTROL, build_keys, build_put, encode_command, log_message, run_main

KEYS = build_keys("vehicle", 200)


def run_scenario():
    with SecuredCluster(is_small=True) as cluster:
        enable_tls(cluster)
        cluster.form_cluster(3)
        context = ssl.create_default_context(cafile=cluster.directory / "ca.pem")
        context.maximum_version = ssl.TLSVersion.TLSv1_3 if IS_CONTROL else ssl.TLSVersion.TLSv1_2
        incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        session = context.wrap_bio(incoming, outgoing, server_hostname=HOST)
        received = b""
        with socket.create_connection(cluster.get_address("n0"), 10) as client:
            while session.version() is None:
                try:
                    session.do_handshake()
                except ssl.SSLWantReadError:
                    client.sendall(outgoing.read())
                    incoming.write(client.recv(65536))
            version = session.version()
            session.write(b"".join(map(encode_command, [("AUTH", CLIENT_PASSWORD), *map(build_put, KEYS)])))
            if "--fin-only" not in sys.argv:
                with contextlib.suppress(ssl.SSLWantReadError):
                    session.unwrap()
            client.sendall(outgoing.read())
            client.shutdown(socket.SHUT_WR)
            with contextlib.suppress(OSError):
                while chunk := client.recv(65536):
                    incoming.write(chunk)
            with contextlib.suppress(ssl.SSLError):
                while chunk := session.read(65536):
                    received += chunk
        reply_count = max(0, received.count(b"\r\n") - 1)
        stored_count = sum(
            isinstance(reply, bytes) for reply in cluster.execute_pipeline("n0", [("GET", key) for key in KEYS])
        )
        log_message(f"{version}: {reply_count} replies and {stored_count} stored keys for {len(KEYS)} writes")
        return [] if reply_count == len(KEYS) else [f"{len(KEYS) - reply_count} writes got no reply over {version}"]


run_main(run_scenario)
