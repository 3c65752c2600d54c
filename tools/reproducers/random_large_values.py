#!/usr/bin/env python3
"""No mix of large values, siblings, expiry, corruption and stalled disks stops a node on the default heap.

Five nodes have the default settings. One key has merged to 120 values of 1 MiB. Clients overwrite keys with 1 and 64
siblings, add expiring siblings, and read everything with KV.GET, KV.MGET, KV.RANGE, KV.LOCAL and HTTP; some never take
their replies. One node at a time is paused, killed or has a stalled disk. Only n0 gets corrupt bytes or loses its directory.

Expected: no node exits and no read returns a wrong value. Afterwards each replica has every acknowledged write, and so
has a second cluster that restores a backup. The context of the TOOLARGE error makes the largest key readable.

--seed N, --duration-s N
"""
import collections
import hashlib
import random
import re
import shutil
import signal
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import storage_faults as faults
from harness.cluster import Cluster
from harness.resp import HOST, encode_command
from harness.scenario import build_keys, log_message, require_precondition, wait_until
from harness.storage_support import MIB, get_option, list_exited_nodes, run_scenario, try_command

SEED = get_option("--seed", 1)
DURATION_S = get_option("--duration-s", 120)
OVERSIZED_KEY = "{oversized}"
SIBLING_KEYS = [f"{{siblings{index}}}" for index in range(2)]
EXPIRING_KEYS = [f"{{expiring{index}}}" for index in range(2)]
SINGLE_KEYS = build_keys("single", 60) + build_keys("{tag}", 40)
LARGE_KEYS = [OVERSIZED_KEY, *SIBLING_KEYS, *EXPIRING_KEYS]


