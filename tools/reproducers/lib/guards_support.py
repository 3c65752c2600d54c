"""A proxy fixture and a write probe for the scripts in this directory."""
import collections
import os
import signal
import subprocess
import sys
import threading
import time

from .connection import Connection
from .harness import HOST, build_put, count_reply_codes, require_precondition, wait_until


class Proxy:
    """One `weir proxy` process with the default JVM options, and the passwords of a SecuredCluster."""

    def __init__(self, cluster, settings=()):
        self.cluster = cluster
        self.port = cluster.base_port + 38
        self.log_path = cluster.directory / "proxy.log"
        command = [cluster.launcher, "proxy", "--listen", f"{HOST}:{self.port}", "--host", cluster.get_seeds()]
        command += ["--password-file", cluster.directory / "password"]
        for setting in [f"auth.read_only_password_file={cluster.directory / 'read_only_password'}", *settings]:
            command += ["--set", setting]
        environment = {name: value for name, value in os.environ.items() if name != "WEIR_FOOTPRINT"}
        environment.update(cluster.cli_environment)
        with open(self.log_path, "ab") as log_file:
            self.process = subprocess.Popen(
                command, env=environment, stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file
            )
        require_precondition(
            wait_until(self.answers_ping, 40, 0.1), f"no PONG from the proxy: {self.read_log()[-500:]}"
        )

    def __enter__(self):
        return self

    def __exit__(self, *_exception):
        self.process.send_signal(signal.SIGKILL)
        self.process.wait()

    def open_connection(self, password=None, timeout_s=15):
        return Connection(self.port, timeout_s, HOST, password or self.cluster.password, self.cluster.tls_context)

    def answers_ping(self):
        with self.open_connection() as connection:
            return connection.execute_command("PING") == "PONG"

    def read_log(self):
        return self.log_path.read_text(errors="replace")


class WriteProbe:
    """Writes 1 KB with a WRITER every 20 ms on one connection, and records reply codes and latencies."""

    def __init__(self, open_connection):
        self.open_connection = open_connection
        self.code_counts = collections.Counter()
        self.latencies_ms = []
        self.stop_event = threading.Event()
        self.thread = threading.Thread(target=self.send_writes, daemon=True)

    def __enter__(self):
        self.thread.start()
        return self

    def __exit__(self, *_exception):
        self.stop_event.set()
        self.thread.join()

    def send_writes(self):
        try:
            with self.open_connection() as connection:
                while not self.stop_event.wait(0.02):
                    start_s = time.monotonic()
                    reply = connection.execute_command(*build_put(f"probe:{time.time_ns()}"))
                    self.latencies_ms.append((time.monotonic() - start_s) * 1000)
                    self.code_counts[reply.partition(" ")[0]] += 1
        except OSError as error:
            self.code_counts[type(error).__name__] += 1

    def count_failures(self):
        return sum(count for code, count in self.code_counts.items() if code not in ("OK", "HINTED"))

    def get_percentile_ms(self, fraction):
        ordered = sorted(self.latencies_ms) or [0]
        return round(ordered[min(len(ordered) - 1, int(fraction * len(ordered)))])

    def describe_result(self):
        p50_ms, p99_ms, max_ms = map(self.get_percentile_ms, (0.5, 0.99, 1))
        return f"{dict(self.code_counts)}, p50 {p50_ms} ms, p99 {p99_ms} ms, max {max_ms} ms"


def get_option(name, default):
    return int(sys.argv[sys.argv.index(name) + 1]) if name in sys.argv else default


def load_keys(cluster, node, keys, value_bytes=1000):
    for offset in range(0, len(keys), 500):
        commands = [build_put(key, value_bytes=value_bytes) for key in keys[offset : offset + 500]]
        is_stored = wait_until(
            lambda: set(count_reply_codes(cluster.execute_pipeline(node, commands))) <= {"OK", "HINTED"}, 20
        )
        require_precondition(is_stored, f"the writes through {node} failed for 20 s")
