"""Starts `weir proxy` beside a cluster fixture, and provides helpers for its clients."""
import collections
import ctypes
import os
import signal
import subprocess
import threading

from .resp import HOST, Connection
from .scenario import require_precondition, wait_until

MAX_VALUE_BYTES = 1 << 20
CLONE_NEWNET = 0x40000000


class Proxy:
    """One `weir proxy` process with the launcher's default JVM options."""

    def __init__(self, cluster, host=HOST, port=None, settings=(), command_prefix=()):
        self.cluster = cluster
        self.host = host
        self.port = port or cluster.base_port + 38
        self.log_path = cluster.directory / f"proxy-{self.port}.log"
        command = [*command_prefix, cluster.launcher, "proxy", "--listen", f"{host}:{self.port}"]
        command += ["--host", cluster.get_seeds()]
        for setting in settings:
            command += ["--set", setting]
        environment = {name: value for name, value in os.environ.items() if name != "WEIR_FOOTPRINT"}
        with open(self.log_path, "ab") as log_file:
            self.process = subprocess.Popen(
                command, env=environment, stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file
            )
        is_ready = wait_until(lambda: self.execute_command("PING") == "PONG", 40, 0.1)
        if not is_ready:
            self.stop_process()
        require_precondition(is_ready, f"the proxy did not answer PING within 40 s: {self.read_log()[-500:]}")

    def __enter__(self):
        return self

    def __exit__(self, *_exception):
        self.stop_process()

    def stop_process(self):
        self.process.send_signal(signal.SIGKILL)
        self.process.wait()

    def open_connection(self, timeout_s=15):
        return Connection(self.port, timeout_s, self.host, self.cluster.password)

    def execute_command(self, *arguments):
        with self.open_connection() as connection:
            return connection.execute_command(*arguments)

    def read_log(self):
        return self.log_path.read_text(errors="replace")


def enter_network_namespace(process_id):
    """Move this thread, and its later threads and children, into the network namespace of process_id."""
    # The router's namespace has no other process, so this descriptor must stay open.
    os.open("/proc/self/ns/net", os.O_RDONLY)
    with open(f"/proc/{process_id}/ns/net") as namespace:
        require_precondition(ctypes.CDLL(None).setns(namespace.fileno(), CLONE_NEWNET) == 0, "setns failed")


def get_reply_code(reply):
    """Return the first word of a status or an error, or VALUE for any other reply."""
    return reply.partition(" ")[0] if isinstance(reply, str) else "VALUE"


def run_threads(function, thread_count):
    """Call function(index) on thread_count threads, and return the sum of the Counters that it returns."""
    results = [collections.Counter() for _ in range(thread_count)]

    def run_function(index):
        try:
            results[index] = function(index)
        except OSError as error:
            results[index] = collections.Counter({type(error).__name__: 1})

    threads = [threading.Thread(target=run_function, args=(index,), daemon=True) for index in range(thread_count)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    return sum(results, collections.Counter())
