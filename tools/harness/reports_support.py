"""Child processes and request helpers for the scenarios that come from public bug reports."""
import os
import signal
import subprocess
import sys
import time

from .scenario import LAUNCHER, count_reply_codes, require_precondition


class ChildProcess:
    """One `weir` process whose output goes to log_path. On exit it is killed."""

    def __init__(self, log_path, arguments, environment=()):
        self.log_path, self.arguments, self.environment = log_path, arguments, dict(environment)
        self.start_process()

    def __enter__(self):
        return self

    def __exit__(self, *_exception):
        self.stop_process()

    def start_process(self):
        with open(self.log_path, "ab") as log_file:
            self.process = subprocess.Popen(
                [LAUNCHER, *map(str, self.arguments)],
                env={**os.environ, **self.environment},
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
            )

    def stop_process(self, signal_number=signal.SIGKILL):
        if self.process.poll() is None:
            self.process.send_signal(signal_number)
        return self.process.wait()

    def is_running(self):
        return self.process.poll() is None

    def read_log(self):
        return self.log_path.read_text(errors="replace")


def execute_batches(connection, commands, batch_size=200):
    replies = []
    for offset in range(0, len(commands), batch_size):
        replies += connection.execute_pipeline(commands[offset : offset + batch_size])
    return replies


def write_until_ok(cluster, node, commands, batch_size=200, timeout_s=60):
    """Repeat the commands that did not get OK. They must be safe to repeat."""
    deadline = time.monotonic() + timeout_s
    while True:
        with cluster.open_connection(node) as connection:
            replies = execute_batches(connection, commands, batch_size)
        commands = [command for command, reply in zip(commands, replies) if reply != "OK"]
        if not commands:
            return
        require_precondition(time.monotonic() < deadline, f"writes got {count_reply_codes(replies)}, expected OK")
        time.sleep(0.3)


def read_replies(cluster, node, keys, timeout_s=60):
    """Return {key: reply of KV.GET}, and repeat the reads that fail."""
    results, deadline = {}, time.monotonic() + timeout_s
    while True:
        keys = [key for key in keys if key not in results]
        with cluster.open_connection(node) as connection:
            replies = execute_batches(connection, [("KV.GET", key) for key in keys])
        results.update({key: reply for key, reply in zip(keys, replies) if not isinstance(reply, str)})
        errors = [reply for reply in replies if isinstance(reply, str)]
        if not errors:
            return results
        require_precondition(time.monotonic() < deadline, f"{len(errors)} reads failed: {errors[0]}")
        time.sleep(0.5)


def read_values(cluster, node, keys):
    """Return {key: sorted values}."""
    return {key: sorted(sibling[0] for sibling in reply[1]) for key, reply in read_replies(cluster, node, keys).items()}


def count_absent_keys(cluster, node, keys):
    return sum(not values for values in read_values(cluster, node, keys).values())


def enter_network_namespace():
    """Re-execute this script in a private network namespace, whose loopback device it may change."""
    if "IS_IN_NETWORK_NAMESPACE" not in os.environ:
        user_options = [] if os.geteuid() == 0 else ["--user", "--map-root-user"]
        environment = {**os.environ, "IS_IN_NETWORK_NAMESPACE": "1"}
        os.execvpe("unshare", ["unshare", *user_options, "--net", sys.executable, *sys.argv], environment)
    run_shell("ip link set lo up")


def run_shell(command):
    return subprocess.run(command, shell=True, check=True, capture_output=True, text=True).stdout


def limit_bandwidth(field, ports, rate):
    """Limit the packets whose `field` (sport or dport) is one of `ports` to `rate` together."""
    assert "IS_IN_NETWORK_NAMESPACE" in os.environ, "not in a private network namespace"
    run_shell("ip link set lo mtu 1500 gso_max_segs 1")
    run_shell("tc qdisc add dev lo root handle 1: htb default 1")
    run_shell("tc class add dev lo parent 1: classid 1:1 htb rate 20gbit")
    run_shell(f"tc class add dev lo parent 1: classid 1:2 htb rate {rate}")
    run_shell("tc qdisc add dev lo parent 1:2 pfifo limit 20")
    for port in ports:
        run_shell(f"tc filter add dev lo parent 1: protocol ip u32 match ip {field} {port} 0xffff flowid 1:2")
