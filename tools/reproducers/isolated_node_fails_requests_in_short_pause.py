#!/usr/bin/python3
"""The Java client must not report an isolated node's error while two replicas can answer within its timeout.

n0 of three nodes is cut off from its peers, but the client reaches it. The client sends 200 reads and 200 writes with
a writer per second. n1 and n2 pause for 100 ms once a second, as on a busy host.

--control kills n0 instead, with the same pauses.
"""
import concurrent.futures
import sys
import time

from lib.clients_java import run_java_source
from lib.harness import log_message, require_precondition, run_main, wait_until
from lib.namespaces import NamespaceCluster, enter_private_namespaces

SOURCE = """
import dev.weir.client.*;
import java.nio.file.*;
import java.util.concurrent.*;

public class PacedRequests {
  static final ConcurrentMap<String, Integer> FAILURE_COUNTS = new ConcurrentSkipListMap<>();

  static void recordResult(String name, CompletableFuture<?> future) {
    long startNanos = System.nanoTime();
    future.exceptionally(failure -> {
      boolean isEarly = System.nanoTime() - startNanos < 500_000_000;
      FAILURE_COUNTS.merge(name + " " + ((WeirException) failure).getCode() + (isEarly ? " within" : " after")
          + " 500 ms", 1, Integer::sum);
      return null;
    });
  }

  public static void main(String[] arguments) throws Exception {
    try (var client = WeirClient.builder().seeds(arguments[0]).password(System.getenv("WEIR_PASSWORD")).build()) {
      for (int index = 0; index < 4600; index++) {
        if (index == 600) {
          Files.createFile(Path.of(arguments[1]));
        }
        recordResult("get", client.get(("read:" + index).getBytes()));
        recordResult("put", client.put(("key:" + index).getBytes(), new byte[1000], WriteOptions.ofWriter("w", 1)));
        Thread.sleep(5);
      }
    }
    System.out.println(FAILURE_COUNTS);
  }
}
"""


def run_scenario():
    enter_private_namespaces()
    with NamespaceCluster(3) as cluster, concurrent.futures.ThreadPoolExecutor() as executor:
        cluster.form_ring()
        ready_path = cluster.directory / "ready"
        seed = "%s:%d" % cluster.get_address(1)
        load = executor.submit(run_java_source, cluster.directory, "PacedRequests", SOURCE, seed, ready_path)
        require_precondition(wait_until(ready_path.exists, 60, 0.1), "the client did not start within 60 s")
        if "--control" in sys.argv:
            cluster.kill_node(0)
        else:
            cluster.block_links([0], [1, 2])
        time.sleep(5)
        while not load.done():
            cluster.pause_node(1)
            cluster.pause_node(2)
            time.sleep(0.1)
            cluster.resume_node(1)
            cluster.resume_node(2)
            time.sleep(0.9)
        log_message(f"failures among 4,000 reads and 4,000 writes: {load.result()}")
        return [] if load.result() == "{}" else [f"requests failed although two replicas had a quorum: {load.result()}"]


run_main(run_scenario)
