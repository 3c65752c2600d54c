#!/usr/bin/env python3
"""Makes the release at WEIR_0_4_1_LAUNCHER write the archives that ReleaseArchiveIT reads.

The argument is an output directory, which receives data-directories.zip and backups.zip. Each has an expected.json, which
comes from the acknowledged writes and not from reads. The release must then return those values from a copy of the archives,
and its replies are recorded under "reads". The release runs under libfaketime, years in the past, so that the short TTLs have
ended whenever the test runs. The clusters use ports 24970 to 25001, so run this script in its own network namespace.
"""
import collections
import json
import os
import shutil
import signal
import subprocess
import sys
import time
import zipfile
from pathlib import Path

from harness.cluster import Cluster, delete_evidence
from harness.history_files import list_run_files
from harness.operator_tools import get_release_launcher, read_values, require_ok
from harness.scenario import execute_commands, log_message, require_precondition, run_main, wait_until


DAY_S = 86_400
FAR_TTL_S = 95 * 365 * DAY_S
START_TIME_S = 1_577_836_800  # 2020-01-01
KEYS_PER_KIND = 4
LARGE_VALUE_BYTES = 900_000
CHANGED_KEY_PREFIXES = ("increment:", "tail:", "hinted", "overwritten:", "checkpoint:writer:")
SETTINGS = [
    "tombstone.grace_ms=5000",
    "storage.segment_kib=4096",
    "fault_injection.enabled=true",
    "transfer.stall_timeout_ms=off",
]


def set_wall_clock(days_since_start):
    """Sets the wall clock of the processes that start after this call."""
    os.environ.update(
        LD_PRELOAD=str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))),
        FAKETIME=str(int(START_TIME_S + days_since_start * DAY_S - time.time())),
        FAKETIME_DONT_FAKE_MONOTONIC="1",
        FAKETIME_FORCE_MONOTONIC_FIX="0",
    )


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

    def write_keys(self, kind, value, node="n0", writer=None, ttl_s=None, uses_context=False, sequence=None):
        """A value of None deletes."""
        port = self.cluster.ports[node]
        for key in list_keys(kind):
            command = ["KV.DEL", key] if value is None else ["KV.PUT", key, value]
            if uses_context:
                require_precondition(wait_until(lambda: isinstance(read_values(port, [key])[0], list), 30), "no read")
                command += ["CONTEXT", execute_commands(port, [("KV.GET", key)])[0][0]]
                self.values[key].clear()
            if writer:
                self.sequences[key][writer] = sequence or self.sequences[key].get(writer, 9) + 1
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

    def write_all_kinds(self, phase, overwrites=True):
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
        if overwrites:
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
    now_ms = (time.time() + int(os.environ["FAKETIME"])) * 1000
    require_precondition(wait_until(lambda: min(cluster.get_watermarks_ms().values()) > now_ms, 90), "no watermark")


def stop_hosts(cluster, names):
    cluster.stop_nodes(names, signal.SIGKILL)
    for name in names:
        delete_evidence(cluster.directory / name)


def restart_nodes(cluster, setting):
    cluster.stop_nodes(list(cluster.ports))
    cluster.settings = [it for it in cluster.settings if it.split("=")[0] != setting.split("=")[0]] + [setting]
    cluster.start_nodes(list(cluster.ports))
    wait_until_healthy(cluster)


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


def stop_first_replica(cluster):
    wait_until_healthy(cluster)
    cluster.stop_node("n0", signal.SIGKILL)
    time.sleep(4)


def erase_other_replicas(history, lost_kinds):
    cluster = history.cluster
    cluster.stop_nodes(["n1", "n2"], signal.SIGKILL)
    for name in ("n1", "n2"):
        shutil.rmtree(cluster.directory / name)
    cluster.start_nodes(["n0", "n1", "n2"])
    require_precondition(wait_until(lambda: cluster.get_failed_checks() == ["DATA_LOSS"], 90), "no DATA_LOSS")
    for key in (key for kind in lost_kinds for key in list_keys(kind)):
        history.values[key].clear()
        del history.sequences[key]


def restore_lost_sequences(history, backup_directory, expected_backups):
    """The restore puts the lost sequences into a negative branch."""
    kinds = ("lost-branch:restored", "lost-branch:restarted", "lost-branch:continued")
    stop_first_replica(history.cluster)
    for kind in kinds:
        history.write_keys(kind, "restored", node="n1", writer="w")
    take_backup(history, backup_directory, expected_backups, "n1")
    erase_other_replicas(history, kinds)
    history.cluster.require_cli("n0", "repair", "acknowledge-loss")
    history.write_keys("lost-branch:restarted", "restart", writer="w", sequence=5)
    history.cluster.require_cli("n0", "restore", "--dir", backup_directory)
    history.write_keys("lost-branch:continued", "successor", writer="w", sequence=11)
    for key in list_keys("lost-branch:restarted"):
        history.values[key]["lost sequence"] = "restored"
    for key in list_keys("lost-branch:restored"):
        history.values[key]["w"], history.sequences[key]["w"] = "restored", 10


