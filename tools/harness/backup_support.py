"""Shared functions of the backup, restore and replication scripts."""
import json
import os
import signal
import subprocess
import time

from .scenario import LAUNCHER, count_reply_codes, log_message, require_precondition


class Link:
    """One `weir replication run` process. On exit it is killed."""

    def __init__(self, source, target, name="link", options=()):
        self.source, self.target, self.options = source, target, options
        self.directory = source.directory / name
        self.log_path = source.directory / f"{name}.log"
        self.process = None

    def __enter__(self):
        return self

    def __exit__(self, *_exception):
        self.kill_process()

    def start_process(self):
        command = [LAUNCHER, "replication", "run", "--dir", self.directory, *map(str, self.options)]
        command += ["--host", self.source.get_seeds(), "--target", self.target.get_seeds()]
        environment = {"WEIR_TARGET_OPERATOR_PASSWORD": os.environ.get("WEIR_OPERATOR_PASSWORD", ""), **os.environ}
        with open(self.log_path, "ab") as log_file:
            self.process = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file, env=environment
            )

    def kill_process(self):
        if self.process and self.process.poll() is None:
            self.process.send_signal(signal.SIGKILL)
            self.process.wait()

    def run_wait(self, timeout_s=60):
        """Return (exit status, output) of `weir replication wait`."""
        return run_weir("replication", "wait", "--dir", self.directory, "--timeout", timeout_s)

    def require_wait(self, timeout_s=60):
        exit_status, output = self.run_wait(timeout_s)
        require_precondition(exit_status == 0, f"replication wait exited with {exit_status}: {output}")

    def get_status(self):
        return json.loads(run_weir("replication", "status", "--dir", self.directory, "--json")[1])


def run_weir(*arguments, timeout_s=None):
    """Return (exit status, output). The exit status is None if timeout_s passed."""
    try:
        result = subprocess.run(
            [LAUNCHER, *map(str, arguments)],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            timeout=timeout_s,
        )
        return result.returncode, result.stdout.decode(errors="replace").strip()
    except subprocess.TimeoutExpired as error:
        return None, (error.stdout or b"").decode(errors="replace").strip()


def execute_batches(cluster, node, commands, batch_size=200):
    replies = []
    with cluster.open_connection(node) as connection:
        for offset in range(0, len(commands), batch_size):
            replies += connection.execute_pipeline(commands[offset : offset + batch_size])
    return replies


def write_until_acknowledged(cluster, node, commands, expected_replies=("OK",), timeout_s=40):
    """Repeat the commands that got another reply.

    Return (key, value) for each attempt of a KV.PUT without a WRITER that got UNAVAILABLE, which may add a sibling.
    """
    deadline, unknown_writes = time.monotonic() + timeout_s, []
    while True:
        replies = execute_batches(cluster, node, commands)
        unknown_writes += [
            (command[1], command[2].encode())
            for command, reply in zip(commands, replies)
            if command[0] == "KV.PUT" and "WRITER" not in command[3:] and reply.startswith("UNAVAILABLE")
        ]
        commands = [command for command, reply in zip(commands, replies) if reply not in expected_replies]
        if not commands:
            return unknown_writes
        log_message(f"repeating {len(commands)} writes after the replies {count_reply_codes(replies)}")
        require_precondition(
            time.monotonic() < deadline, f"writes got {count_reply_codes(replies)}, expected {expected_replies}"
        )
        time.sleep(0.3)


def read_replies(cluster, node, keys, timeout_s=40):
    """Return {key: reply of KV.GET}, and repeat the reads that fail."""
    results, deadline = {}, time.monotonic() + timeout_s
    while True:
        keys = [key for key in keys if key not in results]
        replies = execute_batches(cluster, node, [("KV.GET", key) for key in keys])
        results.update({key: reply for key, reply in zip(keys, replies) if not isinstance(reply, str)})
        errors = [reply for reply in replies if isinstance(reply, str)]
        if not errors:
            return results
        require_precondition(time.monotonic() < deadline, f"{len(errors)} reads failed: {errors[0]}")
        time.sleep(0.5)


def read_values(cluster, node, keys):
    """Return {key: sorted values}."""
    return {key: sorted(sibling[0] for sibling in reply[1]) for key, reply in read_replies(cluster, node, keys).items()}


def omit_unknown_writes(values, expected, unknown_writes):
    """Return `values` without one surplus sibling for each (key, value) in unknown_writes."""
    remaining = {key: list(siblings) for key, siblings in values.items()}
    for key, value in unknown_writes:
        if remaining[key].count(value) > expected[key].count(value):
            remaining[key].remove(value)
    return remaining


def compare_values(label, actual, expected):
    """Both arguments are {key: sorted values}. Return a list with at most one failure."""
    keys = [key for key in expected if actual[key] != expected[key]]
    log_message(f"{label}: {len(keys)} of {len(expected)} keys differ")
    if not keys:
        return []
    return [
        f"{label}: {len(keys)} of {len(expected)} keys differ; {keys[0]} has {actual[keys[0]]}, expected {expected[keys[0]]}"
    ]
