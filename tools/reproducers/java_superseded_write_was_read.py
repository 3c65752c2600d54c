#!/usr/bin/env python3
"""No quorum read may return a write for which one Java put reports SUPERSEDED (docs/guarantees.md: "It is never seen").

One client sends plain writes with rising sequences to 8 keys, each every 10 ms. A second one reads them. One node at a
time is paused for 2.5 s. The writer uses directRequests(false). Run it from the project root.

--direct   the writer has the default settings.
--reset    resets the connections to the client ports instead of pausing nodes. Needs root and its own network namespace.
--no-fault causes no fault.
--control  waits for each write before the next.
"""
import itertools
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from lib.clients_java import run_java_source
from lib.cluster import Cluster
from lib.harness import HOST, log_message, run_main

SOURCE = r"""
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.client.*;
import dev.weir.protocol.ErrorCode;
import java.util.*;
import java.util.concurrent.*;

public class PlainWrites {
  public static void main(String[] arguments) throws Exception {
    Map<String, Long> readNanosByValue = new ConcurrentHashMap<>();
    Map<String, Long> refusalNanosByValue = new ConcurrentHashMap<>();
    Map<String, Long> outcomeCounts = new ConcurrentHashMap<>();
    long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(40);
    try (WeirClient reader = WeirClient.builder().seeds(arguments[0]).build();
        WeirClient writer = WeirClient.builder().seeds(arguments[0]).directRequests(Boolean.parseBoolean(arguments[1])).build()) {
      for (int index = 0; index < 8; index++) {
        byte[] key = ("vehicle:" + index).getBytes(UTF_8);
        new Thread(() -> {
          for (long startNanos; (startNanos = System.nanoTime()) - endNanos < 0; ) {
            try {
              for (Sibling sibling : reader.get(key).join().siblings()) {
                readNanosByValue.put(new String(sibling.value(), UTF_8), startNanos);
              }
            } catch (CompletionException failure) {
              java.util.concurrent.locks.LockSupport.parkNanos(1_000_000);
            }
          }
        }).start();
      }
      for (long sequence = 1; System.nanoTime() - endNanos < 0; sequence++) {
        for (int index = 0; index < 8; index++) {
          String key = "vehicle:" + index;
          String value = key + "/" + sequence;
          var write = writer.put(key.getBytes(UTF_8), value.getBytes(UTF_8), WriteOptions.ofWriter(key, sequence)).whenComplete((outcome, failure) -> {
            var cause = (WeirException) (failure instanceof CompletionException ? failure.getCause() : failure);
            outcomeCounts.merge(cause == null ? outcome.toString() : cause.getClass().getSimpleName() + " " + cause.getMessage().replaceAll("[0-9]+", "N"), 1L, Long::sum);
            if (cause != null && cause.getCode() == ErrorCode.SUPERSEDED) {
              refusalNanosByValue.put(value, System.nanoTime());
            }
          });
          if (Boolean.parseBoolean(arguments[2])) {
            write.exceptionally(failure -> null).join();
          }
        }
        Thread.sleep(10);
      }
    }
    outcomeCounts.forEach((outcome, count) -> System.out.println(count + " " + outcome));
    List<String> seen = refusalNanosByValue.keySet().stream().filter(readNanosByValue::containsKey).toList();
    System.out.println(seen.size() + " " + seen.stream().filter(it -> readNanosByValue.get(it) > refusalNanosByValue.get(it)).count());
  }
}
"""


def run_scenario():
    with Cluster() as cluster, ThreadPoolExecutor(1) as executor:
        names = cluster.form_cluster(3)
        load = executor.submit(
            run_java_source,
            cluster.directory,
            "PlainWrites",
            SOURCE,
            f"{HOST}:{cluster.ports['n0']}",
            "--direct" in sys.argv,
            "--control" in sys.argv,
        )
        time.sleep(8)
        for name in itertools.cycle(names):
            if load.done() or "--no-fault" in sys.argv:
                break
            if "--reset" in sys.argv:
                condition = " or ".join(f"src {HOST}:{port}" for port in cluster.ports.values())
                subprocess.run(["ss", "-tK", "state", "established", condition], stdout=subprocess.DEVNULL, check=True)
                time.sleep(1.5)
                continue
            cluster.processes[name].send_signal(signal.SIGSTOP)
            time.sleep(2.5)
            cluster.processes[name].send_signal(signal.SIGCONT)
            time.sleep(1.5)
        seen_count, later_count = map(int, load.result().split())
    summary = f"quorum reads returned {seen_count} SUPERSEDED writes, {later_count} of them after the answer"
    log_message(summary)
    return [summary] if seen_count else []


if __name__ == "__main__":
    run_main(run_scenario)