def lose_two_disks(history, backup_directory, expected_backups):
    """Return the values that only the backup has afterwards."""
    history.write_keys("lost", "survivor")
    history.replace_through_three_nodes("pinned")
    stop_first_replica(history.cluster)
    history.write_keys("lost", "lost", node="n1")
    history.write_keys("lost-writer", "lost", node="n1", writer="w")
    take_backup(history, backup_directory, expected_backups, "n1")
    erase_other_replicas(history, ["lost-writer"])
    history.write_keys("lost", "after the loss", uses_context=True)
    history.cluster.require_cli("n0", "repair", "acknowledge-loss")
    for kind in ("lost", "pinned"):
        history.replace_through_three_nodes(kind)
    return {key: ["lost"] for key in list_keys("lost") + list_keys("lost-writer")}


def record_outage_and_lag(history):
    """After an outage of all hosts for 10 days, two reboot and acknowledge writes before they reach the others."""
    cluster = history.cluster
    history.write_keys("expired-in-outage", "expired", writer="w", ttl_s=DAY_S)
    stop_hosts(cluster, list(cluster.ports))
    set_wall_clock(15)
    cluster.start_nodes(list(cluster.ports))
    wait_until_healthy(cluster)
    stop_hosts(cluster, ["n0", "n1"])
    time.sleep(15)
    send_signal(cluster, ["n2", "n3"], signal.SIGSTOP)
    cluster.start_nodes(["n0", "n1"])
    time.sleep(5)
    history.write_keys("lagging:ttl", "value", writer="w", ttl_s=FAR_TTL_S)
    history.write_keys("lagging:expired", "expired", writer="w", ttl_s=1)
    send_signal(cluster, ["n2", "n3"], signal.SIGCONT)
    wait_until_healthy(cluster)


def run_link(history, source, link_directory):
    """Both clusters write the same keys. A restart in the source continues in a positive branch of the target."""
    restarted_kinds = ("branch:restarted", "branch:continued")
    for kind in restarted_kinds:
        history.write_keys(kind, "expired", writer="w", ttl_s=1, sequence=100)
    time.sleep(4)
    for kind in restarted_kinds:
        source.write_keys(kind, "restart", writer="w", ttl_s=FAR_TTL_S, sequence=5)
    for kind, first, second in (("origins:foreign-higher", history, source), ("origins:local-higher", source, history)):
        first.write_keys(kind, "replaced", writer="w")
        second.write_keys(kind, "value", writer="w")
    source.write_all_kinds("linked", overwrites=False)
    cluster = source.cluster
    addresses = ["%s:%d" % it.cluster.get_address("n0") for it in (source, history)]
    command = [cluster.launcher, "replication", "run", "--host", addresses[0], "--target", addresses[1]]
    link = subprocess.Popen([*command, "--dir", link_directory])
    try:
        require_precondition(wait_until((link_directory / "replication.json").exists, 60), "the link did not start")
        subprocess.run([cluster.launcher, "replication", "wait", "--dir", link_directory], check=True)
    finally:
        link.kill()
        link.wait()
    history.write_keys("branch:continued", "after the failback", writer="w", ttl_s=FAR_TTL_S)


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


def add_node(cluster, index):
    name = f"n{index}"
    cluster.assign_port(name, index)
    cluster.start_nodes([name])
    require_precondition(wait_until(lambda: cluster.run_cli("n0", "node", "add", name)[0] == 0, 30), "no node add")


def write_tail_and_hints(history):
    """Kills the nodes during a transfer, before their next checkpoint. Returns contexts that the release has issued."""
    cluster = history.cluster
    restart_nodes(cluster, "storage.checkpoint_interval_ms=3600000")
    cluster.require_cli("n0", "fault", "hang-transfer", "--count", 2)
    add_node(cluster, 4)
    time.sleep(10)
    history.write_all_kinds("tail")
    log_message(cluster.require_cli("n0", "transfer", "list"))
    require_precondition(cluster.get_metric("n0", "weir_ring_transfers") > 0, "no transfer is in progress")
    keys = [list_keys(f"{phase}:siblings")[0] for phase in ("checkpoint", "tail", "source")]
    keys += [list_keys(kind)[0] for kind in ("lost-branch:restarted", "branch:continued", "origins:foreign-higher")]
    keys += [list_keys(kind)[0] for kind in ("lagging:ttl", "pinned")]
    replies = execute_commands(cluster.ports["n0"], [("KV.GET", key) for key in keys])
    cluster.stop_nodes(["n2", "n3"], signal.SIGKILL)
    time.sleep(2)
    for index in range(4):
        history.write_keys(f"hinted{index}", "value", writer="w" if index % 2 else None, ttl_s=FAR_TTL_S)
    hint_count = sum(node["report"]["hint_key_count"] for node in cluster.get_status()["nodes"] if node.get("report"))
    require_precondition(hint_count > 0, "no node holds a hint")
    cluster.stop_nodes(["n0", "n1", "n4"], signal.SIGKILL)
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


