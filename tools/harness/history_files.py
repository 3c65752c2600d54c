"""Shared code of the storage reproducers: small volumes, history keys and run files."""
import collections
import contextlib
import shutil
import subprocess
import time

from .cluster import Cluster
from .scenario import execute_commands, require_precondition

NODE_NAMES = ["n0", "n1", "n2"]
TTL_S = 30 * 86400


class SmallVolumeCluster(Cluster):
    """A volume of under 1 GiB raises DISK_FULL even when it is empty, so is_healthy ignores that code."""

    def is_healthy(self, node="n0"):
        return set(self.get_failed_checks(node)) <= {"DISK_FULL"} and self.get_metric(node, "weir_ring_transfers") == 0


@contextlib.contextmanager
def mount_volumes(cluster, volume_mib, names=NODE_NAMES):
    """Mount a tmpfs of volume_mib at each data directory, and select the default settings and JVM options."""
    cluster.use_default_configuration()
    with contextlib.ExitStack() as mounts:
        for name in names:
            path = cluster.directory / name
            path.mkdir()
            result = subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={volume_mib}m", "tmpfs", path])
            require_precondition(result.returncode == 0, f"cannot mount a tmpfs for {name}")
            mounts.callback(subprocess.run, ["umount", "--lazy", path])
        yield


def get_free_mib(cluster, names=NODE_NAMES):
    return [shutil.disk_usage(cluster.directory / name).free >> 20 for name in names]


def list_run_files(cluster, node):
    return sorted((cluster.get_data_directory(node) / "store" / "segments").glob("*.runs"))


def get_store_mib(cluster, node):
    """Return the MiB of the node's store by file suffix, with the index and the change log by directory."""
    sizes = collections.Counter()
    for path in (cluster.get_data_directory(node) / "store").rglob("*"):
        with contextlib.suppress(OSError):
            if path.is_file():
                sizes[path.suffix if path.parent.name == "segments" else path.parent.name] += path.stat().st_size
    return {name: size >> 20 for name, size in sorted(sizes.items()) if size >> 20}


def build_history_put(key, value, sequence=1, ttl_s=TTL_S):
    return ("KV.PUT", key, value, "WRITER", "gateway", "SEQ", sequence, "TTL", ttl_s)


def execute_until_acknowledged(port, commands, timeout_s):
    """Repeat the refused commands. Return those that are still refused after timeout_s."""
    deadline = time.monotonic() + timeout_s
    while commands and time.monotonic() < deadline:
        replies = execute_commands(port, commands)
        commands = [command for command, reply in zip(commands, replies) if reply not in ("OK", "HINTED")]
        time.sleep(0.5 if commands else 0)
    return commands


def fill_volumes(port, build_entry, timeout_s):
    """Write build_entry(index) for rising indexes until 6 batches in a row are mostly refused. Return the stored keys."""
    stored_keys = []
    refused_batch_count = first_index = 0
    deadline = time.monotonic() + timeout_s
    while refused_batch_count < 6:
        require_precondition(time.monotonic() < deadline, f"the volumes are not full after {timeout_s} s")
        entries = [build_entry(index) for index in range(first_index, first_index + 1000)]
        first_index += len(entries)
        replies = execute_commands(port, [build_history_put(*entry) for entry in entries], len(entries))
        keys = [entry[0] for entry, reply in zip(entries, replies) if reply in ("OK", "HINTED")]
        stored_keys += keys
        refused_batch_count = refused_batch_count + 1 if len(keys) < len(entries) / 2 else 0
        time.sleep(1 if refused_batch_count else 0)
    return stored_keys
