"""One unreadable 4 KiB block per node, through an LD_PRELOAD library. No stored byte changes. It needs gcc."""
import mmap
import os
import struct
import subprocess

from .history_files import build_history_put, execute_until_acknowledged, list_run_files
from .scenario import record_fault, require_precondition, wait_until

SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static volatile struct { int64_t inode, offset, hit_count, birth_ns; } *sector;

__attribute__((constructor)) static void map_control_file(void) {
  int descriptor = open(getenv("SECTOR_CONTROL"), O_RDWR);
  sector = mmap(0, sizeof *sector, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  close(descriptor);
}

ssize_t pread64(int descriptor, void *buffer, size_t length, off_t offset) {
  struct stat status;
  if (sector && sector->inode && offset < sector->offset + 4096 && offset + (off_t) length > sector->offset
      && !fstat(descriptor, &status) && status.st_ino == sector->inode) {
    __sync_fetch_and_add(&sector->hit_count, 1);
    errno = EIO;
    return -1;
  }
  return syscall(SYS_pread64, descriptor, buffer, length, offset);
}

int open64(const char *path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  int mode = va_arg(arguments, int);
  va_end(arguments);
  if (flags & O_DIRECT && getenv("REFUSE_DIRECT_IO")) {
    errno = EINVAL;
    return -1;
  }
  return openat(AT_FDCWD, path, flags, mode);
}

int open(const char *path, int flags, ...) __attribute__((alias("open64")));

ssize_t pread(int descriptor, void *buffer, size_t length, off_t offset) {
  return pread64(descriptor, buffer, length, offset);
}
"""


class BadSector:
    """Create it before the node starts. With REFUSE_DIRECT_IO in its environment, the node has no O_DIRECT."""

    def __init__(self, cluster, node):
        library = cluster.directory / "bad_sector.so"
        if not library.exists():
            command = ["gcc", "-O2", "-w", "-shared", "-fPIC", "-x", "c", "-", "-o", library]
            subprocess.run(command, input=SOURCE, text=True, check=True)
        self.link_path = cluster.directory / f"{node}.link"
        control_path = cluster.directory / f"{node}.sector"
        control_path.write_bytes(bytes(32))
        with open(control_path, "r+b") as file:
            self.control = mmap.mmap(file.fileno(), 32)
        cluster.environments[node].update(LD_PRELOAD=str(library), SECTOR_CONTROL=str(control_path))

    def set_block(self, path, fraction):
        """Fail every read that overlaps the block at `fraction` of the file. A hard link prevents inode reuse."""
        record_fault()
        os.link(path, self.link_path)
        status = path.stat()
        self.control[8:16] = struct.pack("q", int(status.st_size * fraction) & -4096)
        self.control[0:8] = struct.pack("q", status.st_ino)

    def clear_block(self):
        self.control[0:8] = bytes(8)

    def get_hit_count(self):
        return struct.unpack("q", self.control[16:24])[0]


def write_history(port, keys):
    commands = [build_history_put(key, f"{key}/1/".encode() + os.urandom(500)) for key in keys]
    require_precondition(not execute_until_acknowledged(port, commands, 30), "some writes were refused for 30 s")


def wait_for_runs(cluster, nodes):
    """Wait until the files of runs exist and have not changed for 10 polls."""
    listings = []

    def is_stable():
        listings.append([list_run_files(cluster, node) for node in nodes])
        return all(listings[-1]) and listings[-10:].count(listings[-1]) == 10

    require_precondition(wait_until(is_stable, 90, 1), "the files of runs did not become stable within 90 s")


def find_run_file(cluster, node, has_values):
    """Return the largest file of values, or of keys. Only a value has the text "/1/" after a key's digits."""
    paths = [path for path in list_run_files(cluster, node) if (path.read_bytes().count(b"/1/") > 20) == has_values]
    return max(paths, key=lambda path: path.stat().st_size)
