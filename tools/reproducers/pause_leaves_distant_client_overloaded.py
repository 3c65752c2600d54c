#!/usr/bin/env python3
"""A Java client's reads must recover after one node's short pause.

The client has a round trip of --round-trip-ms to three nodes, on a link without a rate limit or loss. It starts
--rate reads per second, and every --large-interval-th value has 40 KB. One node is paused for --pause-s, three times.
No read may fail later than 5 s after a pause. $CLIENT_LIB_DIRECTORY selects another client. Needs root.

--control   leaves out the pauses.
--ramp-s 0  starts at the full rate. That alone is a trigger, so the reads must then stop failing within 30 s.
"""
import argparse
import json
import subprocess
import threading
import time

from harness.clients_java import find_class_path, find_java
from harness.clients_link import DelayedLink
from harness.namespaces import NamespaceCluster, enter_private_namespaces
from harness.scenario import build_keys, build_put, log_message, require_precondition, run_main, wait_until

APPLICATION_INDEX = 50
SOURCE = r"""
import dev.weir.client.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.*;

/** Arguments: SEEDS RATE LARGE_INTERVAL TIMEOUT_MS RAMP_S. Prints the result counts of each second as JSON. */
public class ReadLoad {
  public static void main(String[] arguments) throws Exception {
    int rate = Integer.parseInt(arguments[1]), largeInterval = Integer.parseInt(arguments[2]);
    var builder = WeirClient.builder().seeds(arguments[0]).password(System.getenv("WEIR_PASSWORD"));
    if (!arguments[3].equals("0")) builder.timeout(Duration.ofMillis(Long.parseLong(arguments[3])));
    WeirClient client = builder.build();
    var counts = new ConcurrentHashMap<String, Long>();
    long rampCount = Long.parseLong(arguments[4]) * rate, startNanos = System.nanoTime();
    for (long index = 1; ; index++) {
      LockSupport.parkNanos(startNanos + index * 1_000_000_000L / rate - System.nanoTime());
      String key = (index % largeInterval == 0 ? "large:" : "small:") + ThreadLocalRandom.current().nextInt(100);
      if (index >= ThreadLocalRandom.current().nextLong(rampCount + 1)) client.get(key.getBytes()).whenComplete((result, failure) -> counts.merge(
          failure == null ? "VALUE"
              : ((WeirException) (failure instanceof CompletionException ? failure.getCause() : failure)).getCode().name(),
          1L, Long::sum));
      if (index % rate == 0) {
        System.out.println(new TreeSet<>(counts.keySet()).stream().map(name -> "\"" + name + "\":" + counts.remove(name))
            .collect(Collectors.joining(",", "{", "}")));
      }
    }
  }
}
"""


def format_counts(seconds):
    return " ".join(
        f"{counts.get('VALUE', 0)}/{counts.get('OVERLOADED', 0)}/{counts.get('UNAVAILABLE', 0)}" for counts in seconds
    )


def count_failures(seconds):
    return sum(sum(counts.values()) - counts.get("VALUE", 0) for counts in seconds)


def run_scenario():
    parser = argparse.ArgumentParser()
    parser.add_argument("--control", action="store_true")
    for name, default in (
        ("round-trip-ms", 300),
        ("rate", 300),
        ("large-interval", 3),
        ("timeout-ms", 0),
        ("observation-s", 12),
        ("ramp-s", 20),
    ):
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--pause-s", type=float, default=1.2)
    options = parser.parse_args()
    with NamespaceCluster(3) as cluster, DelayedLink(cluster, APPLICATION_INDEX) as link:
        cluster.form_ring()
        for prefix, value_bytes in (("large", 40_000), ("small", 1000)):
            puts = [build_put(key, value_bytes=value_bytes) for key in build_keys(prefix, 100)]
            require_precondition(wait_until(lambda: set(cluster.execute_pipeline(0, puts)) == {"OK"}, 20), "no OK")
        link.set_conditions(options.round_trip_ms)
        source = cluster.directory / "ReadLoad.java"
        source.write_text(SOURCE)
        arguments = [cluster.get_seeds(), options.rate, options.large_interval, options.timeout_ms, options.ramp_s]
        command = [*link.command_prefix, find_java(), "-Xmx1g", "-cp", find_class_path(), source, *map(str, arguments)]
        client = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
        seconds = []
        threading.Thread(
            target=lambda: [seconds.append(json.loads(line)) for line in client.stdout], daemon=True
        ).start()
        try:
            is_steady = wait_until(
                lambda: len(seconds) >= max(7, options.ramp_s + 4) and count_failures(seconds[-4:]) == 0,
                30 + options.ramp_s,
            )
            log_message(f"VALUE/OVERLOADED/UNAVAILABLE per second, before: {format_counts(seconds)}")
            if not is_steady and not options.ramp_s and seconds:
                return [
                    f"{count_failures(seconds[-10:])} reads failed in the last 10 s of {len(seconds)}, without a fault"
                ]
            require_precondition(is_steady, "reads fail before the first pause")
            for node in range(3):
                start_index = len(seconds)
                if not options.control:
                    cluster.pause_node(node)
                    time.sleep(options.pause_s)
                    cluster.resume_node(node)
                time.sleep(5)
                late_index = len(seconds) + 1
                time.sleep(options.observation_s - 5)
                log_message(f"after the pause of n{node}: {format_counts(seconds[start_index:])}")
                late_seconds = seconds[late_index:]
                if count_failures(late_seconds):
                    total_count = sum(sum(counts.values()) for counts in late_seconds)
                    return [f"{count_failures(late_seconds)} of {total_count} reads failed over 5 s after the pause"]
        finally:
            client.kill()
    return []


if __name__ == "__main__":
    enter_private_namespaces()
    run_main(run_scenario)
