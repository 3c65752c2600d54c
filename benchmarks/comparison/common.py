"""The size of the compared clusters, and a process helper."""

import subprocess
from pathlib import Path

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
NODE_COUNT = 6
CPUS_PER_NODE = 2
CLIENT_CPU_COUNT = 8


def run_command(*arguments, timeout_seconds=600, check=True, **keywords):
    return subprocess.run([str(argument) for argument in arguments], check=check, timeout=timeout_seconds, **keywords)
