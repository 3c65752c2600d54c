#!/usr/bin/python3
"""The rolling upgrade from 0.3.0, or with --from-0.4.0 from that release, loses no write and gives no wrong answer.

Five nodes of the release at LAST_WEIR_LAUNCHER or WEIR_0_4_0_LAUNCHER are upgraded one at a time, as docs/upgrade.md
describes. That release's `weir bench` sends fleet traffic meanwhile. Its Java client, redis-py's RedisCluster, plain
RESP and HTTP send every kind of write and read, as do the Java clients at OLD_WEIR_LAUNCHER and PREVIOUS_WEIR_LAUNCHER
if those are set.

In the mixed cluster, a node of each release is killed, one of each loses its directory, the command of each release takes a
backup, and a node returns to that release. --control omits that. The upgraded cluster restores the backups, and two nodes are killed.

Every kind of request must succeed in every phase, and every read must show the last OK write or a later one. In the end, all
three replicas must have each acknowledged write or its replacement. tombstone.grace_ms=20000 makes collection run too.
"""
import os
import shutil
import signal
import sys

from lib.harness import IS_CONTROL, LAUNCHER, execute_commands, log_message, require_precondition, run_main, wait_until
from lib.operator_tools import ReleaseCluster, get_0_4_0_launcher, get_last_launcher, read_values
from lib.upgrade_load import CheckedLoad, FleetLoad, HttpClient, RedisClusterClient, ReleasedJavaClient, RespClient


RELEASE = "0.4.0" if "--from-0.4.0" in sys.argv else "0.3.0"
SUCCESSES_PER_KIND = 5
FLEET_WRITE_RATE = 5000
OLDER_LAUNCHER_VARIABLES = {"0.1.0": "OLD_WEIR_LAUNCHER", "0.2.0": "PREVIOUS_WEIR_LAUNCHER"}


class UpgradeError(Exception):
    """A step of the upgrade failed."""


def run_command(cluster, launcher, name, *arguments):
    cluster.launcher = launcher
    exit_status, output = cluster.run_cli(name, *arguments)
    if exit_status != 0:
        raise UpgradeError(f"{launcher} {arguments[0]} on {name} exited with {exit_status}: {output[-2000:]}")


def wait_for_requests(loads, phase):
    """Wait until each client has had successes of each kind of request since the call."""
    start_counts = {load: load.counts.copy() for load in loads}

    def list_missing_kinds():
        return [
            f"{load.name} {kind}"
            for load in loads
            for kind in (*load.write_kinds, *load.client.read_kinds)
            if load.counts[kind] < start_counts[load][kind] + SUCCESSES_PER_KIND
        ]

    if not wait_until(lambda: not list_missing_kinds(), 90):
        raise UpgradeError(f"{phase}: too few successes in 90 s of {list_missing_kinds()}")
    log_message(phase)


def start_node(cluster, launcher, name):
    cluster.launcher = launcher
    cluster.start_nodes([name])
    run_command(cluster, launcher, name, "status", "--wait", "--timeout", 150)


def inject_faults(cluster, loads, launchers):
    for name, launcher in launchers.items():
        cluster.stop_node(name, signal.SIGKILL)
        wait_for_requests(loads, f"{name} is killed")
        start_node(cluster, launcher, name)
        cluster.stop_node(name, signal.SIGKILL)
        shutil.rmtree(cluster.directory / name)
        start_node(cluster, launcher, name)
        wait_for_requests(loads, f"{name} is refilled")
    for name, launcher in launchers.items():
        run_command(cluster, launcher, name, "backup", "--dir", cluster.directory / f"backup-{name}")


def upgrade_cluster(cluster, loads, previous_launcher):
    wait_for_requests(loads, f"all nodes run {RELEASE}")
    names = list(cluster.ports)
    for index, name in enumerate(names):
        cluster.stop_node(name)
        start_node(cluster, LAUNCHER, name)
        upgrade = cluster.get_status(name).get("upgrade")
        if upgrade != ({"pending_nodes": names[index + 1 :]} if name != names[-1] else None):
            raise UpgradeError(f"after the upgrade of {name}, the status has upgrade={upgrade}")
        wait_for_requests(loads, f"{name} is upgraded")
        if name == "n2" and not IS_CONTROL:
            inject_faults(cluster, loads, {"n1": LAUNCHER, "n4": previous_launcher})
            cluster.stop_node(name)
            shutil.rmtree(cluster.directory / name)
            start_node(cluster, previous_launcher, name)
            wait_for_requests(loads, f"{name} runs {RELEASE} again")
            cluster.stop_node(name)
            start_node(cluster, LAUNCHER, name)
    for directory in sorted(cluster.directory.glob("backup-*")):
        run_command(cluster, LAUNCHER, "n0", "restore", "--dir", directory)
        wait_for_requests(loads, f"{directory.name} is restored")
    for name in (names[0], names[-1]):
        cluster.stop_node(name, signal.SIGKILL)
        start_node(cluster, LAUNCHER, name)
        wait_for_requests(loads, f"{name} has recovered in the upgraded cluster")


def check_replicas(cluster, load):
    keys = list(load.histories)
    replicas = execute_commands(cluster.ports["n0"], [("KV.REPLICAS", key) for key in keys])
    for name, port in cluster.ports.items():
        own_keys = [key for key, names in zip(keys, replicas) if name.encode() in names]
        require_precondition(own_keys, f"{name} replicates no key of {load.name}")
        for key, values in zip(own_keys, read_values(port, own_keys, "KV.LOCAL")):
            require_precondition(isinstance(values, list), f"KV.LOCAL {key} on {name} got {values}")
            load.check_values(
                f"the copy on {name}", key, [value.decode() for value in values], load.histories[key].hinted_number
            )


def run_scenario():
    previous_launcher = get_0_4_0_launcher() if RELEASE == "0.4.0" else get_last_launcher()
    with ReleaseCluster(["tombstone.grace_ms=20000"], launcher=previous_launcher) as cluster:
        cluster.form_cluster(5)
        loads = [
            CheckedLoad("resp", RespClient(cluster)),
            CheckedLoad("http", HttpClient(cluster)),
            CheckedLoad("redis-py", RedisClusterClient(cluster)),
            CheckedLoad(f"java-{RELEASE}", ReleasedJavaClient(cluster, previous_launcher)),
        ]
        for release, variable in OLDER_LAUNCHER_VARIABLES.items():
            if variable in os.environ:
                loads.append(CheckedLoad(f"java-{release}", ReleasedJavaClient(cluster, os.environ[variable])))
        fleet = FleetLoad(cluster, previous_launcher, FLEET_WRITE_RATE)
        failures = []
        for load in (*loads, fleet):
            load.start()
        try:
            upgrade_cluster(cluster, loads, previous_launcher)
        except UpgradeError as error:
            failures.append(str(error))
        for load in loads:
            load.stop_event.set()
            load.join()
            log_message(f"{load.name}: {dict(load.counts)}")
        fleet.stop_event.set()
        fleet.join()
        failures += [f"{name} has exited" for name, process in cluster.processes.items() if process.poll() is not None]
        if not failures and not wait_until(lambda: cluster.run_cli("n0", "repair", "verify")[0] == 0, 60):
            failures.append("repair verify fails 60 s after the last write")
        if not failures:
            for load in loads:
                check_replicas(cluster, load)
            fleet.verify_histories()
        return failures + [failure for load in (*loads, fleet) for failure in load.failures[:5]]


run_main(run_scenario)
