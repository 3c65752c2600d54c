#!/usr/bin/env python3
"""The example map must not serve the fleet's positions under a foreign host name, as a node does not (promise G11).

examples/node/map.js holds the cluster's password and asks browsers for none. After DNS rebinding, another site's page
reaches it with that site's name in `Host`. This script sends such a request to the map on loopback.
Needs node, and ioredis in examples/node or NODE_PATH. Run it from the project root.

--control  sends the same request to a node without a password.
"""
import os
import socket
import subprocess

from harness.cluster import Cluster
from harness.guards_cluster import READ_ONLY_PASSWORD, SecuredCluster
from harness.resp import HOST
from harness.scenario import IS_CONTROL, log_message, require_precondition, run_main


def request_stream(port, path):
    received = b""
    with socket.create_connection((HOST, port), 10) as client:
        client.sendall(f"GET {path} HTTP/1.1\r\nHost: other.test:{port}\r\nConnection: close\r\n\r\n".encode())
        while b"data: " not in received and (chunk := client.recv(65536)):
            received += chunk
    log_message(f"{received[:12]!r} ... {received[-110:]!r}")
    return ["a request for the host other.test got the positions"] if received.startswith(b"HTTP/1.1 200") else []


def run_scenario():
    with Cluster() if IS_CONTROL else SecuredCluster(is_small=True) as cluster:
        cluster.form_cluster(3)
        cluster.execute_command("n0", "KV.PUT", "vehicle:17:position", '{"latitude":52.52,"longitude":13.4}')
        if IS_CONTROL:
            return request_stream(cluster.ports["n0"] + 1, "/v1/changes?cursor=START")
        port = cluster.base_port + 38
        command = ["node", "examples/node/map.js", "%s:%d" % cluster.get_address("n0"), str(port)]
        server = subprocess.Popen(
            command, env={**os.environ, "WEIR_PASSWORD": READ_ONLY_PASSWORD}, stdout=subprocess.PIPE
        )
        try:
            require_precondition(server.stdout.readline().startswith(b"open "), "map.js did not start")
            return request_stream(port, "/positions")
        finally:
            server.kill()
            server.wait()


run_main(run_scenario)
