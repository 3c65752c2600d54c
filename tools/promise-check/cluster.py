"""The cluster under test: its members, its slot table and the outages that the check has injected."""

import asyncio
import binascii
import json
import math
import random
import ssl
import subprocess
import time
from dataclasses import dataclass

from harness.resp import encode_command
from harness.running_cluster import RunningCluster

SLOT_COUNT = 16384
STREAM_LIMIT_BYTES = 1 << 26


def wait_until(condition, timeout_seconds, description):
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"not reached within {timeout_seconds} s: {description}")
        time.sleep(0.2)


def get_hash_tag(key):
    """Returns `key` itself if it has no tag."""
    tag, closing_brace, _ = key.partition("{")[2].partition("}")
    return tag if tag and closing_brace else key


def compute_slot(key):
    return binascii.crc_hqx(get_hash_tag(key).encode(), 0) % SLOT_COUNT


@dataclass
class Outage:
    """An injected fault. The process does not run from `start` to `resume_time`, and has recovered at `end`."""

    node: str
    address: tuple
    start: float
    resume_time: float
    end: float = math.inf


class Cluster(RunningCluster):
    """`addresses` maps node names to (host, client port). `environment` holds the passwords and the trust file."""

    client_name = "RESP"
    may_lack_commands = False

    def __init__(self, launcher, addresses, environment):
        self.launcher = str(launcher)
        self.addresses = addresses
        self.members = list(addresses)
        self.paused_names = set()
        self.outages = []
        self.environment = environment
        self.password = environment.get("WEIR_PASSWORD") or None
        self.operator_password = environment.get("WEIR_OPERATOR_PASSWORD")
        trust_file = environment.get("WEIR_TRUST_FILE")
        self.tls_context = ssl.create_default_context(cafile=trust_file) if trust_file else None

    def get_address(self, name):
        return self.addresses[name]

    def start_outage(self, name):
        now = time.monotonic()
        self.outages.append(outage := Outage(name, self.addresses[name], now, now))
        return outage

    def end_outages(self, end):
        for outage in self.outages:
            outage.end = min(outage.end, end)

    def fetch_member_names(self):
        return {node["name"] for node in self.fetch_json(self.members[0], "/v1/status")["nodes"]}

    def drop_removed_members(self):
        names = self.fetch_member_names()
        self.members[:] = [name for name in self.members if name in names]

    async def open_stream(self, address, *commands):
        """Returns an authenticated asyncio reader and writer, after each of `commands` was answered with OK."""
        reader, writer = await asyncio.open_connection(*address, ssl=self.tls_context, limit=STREAM_LIMIT_BYTES)
        for command in [*([("AUTH", self.password)] if self.password else []), *commands]:
            writer.write(encode_command(command))
            if (reply := await reader.readline()) != b"+OK\r\n":
                raise ConnectionError(f"{address} answered {command[0]} with {reply}")
        return reader, writer

    def run_weir(self, *arguments, expect_success=True):
        command = [self.launcher, *map(str, arguments)]
        result = subprocess.run(command, capture_output=True, text=True, timeout=900, check=False, env=self.environment)
        if expect_success and result.returncode != 0:
            raise RuntimeError(f"{' '.join(command)} exited with {result.returncode}: {result.stdout}{result.stderr}")
        return result

    def run_operator_command(self, name, *arguments, expect_success=True):
        host, port = self.addresses[name]
        return self.run_weir(*arguments, "--host", f"{host}:{port}", expect_success=expect_success)

    def fetch_json(self, name, path, timeout_s=10, method="GET"):
        """Raises OSError unless the request succeeds."""
        status, body = self.send_http(name, method, path, timeout_s=timeout_s)
        if status >= 300:
            raise OSError(f"{name} answered {method} {path} with status={status}: {body[:200]}")
        return json.loads(body)

    def fetch_slot_table(self):
        """Returns the replicas' addresses for each slot, from the first member that has a ring."""
        for name in random.sample(self.members, len(self.members)):
            try:
                with self.open_connection(name, timeout_s=1) as connection:
                    ranges = connection.execute_command("CLUSTER", "SLOTS")
            except OSError:
                continue
            if isinstance(ranges, list) and ranges:
                table = []
                for first, last, *replicas in sorted(ranges):
                    table += [[(replica[0].decode(), replica[1]) for replica in replicas]] * (last - first + 1)
                return table
        raise ConnectionError(f"none of {self.members} answered CLUSTER SLOTS")

    def list_hung_transfers(self, name):
        return [transfer for transfer in self.fetch_json(name, "/v1/transfers")["transfers"] if transfer["hung"]]

    def wait_until_healthy(self, members, timeout_seconds=180):
        """Waits until exactly `members` are listed, all are healthy, and no transfer is left."""

        def is_healthy():
            states = {node["name"]: node["state"] for node in self.fetch_json(members[0], "/v1/status")["nodes"]}
            transfers = self.fetch_json(members[0], "/v1/transfers")["transfers"]
            return states == dict.fromkeys(members, "healthy") and not transfers

        wait_until(is_healthy, timeout_seconds, f"members {members} healthy with no transfers")
