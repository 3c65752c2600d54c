#!/usr/bin/env python3
"""Makes the release at WEIR_0_4_0_LAUNCHER write the archives that ReleaseArchiveIT reads.

The argument is an output directory, which receives data-directories.zip and backups.zip. Each has an expected.json, which
comes from the acknowledged writes and not from reads. The release must then return those values from a copy of the archives.
The cluster uses ports 24970 to 24985, so run this script in its own network namespace.
"""
import collections
import json
import os
import shutil
import signal
import sys
import time
import zipfile
from pathlib import Path

from lib.cluster import Cluster, delete_evidence
from lib.harness import execute_commands, log_message, require_precondition, run_main, wait_until
from lib.history_files import list_run_files
from lib.operator_tools import get_0_4_0_launcher, read_values, require_ok


FAR_TTL_S = 60 * 365 * 86_400
KEYS_PER_KIND = 4
LARGE_VALUE_BYTES = 900_000
CHANGED_KEY_PREFIXES = ("increment:", "lagging:", "tail:", "hinted", "overwritten:", "checkpoint:writer:")
SETTINGS = ["tombstone.grace_ms=5000", "storage.segment_kib=4096"]


def list_keys(kind):
    """Every second key has a hash tag."""
    return [f"{kind}:{{{index}}}" if index % 2 else f"{kind}:{index}" for index in range(KEYS_PER_KIND)]


def read_labels(port, keys):
    """Return each key's sorted values without their padding, or the error text."""
    return {
        key: values if isinstance(values, str) else [value.decode().rstrip("_") for value in values]
        for key, values in zip(keys, read_values(port, keys))
    }


class History:
    """Sends writes to a cluster, and records the values that each key must have."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.values = collections.defaultdict(dict)  # By key and then by writer, or by value without one.
        self.sequences = collections.defaultdict(dict)

    def write_keys(self, kind, value, node="n0", writer=None, ttl_s=None, uses_context=False):
        """A value of None deletes."""
        port = self.cluster.ports[node]
        for key in list_keys(kind):
            command = ["KV.DEL", key] if value is None else ["KV.PUT", key, value]
            if uses_context:
                require_precondition(wait_until(lambda: isinstance(read_values(port, [key])[0], list), 30), "no read")
                command += ["CONTEXT", execute_commands(port, [("KV.GET", key)])[0][0]]
                self.values[key].clear()
            if writer:
                self.sequences[key][writer] = self.sequences[key].get(writer, 9) + 1
                command += ["WRITER", writer, "SEQ", self.sequences[key][writer]]
            command += ["TTL", ttl_s] if ttl_s else []
            for _ in range(50):  # OVERLOADED means that nothing was stored.
                reply = execute_commands(port, [command])[0]
                if not reply.startswith("OVERLOADED"):
                    break
                time.sleep(0.2)
            require_precondition(reply in ("OK", "HINTED"), f"the write of {key} got {reply}")
            self.values[key].pop(writer, None)
            if value is not None and ttl_s in (None, FAR_TTL_S):
                self.values[key][writer or value] = value.rstrip("_")

    def write_all_kinds(self, phase):
        self.write_keys(f"{phase}:value", "value")
        self.write_keys(f"{phase}:ttl", "value", ttl_s=FAR_TTL_S)
        self.write_keys(f"{phase}:expired", "expired", ttl_s=1)
        for value in ("replaced", "value"):
            self.write_keys(f"{phase}:writer", value, writer="w")
            self.write_keys(f"{phase}:writer-ttl", value, writer="w", ttl_s=FAR_TTL_S)
            self.write_keys(f"{phase}:context", value, uses_context=True)
            self.write_keys(f"{phase}:writer-context", value, writer=value, uses_context=True)
        self.write_keys(f"{phase}:siblings", "first writer", writer="w")
        self.write_keys(f"{phase}:siblings", "second writer", writer="v", ttl_s=FAR_TTL_S)
        self.write_keys(f"{phase}:siblings", "no writer", node="n1")
        self.write_keys(f"{phase}:writer-delete", "deleted", writer="w")
        self.write_keys(f"{phase}:writer-delete", None, writer="w")
        self.write_keys(f"{phase}:context-delete", "deleted")
        self.write_keys(f"{phase}:context-delete", None, uses_context=True)
        self.write_keys(f"{phase}:expired-replacement", "replaced", writer="w")
        self.write_keys(f"{phase}:expired-replacement", "expired", writer="w", ttl_s=1)
        self.write_keys("overwritten", phase, writer="w")

    def replace_through_three_nodes(self, kind):
        """Contexts through three nodes raise the key's floor."""
        for node in ("n0", "n1", "n2", "n0"):
            wait_for_watermark(self.cluster)
            self.write_keys(kind, f"through {node}", node=node, uses_context=True)

    def get_expected_values(self):
        return {key: sorted(values.values()) for key, values in self.values.items()}


