#!/usr/bin/env python3
"""Bursts of Java requests must succeed while one of 3 nodes is cut off from its peers. --control kills it instead."""
import sys
import time
from lib.clients_java import JavaClient, run_java_source
from lib.harness import log_message, run_main
from lib.namespaces import NamespaceCluster, enter_private_namespaces

SOURCE = r"""
import dev.weir.client.*; import java.util.*; import java.util.concurrent.*;
public class NewClients {
  public static void main(String[] arguments) throws Exception {
    List<Long> failureCounts = new ArrayList<>(); Set<String> messages = new ConcurrentSkipListSet<>();
    for (int round = 0; round < 15; round++)
      try (WeirClient client = WeirClient.builder().seeds(arguments[0]).password(System.getenv("WEIR_PASSWORD")).build()) {
        Thread.sleep(Long.parseLong(arguments[1]));
        List<CompletableFuture<Boolean>> futures = new ArrayList<>();
        for (int index = 0; index < 1000; index++)
          futures.add(client.put((arguments[1] + ":" + round + ":" + index).getBytes(), new byte[1000], WriteOptions.NONE)
              .handle((result, failure) -> { if (failure != null) messages.add(failure.toString().replaceAll("[0-9]+", "N")); return failure != null; }));
        failureCounts.add(futures.stream().filter(CompletableFuture::join).count());
      }
    System.out.println(failureCounts + " " + messages);
    System.out.println(failureCounts.stream().mapToLong(count -> count).sum());
  }
}
"""


def run_scenario():
    enter_private_namespaces()
    failures = []
    with NamespaceCluster(3) as cluster:
        cluster.form_ring()
        seed = "%s:%d" % cluster.get_address(0)
        with JavaClient(cluster.directory, seed) as client:

            def run_bursts(label):
                for index in range(3):
                    for operation, key_count, value_bytes in (
                        ("put_with_writer", 5000, 1000),
                        ("get", 5000, 0),
                        ("multi_get", 5000, 0),
                        ("put_without_writer", 2000, 1000),
                    ):
                        counts = client.run_operation(operation, f"{label}{index}", key_count, value_bytes)
                        log_message(f"{label} {operation}: {counts} in {client.elapsed_ms} ms")
                        if label == "fault" and any("Exception" in name for name in counts):
                            failures.append(f"{operation}: {counts}")

            run_bursts("warm-up")
            cluster.kill_node(1) if "--control" in sys.argv else cluster.block_links([1], cluster.members)
            time.sleep(12)
            run_bursts("fault")
        for delay_ms in (0, 300):
            failure_count = int(run_java_source(cluster.directory, "NewClients", SOURCE, seed, delay_ms))
            if failure_count:
                failures.append(
                    f"new clients, delay_ms={delay_ms}: {failure_count} of 15000 writes without a writer failed"
                )
    return failures


run_main(run_scenario)