def read_siblings(cluster, keys):
    """Return each key's siblings in the order of the reply, as "label writer sequence timestamp_ms"."""
    replies = execute_commands(cluster.ports["n0"], [("KV.GET", key) for key in keys])
    return {
        key: [
            f"{value.decode().rstrip('_')} {(writer or b'-').decode()} {int(sequence or -1)} {timestamp_ms}"
            for value, writer, sequence, timestamp_ms in reply[1]
        ]
        for key, reply in zip(keys, replies)
    }


def write_source_backup(source, backups, expected_backups):
    source.cluster.form_cluster(3, 4)
    source.write_all_kinds("source")
    for kind in ("context", "delete", "floor"):
        source.write_keys(f"replaced-import:{kind}", "imported")
    source.write_keys("replaced-import:writer", "imported", writer="w")
    source.write_keys("overwritten", None, writer="w")
    take_backup(source, backups / "source", expected_backups)
    stop_hosts(source.cluster, list(source.cluster.ports))


def replace_imported_values(history):
    history.write_keys("replaced-import:context", "value", uses_context=True)
    history.write_keys("replaced-import:delete", None, uses_context=True)
    history.write_keys("replaced-import:writer", "value", writer="w", ttl_s=FAR_TTL_S)
    history.replace_through_three_nodes("replaced-import:floor")


def run_scenario():
    output_directory, expected_backups = Path(sys.argv[1]), {}
    launcher = get_release_launcher("WEIR_0_4_1_LAUNCHER", "0.4.1")
    os.environ["BASE_PORT"] = "24970"
    settings = [*SETTINGS, "storage.checkpoint_interval_ms=200"]
    with Cluster(settings, launcher=launcher) as cluster, Cluster(SETTINGS, 20, launcher) as source_cluster:
        backups, snapshot = cluster.directory / "backups", cluster.directory / "snapshot"
        source, history = History(source_cluster), History(cluster)
        history.values, history.sequences = source.values, source.sequences
        set_wall_clock(0)
        write_source_backup(source, backups, expected_backups)
        set_wall_clock(5)  # The stamp clocks of the two clusters differ by 5 days.
        cluster.form_cluster(3, 8)
        cluster.require_cli("n0", "restore", "--dir", backups / "source")
        history.write_all_kinds("checkpoint")
        for writer in ("a", "b", "c"):
            history.write_keys("large", writer.ljust(LARGE_VALUE_BYTES, "_"), writer=writer)
        replace_imported_values(history)
        restore_lost_sequences(history, backups / "before-first-loss", expected_backups)
        lost_values = lose_two_disks(history, backups / "before-loss", expected_backups)
        add_node(cluster, 3)
        wait_until_healthy(cluster)
        write_history(history)
        record_outage_and_lag(history)
        restart_nodes(cluster, "tombstone.grace_ms=3600000")
        source_cluster.start_nodes(list(source_cluster.ports))
        wait_until_healthy(source_cluster)
        run_link(history, source, snapshot / "link")
        unlinked = History(source_cluster)
        unlinked.write_all_kinds("unlinked", overwrites=False)
        source_cluster.stop_nodes(list(source_cluster.ports))
        shutil.copytree(
            source_cluster.directory, snapshot / "source", ignore=shutil.ignore_patterns("reserve", "n?.log")
        )
        cursor = take_backup_chain(history, backups, expected_backups)
        contexts = write_tail_and_hints(history)
        check_clock_records(cluster)
        names = list(cluster.ports)
        for name in names:
            shutil.copytree(cluster.directory / name, snapshot / name, ignore=shutil.ignore_patterns("reserve"))
        write_archive(
            output_directory / "backups.zip",
            backups,
            expected_backups,
            {**expected_backups, "lost_values": lost_values},
        )

        cluster.start_nodes(names)
        cluster.run_cli("n0", "fault", "clear")
        wait_until_healthy(cluster)
        values = history.get_expected_values()
        failures = compare_values(cluster, values, "after a restart")
        expected = {
            "ports": list(cluster.ports.values()),
            "source_ports": list(source_cluster.ports.values()),
            "values": values,
            "reads": read_siblings(cluster, list(values)),
            "unlinked_values": unlinked.get_expected_values(),
            "sequences": history.sequences,
            "contexts": contexts,
            "cursor": cursor,
            "changed_keys": [key for key in values if key.startswith(CHANGED_KEY_PREFIXES)],
        }
        write_archive(output_directory / "data-directories.zip", snapshot, [*names, "source", "link"], expected)

        for name in expected_backups:
            cluster.require_cli("n0", "restore", "--dir", backups / name)
        values.update({key: sorted(values[key] + lost) for key, lost in lost_values.items()})
        return failures + compare_values(cluster, values, "after the restores")


run_main(run_scenario)