def wait_until_healthy(cluster):
    cluster.require_cli("n0", "status", "--wait", "--timeout", 90)
    require_precondition(wait_until(cluster.is_healthy, 90), "the transfers did not end in 90 s")


def wait_for_watermark(cluster):
    now_ms = time.time() * 1000
    require_precondition(wait_until(lambda: min(cluster.get_watermarks_ms().values()) > now_ms, 90), "no watermark")


def reboot_hosts(cluster, names):
    cluster.stop_nodes(names, signal.SIGKILL)
    for name in names:
        delete_evidence(cluster.directory / name)
    time.sleep(15)


def send_signal(cluster, names, signal_number):
    for name in names:
        cluster.processes[name].send_signal(signal_number)


def take_backup(history, directory, expected_backups, node="n0", options=()):
    time.sleep(2)  # The short TTLs end.
    history.cluster.require_cli(node, "backup", "--dir", directory, *options)
    expected_backups[directory.name] = history.get_expected_values()


def write_history(history):
    """Only a checkpoint with several new history keys of a partition writes a run."""
    cluster = history.cluster
    keys = [f"history:{{{vehicle}}}:{index:03}" for vehicle in range(4) for index in range(50)]
    require_ok(cluster.ports["n0"], [("KV.PUT", key, key, "WRITER", "w", "SEQ", 10, "TTL", FAR_TTL_S) for key in keys])
    for key in keys:
        history.values[key]["w"], history.sequences[key]["w"] = key, 10
    require_precondition(wait_until(lambda: all(list_run_files(cluster, it) for it in cluster.ports), 30), "no runs")


def lose_two_disks(history, backup_directory, expected_backups):
    """Return the values that only the backup has afterwards."""
    cluster = history.cluster
    history.write_keys("lost", "survivor")
    history.replace_through_three_nodes("pinned")
    wait_until_healthy(cluster)
    cluster.stop_node("n0", signal.SIGKILL)
    time.sleep(4)
    history.write_keys("lost", "lost", node="n1")
    history.write_keys("lost-writer", "lost", node="n1", writer="w")
    take_backup(history, backup_directory, expected_backups, "n1")
    cluster.stop_nodes(["n1", "n2"], signal.SIGKILL)
    for name in ("n1", "n2"):
        shutil.rmtree(cluster.directory / name)
    cluster.start_nodes(["n0", "n1", "n2"])
    require_precondition(wait_until(lambda: cluster.get_failed_checks() == ["DATA_LOSS"], 90), "no DATA_LOSS")
    for key in list_keys("lost-writer"):
        history.values[key].clear()
        del history.sequences[key]
    history.write_keys("lost", "after the loss", uses_context=True)
    cluster.require_cli("n0", "repair", "acknowledge-loss")
    for kind in ("lost", "pinned"):
        history.replace_through_three_nodes(kind)
    return {key: ["lost"] for key in list_keys("lost") + list_keys("lost-writer")}


def record_outage_and_lag(history):
    """After an outage of all hosts, two reboot and acknowledge writes before they reach the others."""
    cluster = history.cluster
    reboot_hosts(cluster, list(cluster.ports))
    cluster.start_nodes(list(cluster.ports))
    wait_until_healthy(cluster)
    reboot_hosts(cluster, ["n0", "n1"])
    send_signal(cluster, ["n2", "n3"], signal.SIGSTOP)
    cluster.start_nodes(["n0", "n1"])
    time.sleep(5)
    history.write_keys("lagging:ttl", "value", writer="w", ttl_s=FAR_TTL_S)
    history.write_keys("lagging:expired", "expired", writer="w", ttl_s=1)
    send_signal(cluster, ["n2", "n3"], signal.SIGCONT)
    wait_until_healthy(cluster)


def check_clock_records(cluster):
    content = (cluster.directory / "n0/blobs/stamp-clock").read_bytes()
    clock = json.JSONDecoder().raw_decode(content[content.index(b'{"stampMs"') :].decode(errors="ignore"))[0]
    log_message(f"saved clock: {clock}")
    require_precondition(clock["timeline"]["lag"]["lagMs"] > 0, "no lag is recorded")
    require_precondition(clock["downtime"]["endStampMs"] > 0, "no outage is recorded")


def take_backup_chain(history, backups, expected_backups):
    """Returns a feed cursor from between the two backups."""
    take_backup(history, backups / "base", expected_backups)
    cursor = execute_commands(history.cluster.ports["n0"], [("KV.CHANGES", "NOW")])[0][0].decode()
    history.write_all_kinds("increment")
    history.write_keys("checkpoint:writer", None, writer="w")
    take_backup(history, backups / "final", expected_backups, options=("--since", backups / "base"))
    return cursor


