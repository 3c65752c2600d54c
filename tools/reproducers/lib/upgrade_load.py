"""Clients of each interface, and a load that checks every read against the acknowledged writes."""
import base64
import collections
import concurrent.futures
import glob
import json
import logging
import random
import subprocess
import threading
import time
import urllib.error
import urllib.parse
import urllib.request
from pathlib import Path

from .clients_java import find_java
from .harness import HOST, HTTP_OPENER, execute_commands, log_message, require_precondition

TRANSIENT_CODES = {"UNAVAILABLE", "OVERLOADED", "CONNECTION"}
KEY_COUNT = 20
LARGE_VALUE_BYTES = 900_000
DRIVER_SOURCE = r"""
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.client.*;
import java.io.*;
import java.util.*;
import java.util.concurrent.*;

/** Uses the API of release 0.1.0. Input line: OPERATION KEY [SEQUENCE CONTEXT TTL VALUE], with - for none. */
public class UpgradeDriver {
  public static void main(String[] arguments) throws Exception {
    var input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    try (WeirClient client = WeirClient.builder().seeds(arguments[0]).build()) {
      for (String line; (line = input.readLine()) != null; ) {
        try {
          System.out.println("+ " + runCommand(client, line.split(" ")));
        } catch (CompletionException e) {
          System.out.println("- " + Objects.toString(((WeirException) e.getCause()).getCode(), "CONNECTION"));
        }
      }
    }
  }

  static String runCommand(WeirClient client, String[] words) {
    byte[] key = words[1].getBytes(UTF_8);
    if (words[0].equals("write")) {
      WriteOptions options = words[2].equals("-") ? WriteOptions.NONE : WriteOptions.ofWriter("gateway", Long.parseLong(words[2]));
      options = words[3].equals("-") ? options : options.withContext(words[3]);
      options = words[4].equals("-") ? options : options.withTtl(java.time.Duration.ofSeconds(Long.parseLong(words[4])));
      return (words[5].equals("-") ? client.delete(key, options) : client.put(key, words[5].getBytes(UTF_8), options)).join().name();
    }
    ReadResult result = (words[0].equals("get") ? client.get(key) : client.multiGet(List.of(key)).get(0)).join();
    var reply = new StringJoiner(" ").add(result.context());
    result.siblings().forEach(sibling -> reply.add(new String(sibling.value(), UTF_8)));
    return reply.toString();
  }
}
"""


class RefusedError(Exception):
    """The message starts with an error code."""


class RespClient:
    """write_key returns the outcome, and deletes if value is None. read_key returns (context, values)."""

    read_kinds = ("get", "multi_get", "range", "stale")

    def __init__(self, cluster):
        self.ports = list(cluster.ports.values())

    def execute_command(self, *command):
        return execute_commands(random.choice(self.ports), [command])[0]

    def write_key(self, key, value, options):
        command = ("KV.DEL", key) if value is None else ("KV.PUT", key, value)
        reply = self.execute_command(*command, *(word for name in options for word in (name.upper(), options[name])))
        if reply not in ("OK", "HINTED"):
            raise RefusedError(reply)
        return reply

    def read_key(self, key, kind):
        commands = {
            "get": ("KV.GET", key),
            "stale": ("KV.GET", key, "STALE"),
            "multi_get": ("KV.MGET", key),
            "range": ("KV.RANGE", key),
        }
        reply = self.execute_command(*commands[kind])
        if kind == "multi_get" and isinstance(reply, list):
            reply = reply[0]
        if isinstance(reply, str):
            raise RefusedError(reply)
        if kind == "range":
            reply = reply[1][0][1] if reply[1] else [b"", []]
        elif reply[2] in ("STALE", b"STALE"):
            raise RefusedError("UNAVAILABLE no quorum answered")
        return reply[0].decode(), [sibling[0].decode() for sibling in reply[1]]


