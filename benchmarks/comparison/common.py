"""Types and process helpers that both systems' measurements use."""

import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Optional

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
NODE_COUNT = 6
CPUS_PER_NODE = 2
CLIENT_CPU_COUNT = 4
WORKLOADS = ("latest", "history")
KEY_COUNT = 1_000_000
VALUE_BYTES = 1024
WRITES_PER_READ = 10
HEALTHY_SECONDS = 60
FAULT_SECONDS = 60


@dataclass
class Measurement:
    """Writes in one interval. Misses rank slowest; a percentile that falls on one is None."""

    seconds: float
    accepted_writes: int
    missed_writes: int
    p50_ms: Optional[float]
    p99_ms: Optional[float]
    server_cpu_seconds: Optional[float] = None
    client_cpu_seconds: Optional[float] = None


@dataclass
class Trial:
    """One closed-loop run with `concurrency` writes in flight."""

    workload: str
    concurrency: int
    writes: Measurement


@dataclass
class Phase:
    """One phase of the open-loop run."""

    name: str
    writes: Measurement
    writes_by_second: list[Measurement]


def log_progress(message):
    print(time.strftime("%H:%M:%S"), message, file=sys.stderr, flush=True)


def run_command(*arguments, timeout_seconds=600, check=True, **keywords):
    return subprocess.run([str(argument) for argument in arguments], check=check, timeout=timeout_seconds, **keywords)
