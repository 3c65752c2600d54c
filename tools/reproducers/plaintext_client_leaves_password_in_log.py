#!/usr/bin/env python3
"""A client that lacks its TLS option must not leave its password in a log (promise G1).

A node and a proxy use TLS and log.level=DEBUG. A RESP client without TLS, and a plain HTTP request with the operator
password, connect to them. No log may contain a secret, as text or in hexadecimal. Run it from the project root.

--info     uses the default log level.
--control  connects with TLS.
"""
import contextlib
import http.client
import sys
import time

from lib.guards_support import Proxy
from lib.connection import Connection
from lib.guards_cluster import CLIENT_PASSWORD, SECRETS, SecuredCluster
from lib.guards_tls import enable_tls
from lib.harness import HOST, IS_CONTROL, log_message, run_main


def run_scenario():
    with SecuredCluster([] if "--info" in sys.argv else ["log.level=DEBUG"], is_small=True) as cluster:
        enable_tls(cluster)
        cluster.form_cluster(3)
        with Proxy(cluster, [setting for setting in cluster.settings if setting.startswith(("tls.", "log."))]) as proxy:
            if not IS_CONTROL:
                cluster.tls_context = None
            for port in (cluster.ports["n0"], proxy.port):
                with contextlib.suppress(OSError, ValueError):
                    Connection(port, 3, HOST, CLIENT_PASSWORD, cluster.tls_context).close()
            with contextlib.suppress(OSError, http.client.HTTPException):
                cluster.send_http("n0", "GET", "/metrics", timeout_s=3)
            time.sleep(2)
            logs = {"the node": cluster.read_log("n0"), "the proxy": proxy.read_log()}
    failures = []
    for source, text in logs.items():
        for name, secret in SECRETS.items():
            lines = [line for line in text.splitlines() if secret in line or secret.encode().hex() in line.lower()]
            if lines:
                log_message(lines[0][:300])
                failures.append(f"the log of {source} has the {name}")
    return failures


run_main(run_scenario)
