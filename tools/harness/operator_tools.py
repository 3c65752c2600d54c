"""Clusters that can run the previous release, and helpers for backup, restore and upgrade scenarios."""
import os
import time

from .cluster import Cluster
from .scenario import LAUNCHER, PreconditionError, execute_commands, log_message, require_precondition


def get_release_launcher(variable, release):
    launcher = os.environ.get(variable, "")
    if not os.access(launcher, os.X_OK):
        raise PreconditionError(f"{variable} must name the bin/weir of release {release}")
    return launcher


def get_old_launcher():
    return get_release_launcher("OLD_WEIR_LAUNCHER", "0.1.0")


def get_0_4_0_launcher():
    return get_release_launcher("WEIR_0_4_0_LAUNCHER", "0.4.0")


class ReleaseCluster(Cluster):
    """A cluster that starts on an earlier release."""

    format1_grace_ms = None

    def list_settings(self):
        """Remember the grace period of release 0.1.0, which this release needs for its migration."""
        if self.launcher == os.environ.get("OLD_WEIR_LAUNCHER"):
            self.format1_grace_ms = dict(it.split("=", 1) for it in self.settings).get("tombstone.grace_ms", 600_000)
        is_needed = self.launcher == LAUNCHER and self.format1_grace_ms
        return self.settings + ([f"upgrade.previous_grace_ms={self.format1_grace_ms}"] if is_needed else [])

    def upgrade_nodes(self, names, timeout_s=120):
        """Run steps 3 to 5 of docs/upgrade.md."""
        self.stop_nodes(names)
        self.launcher = LAUNCHER
        self.start_nodes(names)
        self.require_cli(names[0], "status", "--wait", "--timeout", timeout_s)
        log_message("upgraded; weir status --wait exited with 0")


def require_ok(port, commands):
    """Execute idempotent writes, repeating those that are refused for overload."""
    for _ in range(20):
        replies = execute_commands(port, commands)
        commands = [command for command, reply in zip(commands, replies) if reply != "OK"]
        if not commands:
            return
        time.sleep(0.5)
    raise PreconditionError(f"{len(commands)} writes did not get OK: {set(replies)}")


def read_values(port, keys, command="KV.GET"):
    """Return for each key its sorted sibling values, or the error text."""
    return [
        reply if isinstance(reply, str) else sorted(sibling[0] for sibling in reply[1])
        for reply in execute_commands(port, [(command, key) for key in keys])
    ]


def read_contexts(port, keys):
    replies = execute_commands(port, [("KV.GET", key) for key in keys])
    errors = [reply for reply in replies if isinstance(reply, str)]
    require_precondition(not errors, f"{len(errors)} quorum reads failed: {errors[:1]}")
    return [reply[0] for reply in replies]
