#!/usr/bin/env python3
"""Step 2 of the documented password rotation must fail no request of a Java client (X12, P15).

Two of five nodes are down, so range reads of some tags wait 1.5 s for their UNAVAILABLE. Writes to other partitions
succeed. The client's AUTH is a barrier behind those reads, and the node sheds the writes behind it after 500 ms.

--control leaves the client's password file unchanged.
"""
import signal
import sys
import time

from lib.clients_java import run_java_source
from lib.guards_cluster import CLIENT_PASSWORD, SecuredCluster
from lib.harness import log_message, run_main

NEW_PASSWORD = "client-new-Kp55rs"
SOURCE = r"""
import dev.weir.client.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;

/** Arguments: seed, password file, next password file, tags with a quorum, tags without one. */
public class Rotation {
  public static void main(String[] arguments) throws Exception {
    Map<String, Integer> errors = new ConcurrentSkipListMap<>();
    String[] healthyTags = arguments[3].split(","), unavailableTags = arguments[4].split(",");
    try (WeirClient client = WeirClient.builder().seeds(arguments[0]).passwordFile(Path.of(arguments[1])).build()) {
      // Negative indexes warm the client and the nodes up.
      for (int index = -300; index < 800; index++) {
        boolean isCounted = index >= 0;
        if (index == 200) Files.move(Path.of(arguments[2]), Path.of(arguments[1]), StandardCopyOption.ATOMIC_MOVE);
        if (index % 10 == 0) client.getRange(RangeQuery.ofTag(unavailableTags[Math.floorMod(index / 10, unavailableTags.length)]));
        for (String kind : List.of("with writer", "without writer")) {
          byte[] key = (healthyTags[Math.floorMod(index, healthyTags.length)] + index + kind).getBytes();
          client.put(key, new byte[1000], kind.equals("with writer") ? WriteOptions.ofWriter("w", 1) : WriteOptions.NONE)
              .whenComplete((outcome, failure) -> {
                if (failure != null && isCounted) errors.merge(kind + ": " + failure.getMessage(), 1, Integer::sum);
              });
        }
        Thread.sleep(10);
      }
    }
    System.out.println(errors);
  }
}
"""


def run_scenario():
    with SecuredCluster(is_small=True) as cluster:
        directory = cluster.directory
        (directory / "password").write_text(f"{CLIENT_PASSWORD}\n{NEW_PASSWORD}\n")
        (directory / "client_password").write_text(CLIENT_PASSWORD)
        (directory / "next_password").write_text(CLIENT_PASSWORD if "--control" in sys.argv else NEW_PASSWORD)
        cluster.form_cluster(5)
        tags = [f"{{{index}}}" for index in range(100)]
        unavailable_tags = [
            tag for tag in tags if {b"n3", b"n4"} <= set(cluster.execute_command("n0", "KV.REPLICAS", tag))
        ]
        for name in ("n3", "n4"):
            cluster.stop_node(name, signal.SIGKILL)
        time.sleep(5)
        errors = run_java_source(
            directory,
            "Rotation",
            SOURCE,
            f"127.0.0.1:{cluster.ports['n0']}",
            directory / "client_password",
            directory / "next_password",
            ",".join(tag for tag in tags if tag not in unavailable_tags),
            ",".join(unavailable_tags),
        )
        summary = f"errors of 1,600 writes to partitions with a quorum: {errors}"
        log_message(summary)
        return [] if errors == "{}" else [summary]


if __name__ == "__main__":
    run_main(run_scenario)
