"""Data directories on size-limited tmpfs volumes, in a private mount namespace."""
import contextlib
import os
import shutil
import subprocess
import sys
import time

from .scenario import build_keys, build_put, count_reply_codes, execute_commands, record_fault, require_precondition

NODE_NAMES = ["n0", "n1", "n2"]
VOLUME_MIB = 2048
VALUE_BYTES = 16000


def enter_mount_namespace():
    """Re-execute this script in a private mount namespace, so that its tmpfs mounts end with it."""
    if "IS_IN_MOUNT_NAMESPACE" not in os.environ:
        user_options = [] if os.geteuid() == 0 else ["--user", "--map-root-user"]
        os.execvpe(
            "unshare",
            ["unshare", *user_options, "--mount", sys.executable, *sys.argv],
            {**os.environ, "IS_IN_MOUNT_NAMESPACE": "1"},
        )


@contextlib.contextmanager
def mount_volumes(cluster):
    """Mount a tmpfs of VOLUME_MIB at each data directory, and select the default settings and JVM options."""
    cluster.use_default_configuration()
    with contextlib.ExitStack() as mounts:
        for name in NODE_NAMES:
            path = cluster.directory / name
            path.mkdir()
            result = subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={VOLUME_MIB}m", "tmpfs", path])
            require_precondition(result.returncode == 0, f"cannot mount a tmpfs for {name}")
            mounts.callback(subprocess.run, ["umount", "--lazy", path])
        yield


def get_free_mib(cluster):
    return [shutil.disk_usage(cluster.directory / name).free >> 20 for name in NODE_NAMES]


def fill_volumes(port, prefix, timeout_s, refused_keys=None):
    """Write values with a TTL of one day until 6 batches are refused entirely. Return the acknowledged keys.

    The other keys are appended to refused_keys.
    """
    record_fault()
    acknowledged_keys = []
    refused_batch_count = batch_index = 0
    deadline = time.monotonic() + timeout_s
    while refused_batch_count < 6:
        require_precondition(time.monotonic() < deadline, f"the volumes are not full after {timeout_s} s")
        batch_index += 1
        keys = build_keys(f"{prefix}-{batch_index}", 400)
        replies = execute_commands(port, [build_put(key, ttl_s=86400, value_bytes=VALUE_BYTES) for key in keys])
        stored_keys = [key for key, reply in zip(keys, replies) if reply in ("OK", "HINTED")]
        acknowledged_keys += stored_keys
        if refused_keys is not None:
            refused_keys += sorted(set(keys) - set(stored_keys))
        if not stored_keys:
            refused_batch_count += 1
            time.sleep(1)
        elif len(stored_keys) == len(keys):
            refused_batch_count = 0
    return acknowledged_keys


def delete_keys(port, keys):
    return count_reply_codes(execute_commands(port, [("KV.DEL", key, "WRITER", "gateway", "SEQ", 2) for key in keys]))
