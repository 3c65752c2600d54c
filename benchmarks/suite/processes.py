"""Child processes, their CPUs, and waits."""

import os
import subprocess
import sys
import threading
import time
from contextlib import contextmanager

POLL_INTERVAL_SECONDS = 0.1
LOG_TAIL_CHARACTERS = 1200
BUILD_TIMEOUT_SECONDS = 900


class BenchmarkError(Exception):
    """The run cannot produce valid figures."""


def log_progress(message):
    print(time.strftime("%H:%M:%S"), message, file=sys.stderr, flush=True)


def wait_until(description, timeout_seconds, condition):
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            raise BenchmarkError(f"timed out after {timeout_seconds:g} s waiting for {description}")
        time.sleep(POLL_INTERVAL_SECONDS)


@contextmanager
def run_in_background(action):
    """Runs action(stop_event) in a thread. Leaving the block sets the event, joins, and raises the action's error."""
    stop_event, errors = threading.Event(), []

    def run_action():
        try:
            action(stop_event)
        except Exception as error:
            errors.append(error)

    thread = threading.Thread(target=run_action, daemon=True)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()
    if errors:
        raise errors[0]


def repeat_in_background(interval_seconds, action):
    """A context in which action() is called at once, and again interval_seconds after each return."""

    def repeat_action(stop_event):
        while not stop_event.is_set():
            action()
            stop_event.wait(interval_seconds)

    return run_in_background(repeat_action)


def allocate_cpus(cpu_counts, is_shared):
    """Returns one list of allowed CPUs per count: disjoint lists, or all CPUs for each if is_shared."""
    free_cpus = sorted(os.sched_getaffinity(0))
    if is_shared:
        return [free_cpus] * len(cpu_counts)
    if sum(cpu_counts) > len(free_cpus):
        raise BenchmarkError(
            f"this benchmark needs {sum(cpu_counts)} CPUs, but {len(free_cpus)} are allowed; see --help"
        )
    return [[free_cpus.pop(0) for _ in range(count)] for count in cpu_counts]


def create_environment(**variables):
    """The temporary cluster has no passwords, and no build may start during a measurement."""
    inherited = {name: value for name, value in os.environ.items() if name == "WEIR_JAVA_HOME" or name[:5] != "WEIR_"}
    return {**inherited, "WEIR_NO_BUILD": "1", **variables}


def prepare_launchers(generator, server, server_arguments):
    """Builds each checkout if needed. With the argument `train`, it creates the nodes' ahead-of-time cache once."""
    environment = create_environment(WEIR_NO_BUILD=os.environ.get("WEIR_NO_BUILD", ""))
    for command in ([generator, "--version"], [server, *server_arguments]):
        subprocess.run(command, stdout=sys.stderr, env=environment, timeout=BUILD_TIMEOUT_SECONDS, check=True)


class Process(subprocess.Popen):
    """A child that is pinned to cpus and appends its output to log_file."""

    def __init__(self, command, cpus, log_file, environment=None):
        self.log_file = log_file
        pinned_command = ["taskset", "-c", ",".join(map(str, cpus)), *map(str, command)]
        with open(log_file, "ab") as log:
            super().__init__(pinned_command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=environment)

    def kill_and_wait(self):
        self.kill()
        self.wait()

    def create_exit_error(self):
        log_tail = self.log_file.read_text(errors="replace")[-LOG_TAIL_CHARACTERS:]
        return BenchmarkError(f"{self.log_file.stem} exited with status {self.returncode}:\n{log_tail}")

    def require_running(self):
        if self.poll() is not None:
            raise self.create_exit_error()

    def wait_for_success(self, timeout_seconds):
        try:
            if self.wait(timeout_seconds):
                raise self.create_exit_error()
        finally:
            self.kill_and_wait()