class RedisClusterClient(RespClient):
    """One RedisCluster of redis-py, which keeps its connections and slot map."""

    read_kinds = ("get", "stale")

    def __init__(self, cluster):
        import redis

        super().__init__(cluster)
        logging.getLogger("redis").setLevel(logging.CRITICAL)
        self.errors = redis.exceptions
        self.client = redis.RedisCluster(
            startup_nodes=[redis.cluster.ClusterNode(HOST, port) for port in self.ports], socket_timeout=5
        )

    def execute_command(self, *command):
        try:
            reply = self.client.execute_command(*command)
        except (self.errors.ConnectionError, self.errors.TimeoutError) as error:
            raise RefusedError(f"CONNECTION {error}") from None
        except self.errors.RedisClusterException as error:
            # After a failed connection, redis-py 4.3 tries to copy its own lock, and fails that command.
            if "cannot pickle" not in str(error):
                raise
            raise RefusedError(f"CONNECTION {error}") from None
        return reply.decode() if isinstance(reply, bytes) else reply


class HttpClient:
    read_kinds = ("get",)

    def __init__(self, cluster):
        self.ports = list(cluster.ports.values())

    def send_request(self, method, key, options, body=None):
        url = f"http://{HOST}:{random.choice(self.ports) + 1}/v1/kv/{urllib.parse.quote(key)}?{urllib.parse.urlencode(options)}"
        try:
            return json.load(HTTP_OPENER.open(urllib.request.Request(url, body, method=method), timeout=15))
        except urllib.error.HTTPError as error:
            reply = json.load(error)
            if "siblings" not in reply:
                raise RefusedError(f"{'UNAVAILABLE' if error.code in (429, 503) else error.code} {reply}") from None
            return reply

    def write_key(self, key, value, options):
        return self.send_request("DELETE" if value is None else "PUT", key, options, value and value.encode())[
            "outcome"
        ]

    def read_key(self, key, _kind):
        reply = self.send_request("GET", key, {})
        return reply["context"], [base64.b64decode(sibling["value"]).decode() for sibling in reply["siblings"]]


