"""Disk faults of one node, through the LD_PRELOAD library in storage_faults.c."""
import mmap
import struct
import subprocess
from pathlib import Path

from .scenario import record_fault

READ, WRITE, SYNC, OPEN, NAME = 1, 2, 4, 8, 16
ALL_OPERATIONS = 31
BLOCK, KILL = -1, -2


class FaultyDisk:
    """Takes effect at the node's next start."""

    def __init__(self, cluster, name):
        library = cluster.directory / "storage_faults.so"
        if not library.exists():
            subprocess.run(
                ["gcc", "-O2", "-w", "-shared", "-fPIC", "-o", library, Path(__file__).with_suffix(".c")], check=True
            )
        control_path = cluster.directory / f"{name}.control"
        control_path.write_bytes(bytes(128))
        with open(control_path, "r+b") as file:
            self.control = mmap.mmap(file.fileno(), 128)
        self.data_directory = cluster.directory / name
        cluster.environments[name].update(
            LD_PRELOAD=str(library), FAULT_DIRECTORY=str(self.data_directory), FAULT_CONTROL=str(control_path)
        )

    def set_fault(self, operation_mask, error_number, probability=1.0, path_part="", delay_us=0):
        record_fault()
        self.clear_fault()
        self.control[4:16] = struct.pack("iii", error_number, int(probability * 1e6), delay_us)
        self.control[24:128] = path_part.encode().ljust(104, b"\0")
        self.control[0:4] = struct.pack("i", operation_mask)

    def extend_fault_to_all_files(self):
        self.control[24] = 0

    def clear_fault(self):
        self.control[0:4] = bytes(4)

    def get_hit_count(self):
        return struct.unpack("q", self.control[16:24])[0]
