#!/usr/bin/env python3
"""The four rotation steps of docs/security.md must fail no request that passes through `weir proxy`.

The cluster, the proxy and the application use TLS and a password file, and rotate the password and the CA together.
The application writes all the time, on one lasting connection and on new ones. No request may fail (promises G9 and
X5). Run it from the project root.

As documented, the proxy gets the passwords [new, old] at the start of step 2.
"""
import collections
import os
import ssl
import threading
import time

from harness.clients_support import Proxy, get_reply_code
from harness.guards_cluster import CLIENT_PASSWORD, SecuredCluster
from harness.guards_tls import create_certificate, enable_tls
from harness.resp import Connection
from harness.scenario import build_put, log_message, require_precondition, run_main

NEW_PASSWORD = "client-new-Vb62pq"
STEP_S = 3


class TlsProxy(Proxy):
    def open_connection(self, timeout_s=15):
        return Connection(self.port, timeout_s, self.host, self.cluster.password, self.cluster.tls_context)


class Application(threading.Thread):
    """Uses the current `password` and `tls_context` of the cluster fixture."""

    def __init__(self, proxy):
        super().__init__(daemon=True)
        self.proxy, self.counts, self.is_running = proxy, collections.Counter(), True

    def run(self):
        password = self.proxy.cluster.password
        with self.proxy.open_connection() as lasting_connection:
            while self.is_running:
                time.sleep(0.02)
                try:
                    if password != self.proxy.cluster.password:
                        password = self.proxy.cluster.password
                        lasting_connection.execute_command("AUTH", password)
                    command = build_put("vehicle", time.time_ns())
                    self.counts[get_reply_code(lasting_connection.execute_command(*command))] += 1
                    self.counts[get_reply_code(self.proxy.execute_command(*command))] += 1
                except OSError as error:
                    self.counts[type(error).__name__] += 1

    def finish_step(self, label):
        """Wait for STEP_S, and return the number of failures since the previous call."""
        time.sleep(STEP_S)
        counts, self.counts = self.counts, collections.Counter()
        log_message(f"{label}: {dict(counts)}")
        return sum(counts.values()) - counts["OK"] - counts["HINTED"]


def replace_file(path, *lines):
    path.with_suffix(".tmp").write_text("".join(line + "\n" for line in lines))
    os.rename(path.with_suffix(".tmp"), path)


def run_scenario():
    with SecuredCluster(is_small=True) as cluster:
        enable_tls(cluster)
        cluster.form_cluster(3)
        directory = cluster.directory
        create_certificate(directory, "new-ca", "New Weir CA")
        create_certificate(directory, "new-node", "node", issuer="new-ca")
        old_ca, new_ca = ((directory / name).read_text() for name in ("ca.pem", "new-ca.pem"))
        proxy_password_path, proxy_trust_path = directory / "proxy-password", directory / "proxy-trust.pem"
        replace_file(proxy_password_path, CLIENT_PASSWORD)
        replace_file(proxy_trust_path, old_ca)
        settings = [setting for setting in cluster.settings if setting.startswith("tls.")]
        settings.append(f"auth.password_file={proxy_password_path}")
        prefix = ["env", f"WEIR_TRUST_FILE={proxy_trust_path}"]
        with TlsProxy(cluster, settings=settings, command_prefix=prefix) as proxy:
            application = Application(proxy)
            application.start()
            application.finish_step("warm-up")
            require_precondition(not application.finish_step("baseline"), "requests fail before the rotation")

            replace_file(directory / "password", CLIENT_PASSWORD, NEW_PASSWORD)
            replace_file(directory / "trust.pem", old_ca, new_ca)
            failure_count = application.finish_step("step 1")

            replace_file(proxy_trust_path, old_ca, new_ca)
            replace_file(proxy_password_path, NEW_PASSWORD, CLIENT_PASSWORD)
            failure_count += application.finish_step("step 2, proxy")
            tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            tls_context.load_verify_locations(cadata=old_ca + new_ca)
            cluster.password, cluster.tls_context = NEW_PASSWORD, tls_context
            failure_count += application.finish_step("step 2, application")

            for suffix in ("key", "pem"):
                os.rename(directory / f"new-node.{suffix}", directory / f"node.{suffix}")
            failure_count += application.finish_step("step 3")

            replace_file(directory / "password", NEW_PASSWORD)
            replace_file(directory / "trust.pem", new_ca)
            failure_count += application.finish_step("step 4, nodes")
            replace_file(proxy_password_path, NEW_PASSWORD)
            replace_file(proxy_trust_path, new_ca)
            failure_count += application.finish_step("step 4, proxy")

            for node in ("n0", "n1", "n2"):
                cluster.execute_command(node, "CLIENT", "KILL", "TYPE", "normal")
                failure_count += application.finish_step(f"new TLS connection to {node}")
            application.is_running = False
            application.join()
    return [f"{failure_count} requests failed during the rotation"] if failure_count else []


if __name__ == "__main__":
    run_main(run_scenario)