def create_value(key, writer, sequence):
    digest = hashlib.sha256(f"{key}/{writer}/{sequence}".encode()).digest()
    return digest * ((1024 if key.startswith("vehicle") else MIB) // len(digest))


class Workload:
    def __init__(self, cluster):
        self.ports = list(cluster.ports.values())
        self.lock = threading.Lock()
        self.acknowledged = collections.defaultdict(dict)
        self.counts = collections.Counter()
        self.failures = []
        self.is_stopped = False

    def count_reply(self, operation, reply):
        with self.lock:
            self.counts[f"{operation} {reply.split()[0] if isinstance(reply, str) else 'OK'}"] += 1

    def put_value(self, port, key, writer, *options):
        sequence = time.monotonic_ns()
        reply = try_command(
            port, "KV.PUT", key, create_value(key, writer, sequence), "WRITER", writer, "SEQ", sequence, *options
        )
        self.count_reply("small put" if key.startswith("vehicle") else "put", reply)
        if reply in ("OK", "HINTED") and not options:
            with self.lock:
                self.acknowledged[key][writer] = max(sequence, self.acknowledged[key].get(writer, 0))
        return reply in ("OK", "HINTED")

    def check_values(self, operation, key, reply):
        self.count_reply(operation, reply)
        for value, writer, sequence, _ in [] if isinstance(reply, str) else reply[1]:
            if value != create_value(key, writer.decode(), int(sequence)):
                self.failures.append(f"{operation} returned a wrong value of {key}")

    def write_large_value(self, generator, port):
        key = generator.choice(generator.choice([SIBLING_KEYS, SINGLE_KEYS]))
        self.put_value(port, key, f"w{generator.randrange(64) if key in SIBLING_KEYS else 0}")

    def write_expiring_value(self, generator, port):
        self.put_value(
            port,
            generator.choice(EXPIRING_KEYS),
            f"w{generator.randrange(400)}",
            "TTL",
            generator.choice([1, 1, 5, 50]),
        )

    def write_small_value(self, generator, port):
        self.put_value(port, f"vehicle:{generator.randrange(100)}", "w0")

    def read_key(self, generator, port):
        key = generator.choice(generator.choice([LARGE_KEYS, SINGLE_KEYS]))
        command = generator.choice([("KV.GET", key), ("KV.GET", key, "STALE"), ("KV.LOCAL", key)])
        self.check_values(command[0], key, try_command(port, *command))

    def read_keys(self, generator, port):
        keys = generator.sample(SINGLE_KEYS, 60)
        replies = try_command(port, "KV.MGET", *keys)
        for key, reply in zip(keys, [replies] if isinstance(replies, str) else replies):
            self.check_values("KV.MGET", key, reply)

    def read_range(self, generator, port):
        self.count_reply("KV.RANGE", try_command(port, "KV.RANGE", generator.choice([*LARGE_KEYS, "{tag}"])))

    def ignore_replies(self, generator, port):
        keys = generator.choices(generator.choice([SIBLING_KEYS, SINGLE_KEYS]), k=60)
        http_request = (
            f"GET /v1/kv/%7B{generator.choice(LARGE_KEYS)[1:-1]}%7D HTTP/1.1\r\nHost: localhost\r\n\r\n".encode()
        )
        target_port, request = generator.choice(
            [(port, encode_command(("KV.MGET", *keys)) * 2), (port + 1, http_request)]
        )
        try:
            with socket.create_connection((HOST, target_port), 5) as connection:
                connection.sendall(request)
                time.sleep(generator.uniform(1, 8))
                self.count_reply("ignored", "HTTP_OK" if connection.recv(12) == b"HTTP/1.1 200" else "OTHER")
        except OSError:
            self.count_reply("ignored", "CONNECTION_ERROR")

    def run_client(self, action, interval_s, client_index):
        generator = random.Random(f"{SEED}/{client_index}")
        while not self.is_stopped:
            # Half of the requests meet on one node.
            action(generator, generator.choice([self.ports[1], generator.choice(self.ports)]))
            time.sleep(generator.uniform(0, 2 * interval_s))

    def check_replicas(self, cluster):
        for key, sequences in self.acknowledged.items():
            for replica in try_command(cluster.ports["n1"], "KV.REPLICAS", key):
                reply = try_command(cluster.ports[replica.decode()], "KV.LOCAL", key)
                self.check_values("final read", key, reply)
                if key == OVERSIZED_KEY:
                    is_complete = str(reply).startswith(f"TOOLARGE the key has {len(sequences)} values")
                else:
                    stored = {} if isinstance(reply, str) else {item[1].decode(): int(item[2]) for item in reply[1]}
                    is_complete = all(stored.get(writer, -1) >= sequence for writer, sequence in sequences.items())
                if not is_complete:
                    self.failures.append(f"{replica.decode()} lacks acknowledged writes of {key}: {str(reply)[:80]}")

    def reduce_oversized_key(self, port):
        for _ in range(10):
            reply = try_command(port, "KV.GET", OVERSIZED_KEY)
            if not isinstance(reply, str):
                self.check_values("final read", OVERSIZED_KEY, reply)
                if len(reply[1]) != 80:
                    self.failures.append(f"the delete left {len(reply[1])} values instead of 80")
                return
            if match := re.fullmatch(r"TOOLARGE .*: (\S+)", reply):
                try_command(port, "KV.DEL", OVERSIZED_KEY, "CONTEXT", match[1])
        self.failures.append(f"the oversized key stays unreadable: {reply[:120]}")


def fill_keys(cluster, workload):
    replicas = [name.decode() for name in try_command(cluster.ports["n0"], "KV.REPLICAS", OVERSIZED_KEY)]
    port = next(port for name, port in cluster.ports.items() if name not in replicas)

    def put_values(key, writer_indexes):
        for index in writer_indexes:
            require_precondition(
                wait_until(lambda: workload.put_value(port, key, f"w{index}"), 20), f"cannot write {key}"
            )

    for key in SINGLE_KEYS + SIBLING_KEYS:
        put_values(key, range(64 if key in SIBLING_KEYS else 1))
    put_values(OVERSIZED_KEY, range(60))
    for name in replicas:
        cluster.processes[name].send_signal(signal.SIGSTOP)
    time.sleep(5)
    put_values(OVERSIZED_KEY, range(60, 120))
    for name in replicas:
        cluster.processes[name].send_signal(signal.SIGCONT)


def corrupt_segments(data_directory, generator):
    for path in (data_directory / "store" / "segments").iterdir():
        if path.suffix in (".log", ".values") and path.stat().st_size and generator.random() < 0.5:
            with open(path, "r+b") as file:
                file.seek(generator.randrange(path.stat().st_size))
                file.write(b"\xa5")


def inject_fault(cluster, disks, generator):
    kind = generator.choice(["stalled reads", "stalled disk", "pause", "kill", "corruption", "lost directory"])
    name = "n0" if kind in ("corruption", "lost directory") else generator.choice(sorted(disks))
    duration_s = generator.uniform(3, 15)
    log_message(f"{kind} on {name} for {duration_s:.0f} s")
    if kind.startswith("stalled"):
        disks[name].set_fault(faults.READ if kind == "stalled reads" else faults.ALL_OPERATIONS, faults.BLOCK)
        time.sleep(duration_s)
        disks[name].clear_fault()
    elif kind == "pause":
        cluster.processes[name].send_signal(signal.SIGSTOP)
        time.sleep(duration_s)
        cluster.processes[name].send_signal(signal.SIGCONT)
    else:
        cluster.stop_node(name, signal.SIGKILL)
        if kind == "corruption":
            corrupt_segments(cluster.directory / name, generator)
        elif kind == "lost directory":
            shutil.rmtree(cluster.directory / name)
        time.sleep(duration_s)
        cluster.start_node(name)
        wait_until(lambda: list_exited_nodes(cluster) or try_command(cluster.ports[name], "PING") == "PONG", 60)
    time.sleep(generator.uniform(0, 5))


def run_faults(cluster, disks, workload):
    clients = (
        [(workload.write_large_value, 1)] * 4
        + [(workload.write_expiring_value, 0.4)] * 3
        + [(workload.write_small_value, 0.02)]
        + [(workload.read_key, 1)] * 6
        + [(workload.read_keys, 3)] * 3
        + [(workload.read_range, 2)]
        + [(workload.ignore_replies, 3)] * 4
    )
    generator, end_time = random.Random(SEED), time.monotonic() + DURATION_S
    with ThreadPoolExecutor(len(clients)) as executor:
        futures = [executor.submit(workload.run_client, *client, index) for index, client in enumerate(clients)]
        try:
            while time.monotonic() < end_time and not list_exited_nodes(cluster):
                inject_fault(cluster, disks, generator)
        finally:
            workload.is_stopped = True
    for future in futures:
        future.result()
    log_message(f"replies: {dict(sorted(workload.counts.items()))}")


def run_test():
    with Cluster() as cluster:
        cluster.use_default_configuration()
        disks = {f"n{index}": faults.FaultyDisk(cluster, f"n{index}") for index in range(5)}
        cluster.form_cluster(5)
        workload = Workload(cluster)
        fill_keys(cluster, workload)
        run_faults(cluster, disks, workload)
        for key in workload.acknowledged:  # Finds the corrupt values that no read has touched.
            try_command(cluster.ports["n0"], "KV.LOCAL", key)
        is_healthy = wait_until(
            lambda: list_exited_nodes(cluster)
            or (
                cluster.is_healthy()
                and not any(cluster.get_metric(name, "weir_hints") for name in disks)
                and cluster.run_cli("n1", "repair", "verify")[0] == 0
            ),
            60,
        )
        if list_exited_nodes(cluster):
            return False, f"nodes exited: {list_exited_nodes(cluster)}"
        if not is_healthy:
            return False, f"no convergence within 60 s: {cluster.get_status()['health']}"
        log_message("converged")
        workload.check_replicas(cluster)
        backup_directory = str(cluster.directory / "backup")
        log_message(f"backup: {cluster.run_cli('n1', 'backup', '--dir', backup_directory)}")
        workload.reduce_oversized_key(cluster.ports["n1"])
        workload.failures += list_exited_nodes(cluster).values()
        for name in disks:
            cluster.stop_node(name, signal.SIGKILL)
        with Cluster() as restored:
            restored.use_default_configuration()
            restored.form_cluster(3)
            log_message(f"restore: {restored.run_cli('n1', 'restore', '--dir', backup_directory)}")
            wait_until(lambda: restored.run_cli("n1", "repair", "verify")[0] == 0, 60)
            workload.check_replicas(restored)
            workload.reduce_oversized_key(restored.ports["n1"])
            workload.failures += list_exited_nodes(restored).values()
        return not workload.failures, f"seed {SEED}: {len(workload.failures)} failures {workload.failures[:5]}"


run_scenario(run_test)
