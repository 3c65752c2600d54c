"""Runs the Java client in a child process that executes one command per input line."""
import glob
import json
import os
import subprocess
from pathlib import Path

from .scenario import require_precondition

DRIVER_SOURCE = r"""
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.client.*;
import java.io.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.locks.LockSupport;
import java.util.function.*;
import java.util.stream.*;

/** Input line: OPERATION KEY_PREFIX KEY_COUNT VALUE_BYTES. Output line: a JSON object of result counts. */
public class ClientDriver {
  public static void main(String[] arguments) throws Exception {
    var input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    try (WeirClient client =
        WeirClient.builder().seeds(arguments[0]).password(System.getenv("WEIR_PASSWORD")).build()) {
      System.out.println("{}");
      for (String line; (line = input.readLine()) != null; ) {
        System.out.println(runCommand(client, line.split(" ")).entrySet().stream()
            .map(entry -> "\"" + entry.getKey() + "\":" + entry.getValue())
            .collect(Collectors.joining(",", "{", "}")));
      }
    }
  }

  static Map<String, Long> runCommand(WeirClient client, String[] words) {
    List<byte[]> keys = IntStream.range(0, Integer.parseInt(words[2]))
        .mapToObj(index -> ("{" + words[1] + ":" + index + "}").getBytes(UTF_8)).toList();
    byte[] value = new byte[Integer.parseInt(words[3])];
    Function<ReadResult, String> describeRead =
        result -> result.source() + (result.siblings().isEmpty() ? " absent" : " present");
    Map<String, Long> counts = new TreeMap<>();
    long startNanos = System.nanoTime();
    Stream<CompletableFuture<String>> futures = switch (words[0]) {
      case "put_with_writer" -> keys.stream().map(
          key -> client.put(key, value, WriteOptions.ofWriter("gateway", 1)).thenApply(String::valueOf));
      case "put_without_writer" -> keys.stream().map(
          key -> client.put(key, value, WriteOptions.NONE).thenApply(String::valueOf));
      // 100 operations start per second, whether or not the earlier ones have completed.
      case "read_modify_write" -> keys.stream().peek(key -> LockSupport.parkNanos(10_000_000)).map(
          key -> client.get(key).thenCompose(
              result -> client.put(key, value, WriteOptions.ofContext(result.context()))).thenApply(String::valueOf));
      case "get" -> keys.stream().map(key -> client.get(key).thenApply(describeRead));
      case "get_stale" -> keys.stream().map(key -> client.getStale(key).thenApply(describeRead));
      case "multi_get" -> client.multiGet(keys).stream().map(future -> future.thenApply(describeRead));
      case "get_range" -> keys.stream().map(key -> client.getRange(RangeQuery.ofTag(key)).thenApply(
          page -> page.entries().isEmpty() ? "QUORUM absent" : "QUORUM present"));
      case "first_replicas" -> keys.stream().map(key -> client.getReplicaAddresses(key).get(0)).map(
          address -> CompletableFuture.completedFuture(address.getHostString() + ":" + address.getPort()));
      case "statistics" -> Stream.of(CompletableFuture.completedFuture(client.getStats().toString()));
      default -> throw new IllegalArgumentException("unknown operation " + words[0]);
    };
    for (CompletableFuture<String> future : futures.toList()) {
      counts.merge(future.exceptionally(ClientDriver::describeFailure).join(), 1L, Long::sum);
    }
    counts.put("elapsed_ms", (System.nanoTime() - startNanos) / 1_000_000);
    return counts;
  }

  static String describeFailure(Throwable failure) {
    WeirException cause = (WeirException) (failure instanceof CompletionException ? failure.getCause() : failure);
    return cause.getClass().getSimpleName() + " " + cause.getCode();
  }
}
"""


def find_class_path():
    """Return the client's jars in a release or a checkout, or those in $CLIENT_LIB_DIRECTORY."""
    for directory in filter(None, (os.environ.get("CLIENT_LIB_DIRECTORY"), "lib", "weir-cli/target/lib")):
        if glob.glob(f"{directory}/weir-client-*.jar"):
            jars = [path for path in glob.glob(f"{Path(directory).resolve()}/*.jar") if "logback" not in path]
            return ":".join(jars)
    require_precondition(False, "no weir-client jar in lib/ or weir-cli/target/lib/")


def find_java():
    java_home = os.environ.get("WEIR_JAVA_HOME") or os.environ.get("JAVA_HOME")
    return f"{java_home}/bin/java" if java_home else "java"


def build_driver_keys(prefix, key_count):
    return [f"{{{prefix}:{index}}}" for index in range(key_count)]


class JavaClient:
    """One WeirClient with the default settings."""

    def __init__(self, directory, seeds, command_prefix=()):
        source = Path(directory) / "ClientDriver.java"
        source.write_text(DRIVER_SOURCE)
        self.log_path = Path(directory) / "client.log"
        with open(self.log_path, "ab") as log_file:
            self.process = subprocess.Popen(
                [
                    *command_prefix,
                    find_java(),
                    "-Xmx1g",
                    "-XX:-UsePerfData",
                    "-cp",
                    find_class_path(),
                    str(source),
                    seeds,
                ],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=log_file,
                text=True,
            )
        self.elapsed_ms = 0
        self.read_counts()

    def __enter__(self):
        return self

    def __exit__(self, *_exception):
        self.process.kill()
        self.process.wait()

    def read_counts(self):
        line = self.process.stdout.readline()
        require_precondition(line, f"the Java client exited: {self.log_path.read_text()[-1000:]}")
        counts = json.loads(line)
        self.elapsed_ms = counts.pop("elapsed_ms", 0)
        return counts

    def run_operation(self, operation, prefix="key", key_count=1, value_bytes=100):
        """Run `operation` concurrently on key_count keys, and return {result: count}."""
        self.process.stdin.write(f"{operation} {prefix} {key_count} {value_bytes}\n")
        self.process.stdin.flush()
        return self.read_counts()
