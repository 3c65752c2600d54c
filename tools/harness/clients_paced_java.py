"""Runs paced writes of distinct keys on one Java client, and checks each result against a later read."""
import json
import subprocess
from pathlib import Path

from .clients_java import find_class_path, find_java
from .scenario import require_precondition

DRIVER_SOURCE = r"""
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.client.*;
import java.io.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.*;

/** Input line: "check", or KIND RATE DURATION_S VALUE_BYTES. Output line: a JSON object of counts. */
public class PacedDriver {
  static final String PREFIX = UUID.randomUUID().toString().substring(0, 8) + ":";
  static final Map<Integer, String> RESULTS = new ConcurrentHashMap<>();
  static int nextIndex;

  public static void main(String[] arguments) throws Exception {
    var input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    try (WeirClient client =
        WeirClient.builder().seeds(arguments[0]).password(System.getenv("WEIR_PASSWORD")).build()) {
      System.out.println("{}");
      for (String line; (line = input.readLine()) != null; ) {
        Map<String, Long> counts = line.equals("check") ? checkResults(client) : sendWrites(client, line.split(" "));
        System.out.println(counts.entrySet().stream()
            .map(entry -> "\"" + entry.getKey() + "\":" + entry.getValue())
            .collect(Collectors.joining(",", "{", "}")));
      }
    }
  }

  static byte[] createKey(int index) {
    return (PREFIX + index).getBytes(UTF_8);
  }

  static Map<String, Long> sendWrites(WeirClient client, String[] words) throws InterruptedException {
    WriteOptions options = words[0].equals("writer") ? WriteOptions.ofWriter("gateway", 1) : WriteOptions.NONE;
    int rate = Integer.parseInt(words[1]);
    long[] latenciesMs = new long[rate * Integer.parseInt(words[2])];
    var pending = new CountDownLatch(latenciesMs.length);
    Map<String, Long> counts = new ConcurrentSkipListMap<>();
    long startNanos = System.nanoTime();
    for (int offset = 0; offset < latenciesMs.length; offset++) {
      while (System.nanoTime() - startNanos < offset * 1_000_000_000L / rate) {
        LockSupport.parkNanos(500_000);
      }
      int index = nextIndex++;
      int latencyIndex = offset;
      long sendNanos = System.nanoTime();
      byte[] key = createKey(index);
      client.put(key, Arrays.copyOf(key, Integer.parseInt(words[3])), options).whenComplete((outcome, failure) -> {
        latenciesMs[latencyIndex] = (System.nanoTime() - sendNanos) / 1_000_000;
        String result = failure == null
            ? outcome.name()
            : failure instanceof RefusedException refusal ? "refused_" + refusal.getCode() : "unknown";
        RESULTS.put(index, result.intern());
        counts.merge(result, 1L, Long::sum);
        pending.countDown();
      });
    }
    pending.await(20, TimeUnit.SECONDS);
    counts.put("pending", pending.getCount());
    Arrays.sort(latenciesMs);
    counts.put("median_ms", latenciesMs[latenciesMs.length / 2]);
    counts.put("p99_ms", latenciesMs[latenciesMs.length * 99 / 100]);
    counts.put("max_ms", latenciesMs[latenciesMs.length - 1]);
    return counts;
  }

  /** Counts the keys by the result of their write and their number of siblings. */
  static Map<String, Long> checkResults(WeirClient client) {
    Map<String, Long> counts = new TreeMap<>();
    for (int first = 0; first < nextIndex; first += 2000) {
      List<byte[]> keys =
          IntStream.range(first, Math.min(nextIndex, first + 2000)).mapToObj(PacedDriver::createKey).toList();
      var reads = client.multiGet(keys);
      for (int offset = 0; offset < keys.size(); offset++) {
        String state = reads.get(offset).thenApply(read -> "" + read.siblings().size())
            .exceptionally(failure -> "error").join();
        counts.merge(RESULTS.get(first + offset) + "/" + state, 1L, Long::sum);
      }
    }
    return counts;
  }
}
"""


class PacedJavaClient:
    """One WeirClient with the default settings."""

    def __init__(self, cluster, command_prefix=()):
        source = Path(cluster.directory) / "PacedDriver.java"
        source.write_text(DRIVER_SOURCE)
        command = [*command_prefix, find_java(), "-Xmx1500m", "-XX:-UsePerfData", "--enable-native-access=ALL-UNNAMED"]
        command += ["-Dslf4j.internal.verbosity=ERROR", "-cp", find_class_path(), str(source), cluster.get_seeds()]
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.read_counts()

    def __enter__(self):
        return self

    def __exit__(self, *_exception):
        self.process.kill()
        self.process.wait()

    def read_counts(self):
        line = self.process.stdout.readline()
        require_precondition(line, "the Java client exited")
        return json.loads(line)

    def send_line(self, line):
        self.process.stdin.write(line + "\n")
        self.process.stdin.flush()

    def start_writes(self, rate, duration_s, has_writer=True, value_bytes=1000):
        self.send_line(f"{'writer' if has_writer else 'anonymous'} {rate} {duration_s} {value_bytes}")

    def run_writes(self, *arguments, **options):
        self.start_writes(*arguments, **options)
        return self.read_counts()

    def check_results(self):
        self.send_line("check")
        return self.read_counts()


def count_failed_writes(counts):
    return sum(count for name, count in counts.items() if name.startswith(("refused", "unknown", "pending")))
