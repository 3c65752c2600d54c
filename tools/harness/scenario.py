"""Key helpers and the entry point of every reproducer."""
import collections
import contextlib
import os
import random
import signal
import socket
import subprocess
import sys
import threading
import time
import traceback
from pathlib import Path

from .resp import HOST, Connection

LAUNCHER = str(Path("bin/weir").resolve())
PORT_COUNT = 40
IS_CONTROL = "--control" in sys.argv
START_TIME = time.monotonic()
FAULT_INJECTED = threading.Event()


class PreconditionError(Exception):
    """The scenario reached no verdict. After a fault that may be a bug, so it has another exit status."""

    def __init__(self, message):
        super().__init__(message)
        self.is_after_fault = FAULT_INJECTED.is_set()


def record_fault():
    """Mark the end of the scenario's set-up. Each signal to a process does that too."""
    FAULT_INJECTED.set()


def record_signal(event, _arguments):
    if event in ("os.kill", "os.killpg"):
        record_fault()


def log_message(message):
    print(f"[{time.monotonic() - START_TIME:6.1f} s] {message}", flush=True)


def wait_until(predicate, timeout_s, interval_s=0.5):
    """Return whether predicate became true within timeout_s. An OSError counts as false."""
    deadline = time.monotonic() + timeout_s
    while True:
        with contextlib.suppress(OSError):
            if predicate():
                return True
        if time.monotonic() >= deadline:
            return False
        time.sleep(interval_s)


def require_precondition(condition, message):
    if not condition:
        raise PreconditionError(message)


def find_base_port():
    """Return $BASE_PORT, or else the first of PORT_COUNT free loopback ports."""
    if "BASE_PORT" in os.environ:
        return int(os.environ["BASE_PORT"])
    for base_port in random.sample(range(10000, 30000, 100), 100):
        with contextlib.suppress(OSError), contextlib.ExitStack() as sockets:
            for port in range(base_port, base_port + PORT_COUNT):
                sockets.enter_context(socket.socket()).bind((HOST, port))
            return base_port
    raise PreconditionError(f"no range of {PORT_COUNT} free loopback ports")


def execute_commands(port, commands, batch_size=200):
    with Connection(port) as connection:
        batches = (commands[offset : offset + batch_size] for offset in range(0, len(commands), batch_size))
        return [reply for batch in batches for reply in connection.execute_pipeline(batch)]


def build_value(key, sequence=1, value_bytes=1000):
    return f"{key}/{sequence}/".encode().ljust(value_bytes, b"x")


def build_put(key, sequence=1, ttl_s=None, value_bytes=1000):
    command = ("KV.PUT", key, build_value(key, sequence, value_bytes), "WRITER", "gateway", "SEQ", sequence)
    return command + (("TTL", ttl_s) if ttl_s else ())


def count_reply_codes(replies):
    return dict(collections.Counter(reply.partition(" ")[0] for reply in replies))


def write_keys(port, keys, **put_options):
    """Write each key once and return {reply code: count}."""
    return count_reply_codes(execute_commands(port, [build_put(key, **put_options) for key in keys]))


def read_keys(port, keys, command="KV.GET", sequence=1):
    """Return the number of keys by result: present, absent, mismatch, or an error code."""
    counts = collections.Counter()
    for key, reply in zip(keys, execute_commands(port, [(command, key) for key in keys])):
        if isinstance(reply, str):
            counts[reply.partition(" ")[0]] += 1
        elif not reply[1]:
            counts["absent"] += 1
        else:
            is_expected = len(reply[1]) == 1 and reply[1][0][0].startswith(f"{key}/{sequence}/".encode())
            counts["present" if is_expected else "mismatch"] += 1
    return dict(counts)


def build_keys(prefix, key_count):
    return [f"{prefix}:{index}" for index in range(key_count)]


def build_product():
    """The launcher builds the project if a source file is newer than the jar."""
    require_precondition(os.access(LAUNCHER, os.X_OK), "no executable bin/weir; run this script from the project root")
    subprocess.run([LAUNCHER, "--version"], stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, check=True)


def run_main(scenario):
    """Run scenario, which returns a list of failures. README.md lists the exit statuses."""
    sys.addaudithook(record_signal)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        build_product()
        failures = scenario()
    except PreconditionError as error:
        print(f"{'ABORTED' if error.is_after_fault else 'INCONCLUSIVE'}: {error}")
        sys.exit(4 if error.is_after_fault else 2)
    except Exception as error:
        traceback.print_exc()
        print(f"ERROR: {error!r}")
        sys.exit(3)
    print("\n".join(f"FAIL: {failure}" for failure in failures) or "PASS")
    sys.exit(1 if failures else 0)
