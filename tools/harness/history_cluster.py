"""A namespace cluster with settings, one /dev/shm and one wall-clock offset for each node. Needs root and gcc."""
import os
import shutil
import struct
import sys
import time
from pathlib import Path

from .namespaces import NamespaceCluster, run_shell
from .scenario import record_fault, require_precondition
from .storage_clocks import compile_clock_library


def get_values(reply):
    """Return the sorted values of a KV.GET reply, or the error text."""
    return reply if isinstance(reply, str) else sorted(sibling[0].decode() for sibling in reply[1])


class FaultCluster(NamespaceCluster):
    """Call enter_private_namespaces first: this class mounts a tmpfs on /dev/shm."""

    def __init__(self, node_count, partition_count=32, settings=None):
        assert os.environ.get("NAMESPACE_OWNER_PID") == str(os.getpid()), "not in a private mount namespace"
        super().__init__(node_count, partition_count, settings)
        self.suspension_times = {}
        run_shell("mount -t tmpfs tmpfs /dev/shm")
        self.library_path = self.directory / "clock_offset.so"
        compile_clock_library(self.library_path)

    def get_offset_path(self, index):
        path = self.directory / f"n{index}.offset"
        if not path.exists():
            path.write_bytes(bytes(16))
        return path

    def set_clock_offset(self, index, offset_s):
        record_fault()
        with open(self.get_offset_path(index), "r+b") as offset_file:
            offset_file.write(offset_s.to_bytes(8, sys.byteorder, signed=True))

    def suspend_host(self, index):
        self.pause_node(index)
        os.waitid(os.P_PID, self.processes[index].pid, os.WSTOPPED)
        self.suspension_times[index] = time.monotonic()

    def resume_host(self, index, pauses_wall_clock=False):
        """Hide the whole seconds of the suspension from the monotonic clock."""
        pause_s = int(time.monotonic() - self.suspension_times.pop(index))
        with open(self.get_offset_path(index), "r+b") as offset_file:
            wall_offset_s, monotonic_offset_s = struct.unpack("qq", offset_file.read())
            offset_file.seek(0)
            wall_offset_s -= pause_s if pauses_wall_clock else 0
            offset_file.write(struct.pack("qq", wall_offset_s, monotonic_offset_s - pause_s))
        self.resume_node(index)

    def remove_evidence(self, index):
        """Empty a stopped node's /dev/shm, as a reboot does."""
        shutil.rmtree(f"/dev/shm/host{index}", ignore_errors=True)

    def prepare_host(self, index):
        Path(f"/dev/shm/host{index}").mkdir(exist_ok=True)
        temporary_directory = self.directory / f"tmp{index}"
        shutil.rmtree(temporary_directory, ignore_errors=True)
        temporary_directory.mkdir()
        self.command_prefixes[index] = [
            *self.get_namespace_prefix(index),
            "unshare",
            "--mount",
            "sh",
            "-ec",
            f'mount --bind /dev/shm/host{index} /dev/shm; exec "$@"',
            "sh",
        ]
        self.environments[index].update(
            WEIR_JAVA_OPTS=f"-Djava.io.tmpdir={temporary_directory}",
            LD_PRELOAD=str(self.library_path),
            CLOCK_OFFSET_FILE=str(self.get_offset_path(index)),
        )

    def write_acknowledged(self, index, *command):
        reply = self.execute_command(index, *command)
        require_precondition(reply in ("OK", "HINTED"), f"{command[:3]} got {reply}")
        return reply

    def read_key(self, index, key):
        reply = self.execute_command(index, "KV.GET", key)
        require_precondition(not isinstance(reply, str), f"KV.GET {key} got {reply}")
        return reply
