#!/usr/bin/env python3
"""A Java client with TLS must recover after the nodes restart with each other's IP addresses (J12, X8, A9).

Each node advertises a host name and has its own certificate. All nodes restart and get the same addresses in another
order, as containers do. The cluster is healthy and a new client works. The running client finds its old Node object
for each address, and verifies the certificate against the host name that the address had before.

Names are resolved through a private hosts file (-Djdk.net.hosts.file), with the JDK's default cache of 30 s.
Needs openssl. --control keeps the addresses. --plaintext exchanges them without TLS.
"""
import os
import subprocess
import sys
import time

from lib.clients_java import JavaClient
from lib.cluster import Cluster
from lib.guards_tls import create_certificate
from lib.harness import LAUNCHER, log_message, require_precondition, run_main, wait_until

NAMES = ["n0", "n1", "n2"]
USES_TLS = "--plaintext" not in sys.argv
RECOVERY_TIMEOUT_S = 90


def write_hosts_file(cluster, offset):
    (cluster.directory / "hosts").write_text(
        "".join(f"127.0.0.{11 + (index + offset) % 3} {name}.weir.test\n" for index, name in enumerate(NAMES))
    )


def get_address(cluster, name):
    return f"{name}.weir.test:{cluster.base_port}"


def start_nodes(cluster):
    directory = cluster.directory
    for name in NAMES:
        tls_settings = [
            f"tls.certificate_file={directory}/{name}.pem",
            f"tls.key_file={directory}/{name}.key",
            f"tls.trust_file={directory}/ca.pem",
        ]
        seeds = ",".join(get_address(cluster, seed) for seed in NAMES)
        cluster.start_node(name, tls_settings if USES_TLS else [], listen=get_address(cluster, name), seeds=seeds)


def run_until_success(cluster, *arguments):
    command = [LAUNCHER, *arguments, "--host", get_address(cluster, "n0")]
    require_precondition(
        wait_until(lambda: subprocess.run(command, capture_output=True).returncode == 0, 60),
        f"weir {' '.join(arguments)} failed: {cluster.read_log('n0')[-500:]}",
    )


def run_scenario():
    with Cluster() as cluster:
        directory = cluster.directory
        os.environ["JAVA_TOOL_OPTIONS"] = f"-Djdk.net.hosts.file={directory}/hosts"
        if USES_TLS:
            create_certificate(directory, "ca", "Weir CA")
            for name in NAMES:
                create_certificate(directory, name, name, issuer="ca", host=f"DNS:{name}.weir.test")
            os.environ["WEIR_TRUST_FILE"] = f"{directory}/ca.pem"
            driver = sys.modules[JavaClient.__module__]
            driver.DRIVER_SOURCE = driver.DRIVER_SOURCE.replace(
                ".build()", '.trustFile(java.nio.file.Path.of(System.getenv("WEIR_TRUST_FILE"))).build()'
            ).replace("cause.getCode()", "cause.getMessage()")
        write_hosts_file(cluster, 0)
        start_nodes(cluster)
        run_until_success(cluster, "cluster", "init", "--expect-nodes", "3", "--partitions", "32")
        run_until_success(cluster, "status", "--wait", "--timeout", "30")
        seeds = ",".join(get_address(cluster, name) for name in NAMES)
        with JavaClient(directory, seeds) as client:
            require_precondition(
                wait_until(lambda: client.run_operation("put_with_writer", "before", 30) == {"OK": 30}, 20),
                "the writes before the restart failed",
            )
            for name in NAMES:
                cluster.stop_node(name)
            write_hosts_file(cluster, 0 if "--control" in sys.argv else 1)
            start_nodes(cluster)
            run_until_success(cluster, "status", "--wait", "--timeout", "30")
            healthy_time = time.monotonic()
            with JavaClient(directory, seeds) as new_client:
                log_message(
                    f"the cluster is healthy; a new client gets {new_client.run_operation('put_with_writer', 'new', 30)}"
                )
            while time.monotonic() - healthy_time < RECOVERY_TIMEOUT_S:
                counts = client.run_operation("put_with_writer", "after", 30)
                if counts == {"OK": 30}:
                    log_message(f"the running client recovered after {time.monotonic() - healthy_time:.1f} s")
                    return []
                time.sleep(2)
            return [
                f"{RECOVERY_TIMEOUT_S} s after the cluster became healthy, 30 writes of the running client got {counts}"
            ]


if __name__ == "__main__":
    run_main(run_scenario)
