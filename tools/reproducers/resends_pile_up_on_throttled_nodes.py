#!/usr/bin/env python3
"""The Java client must not multiply the load of nodes that are short of CPU time.

Four nodes are stopped for 20 to 200 ms after every 20 to 100 ms, each at its own times, as under a CPU quota. The client
offers 1,500 writes/s with a writer for 40 s. Its hedges and retries must stay near their budget of 5%, and the writes
must succeed. The limit of 20% allows for the budget's burst and for resends that were answered promptly.

--coordinated turns direct requests off. --control stops no node.
"""
import random
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from lib.clients_java import run_java_source
from lib.cluster import Cluster
from lib.harness import HOST, log_message, run_main

WARM_UP_COUNT = 15_000
WRITE_COUNT = 60_000
SOURCE = r"""
import dev.weir.client.*;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

public class PacedWrites {
  public static void main(String[] arguments) {
    var failureCount = new AtomicInteger();
    WeirClient client = WeirClient.builder().seeds(arguments[0]).eventLoopThreadCount(1)
        .directRequests(Boolean.parseBoolean(arguments[2])).build();
    byte[] value = new byte[1000];
    long startNanos = System.nanoTime();
    for (int index = 0; index < Integer.parseInt(arguments[1]); index++) {
      LockSupport.parkNanos(startNanos + index * 1_000_000_000L / 1500 - System.nanoTime());
      client.put((startNanos + ":" + index).getBytes(), value, WriteOptions.ofWriter("vehicle", 1))
          .whenComplete((outcome, failure) -> failureCount.addAndGet(failure == null ? 0 : 1));
    }
    client.close();
    ClientStats stats = client.getStats();
    System.out.println(stats);
    System.out.println((stats.hedgeCount() + stats.retryCount()) + " " + failureCount);
  }
}
"""


def throttle_process(process, seed, stop_event):
    generator = random.Random(seed)
    while not stop_event.wait(generator.uniform(0.02, 0.1)):
        process.send_signal(signal.SIGSTOP)
        time.sleep(generator.uniform(0.02, 0.2))
        process.send_signal(signal.SIGCONT)


def run_writes(cluster, write_count):
    """Return the resend count and the failure count."""
    output = run_java_source(
        cluster.directory,
        "PacedWrites",
        SOURCE,
        f"{HOST}:{cluster.ports['n0']}",
        write_count,
        "--coordinated" not in sys.argv,
    )
    return map(int, output.split())


def run_scenario():
    stop_event = threading.Event()
    with Cluster() as cluster, ThreadPoolExecutor(4) as executor:
        names = cluster.form_cluster(4)
        run_writes(cluster, WARM_UP_COUNT)
        try:
            for seed, name in enumerate([] if "--control" in sys.argv else names):
                executor.submit(throttle_process, cluster.processes[name], seed, stop_event)
            resend_count, failure_count = run_writes(cluster, WRITE_COUNT)
        finally:
            stop_event.set()
    summary = f"{WRITE_COUNT} writes had {resend_count} resends and {failure_count} failures"
    log_message(summary)
    return [summary] if resend_count > WRITE_COUNT * 0.2 or failure_count > WRITE_COUNT * 0.01 else []


if __name__ == "__main__":
    run_main(run_scenario)