def write_tail_and_hints(history):
    """Kills the nodes before their next checkpoint. Returns contexts that the release has issued."""
    cluster = history.cluster
    cluster.stop_nodes(list(cluster.ports))
    cluster.settings[-1] = "storage.checkpoint_interval_ms=3600000"
    cluster.start_nodes(list(cluster.ports))
    wait_until_healthy(cluster)
    history.write_all_kinds("tail")
    keys = [list_keys(f"{phase}:siblings")[0] for phase in ("checkpoint", "tail", "source")]
    replies = execute_commands(cluster.ports["n0"], [("KV.GET", key) for key in keys])
    cluster.stop_nodes(["n2", "n3"], signal.SIGKILL)
    time.sleep(2)
    for index in range(4):
        history.write_keys(f"hinted{index}", "value", writer="w" if index % 2 else None, ttl_s=FAR_TTL_S)
    hint_count = sum(node["report"]["hint_key_count"] for node in cluster.get_status()["nodes"] if node.get("report"))
    require_precondition(hint_count > 0, "no node holds a hint")
    cluster.stop_nodes(["n0", "n1"], signal.SIGKILL)
    return {key: reply[0].decode() for key, reply in zip(keys, replies)}


def write_archive(path, root, names, expected):
    """Leaves out the disk reserve and RocksDB's diagnostic files, which describe the machine and are never read."""
    with zipfile.ZipFile(path, "x", zipfile.ZIP_DEFLATED, compresslevel=9) as archive:
        archive.writestr("expected.json", json.dumps(expected, indent=1, sort_keys=True))
        for file in sorted(file for name in names for file in (root / name).rglob("*")):
            if file.is_file() and not file.name.startswith("LOG") and file.name != "reserve":
                archive.write(file, file.relative_to(root))


def compare_values(cluster, expected_values, description):
    actual = read_labels(cluster.ports["n0"], list(expected_values))
    return [
        f"{description}: {key} has {actual[key]}, not {it}" for key, it in expected_values.items() if actual[key] != it
    ]


def run_scenario():
    output_directory, launcher, expected_backups = Path(sys.argv[1]), get_0_4_0_launcher(), {}
    os.environ["BASE_PORT"] = "24970"
    with Cluster([*SETTINGS, "storage.checkpoint_interval_ms=200"], launcher=launcher) as cluster:
        backups = cluster.directory / "backups"
        with Cluster(SETTINGS, 20, launcher) as source_cluster:
            source_cluster.form_cluster(3, 4)
            source = History(source_cluster)
            source.write_all_kinds("source")
            for kind in ("context", "delete", "floor"):
                source.write_keys(f"replaced-import:{kind}", "imported")
            source.write_keys("replaced-import:writer", "imported", writer="w")
            source.write_keys("overwritten", None, writer="w")
            take_backup(source, backups / "source", expected_backups)
        names = cluster.form_cluster(3, 8)
        cluster.require_cli("n0", "restore", "--dir", backups / "source")
        history = History(cluster)
        history.values, history.sequences = source.values, source.sequences
        history.write_all_kinds("checkpoint")
        for writer in ("a", "b", "c"):
            history.write_keys("large", writer.ljust(LARGE_VALUE_BYTES, "_"), writer=writer)
        history.write_keys("replaced-import:context", "value", uses_context=True)
        history.write_keys("replaced-import:delete", None, uses_context=True)
        history.write_keys("replaced-import:writer", "value", writer="w", ttl_s=FAR_TTL_S)
        history.replace_through_three_nodes("replaced-import:floor")
        lost_values = lose_two_disks(history, backups / "before-loss", expected_backups)
        cluster.assign_port("n3", 3)
        cluster.start_nodes(["n3"])
        names.append("n3")
        require_precondition(wait_until(lambda: cluster.run_cli("n0", "node", "add", "n3")[0] == 0, 30), "no node add")
        wait_until_healthy(cluster)
        write_history(history)
        cursor = take_backup_chain(
            history, backups, expected_backups
        )  # After a lag, BK-49 stops that release's backups.
        record_outage_and_lag(history)
        contexts = write_tail_and_hints(history)
        check_clock_records(cluster)

        values = history.get_expected_values()
        expected = {
            "ports": list(cluster.ports.values()),
            "values": values,
            "sequences": history.sequences,
            "contexts": contexts,
            "cursor": cursor,
            "changed_keys": [key for key in values if key.startswith(CHANGED_KEY_PREFIXES)],
        }
        write_archive(output_directory / "data-directories.zip", cluster.directory, names, expected)
        write_archive(
            output_directory / "backups.zip",
            backups,
            expected_backups,
            {**expected_backups, "lost_values": lost_values},
        )

        cluster.start_nodes(names)
        wait_until_healthy(cluster)
        failures = compare_values(cluster, values, "after a restart")
        for name in expected_backups:
            cluster.require_cli("n0", "restore", "--dir", backups / name)
        values.update({key: sorted(values[key] + lost) for key, lost in lost_values.items()})
        return failures + compare_values(cluster, values, "after the restores")


run_main(run_scenario)