class ReleasedJavaClient:
    """Runs the client jar of the release or checkout that has `launcher`. It exits when its input closes."""

    read_kinds = ("get", "multi_get")

    def __init__(self, cluster, launcher):
        root = Path(launcher).resolve().parent.parent
        jars = [
            path
            for directory in ("lib", "weir-cli/target/lib")
            for path in glob.glob(f"{root}/{directory}/*.jar")
            if "logback" not in path
        ]
        source_path = cluster.directory / "UpgradeDriver.java"
        if not source_path.exists():
            source_path.write_text(DRIVER_SOURCE)
        self.process = subprocess.Popen(
            [find_java(), "-Xmx256m", "-cp", ":".join(jars), source_path, f"{HOST}:{cluster.ports['n0']}"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )

    def execute_command(self, *words):
        print(*("-" if word is None else word for word in words), file=self.process.stdin, flush=True)
        reply = self.process.stdout.readline().split()
        require_precondition(reply, "the Java client has exited")
        if reply[0] != "+":
            raise RefusedError(" ".join(reply[1:]))
        return reply[1:]

    def write_key(self, key, value, options):
        return self.execute_command(
            "write", key, options.get("seq"), options.get("context"), options.get("ttl"), value
        )[0]

    def read_key(self, key, kind):
        context, *values = self.execute_command(kind, key)
        return context, values


class KeyHistory:
    """The numbered writes of one key. Write 0 stands for its initial absence."""

    def __init__(self):
        self.is_delete = [True]
        self.acknowledged_number = 0
        self.hinted_number = 0

    def allows_values(self, key, values, min_number):
        if not values:
            return any(self.is_delete[min_number:])
        return all(
            value.split("/")[0] == key and min_number <= int(value.split("/")[1]) < len(self.is_delete)
            for value in values
        )


class CheckedLoad(threading.Thread):
    """Writes and reads its own keys, one request at a time. Each write replaces all acknowledged ones."""

    write_kinds = ("writer", "writer_ttl", "writer_context", "context", "new_key", "writer_large")

    def __init__(self, name, client):
        super().__init__(name=name, daemon=True)
        self.client = client
        self.histories = collections.defaultdict(KeyHistory)
        self.generations = collections.Counter()
        self.counts = collections.Counter()
        self.failures = []
        self.stop_event = threading.Event()

    def run(self):
        while not self.stop_event.wait(0.01):
            kind = random.choices(self.write_kinds, (10, 10, 10, 10, 10, 1))[0]
            base_key = f"{self.name}:{kind}:{random.randrange(KEY_COUNT)}"
            key = f"{{{base_key}:{self.generations[base_key]}}}"
            outcome = self.run_operation(kind, self.write_key, key)
            # Only a sequence replaces a write that a later read may miss.
            if kind == "new_key" or (kind == "context" and outcome != "OK"):
                self.generations[base_key] += 1
            self.run_operation(random.choice(self.client.read_kinds), self.check_read, key)

    def run_operation(self, kind, operation, key):
        try:
            result = operation(key, kind)
        except Exception as error:
            code = "CONNECTION" if isinstance(error, OSError) else str(error).partition(" ")[0]
            self.counts[code] += 1
            if code not in TRANSIENT_CODES:
                self.failures.append(f"{kind} of {key} failed with {error!r}")
            return None
        self.counts[kind] += 1
        return result

    def write_key(self, key, kind):
        history = self.histories[key]
        number = len(history.is_delete)
        options = {"writer": "gateway", "seq": number} if "writer" in kind else {}
        if "context" in kind:
            options["context"] = self.client.read_key(key, "get")[0]
        value = (
            None
            if options and random.random() < 0.15
            else f"{key}/{number}/".ljust(LARGE_VALUE_BYTES if "large" in kind else 200, "x")
        )
        if "ttl" in kind and value:
            options["ttl"] = 3600
        history.is_delete.append(value is None)
        outcome = self.client.write_key(key, value, options)
        history.hinted_number = number
        if outcome == "OK":
            history.acknowledged_number = number
        return outcome

    def check_read(self, key, kind):
        self.check_values(kind, key, self.client.read_key(key, kind)[1], self.histories[key].acknowledged_number)

    def check_values(self, description, key, values, min_number):
        if not self.histories[key].allows_values(key, values, min_number):
            self.failures.append(
                f"at {time.strftime('%X')} {description} of {key} returned "
                f"{[value.rstrip('x') for value in values]} after write {min_number} was acknowledged"
            )


class FleetLoad(threading.Thread):
    """Repeats `weir bench` of `launcher`. Each run checks its answers, and records its acknowledged writes."""

    def __init__(self, cluster, launcher, write_rate):
        super().__init__(name="bench", daemon=True)
        self.cluster = cluster
        self.launcher = launcher
        self.write_rate = write_rate
        self.history_directories = []
        self.failures = []
        self.stop_event = threading.Event()

    def run(self):
        while not self.stop_event.is_set() and not self.failures:
            directory = self.cluster.directory / f"bench-{len(self.history_directories)}"
            options = f"--phase upgrade:60 --rate {self.write_rate} --vehicles 5000 --value-size 256 --skip-read-back"
            self.run_bench(*options.split(), "--quiet", "--output-directory", directory)
            self.history_directories.append(directory)

    def verify_histories(self):
        with concurrent.futures.ThreadPoolExecutor(4) as executor:
            for output in executor.map(
                lambda it: self.run_bench("verify", "--convergence", it), self.history_directories
            ):
                log_message("; ".join(line for line in output.splitlines() if "PASS" in line))

    def run_bench(self, *arguments):
        hosts = ",".join(f"{HOST}:{port}" for port in self.cluster.ports.values())
        result = subprocess.run(
            [self.launcher, "bench", *arguments, "--host", hosts, "--client-threads", "1"],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        if result.returncode != 0:
            self.failures.append(f"weir bench {arguments} exited with {result.returncode}: {result.stdout[-3000:]}")
        return result.stdout.strip()
