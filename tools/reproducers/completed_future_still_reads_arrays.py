#!/usr/bin/env python3
"""An array may be reused once its future has completed, also if `orTimeout` or `cancel` completed it.

The client hands out the operation's own future, and never checks whether it is done. A later hedge or failover encodes the
caller's array again, so a key gets a value that was never written to it.

One node is paused while a loop writes 20 KB values from one buffer, each with `orTimeout(8 ms).join()`.
--control leaves out `orTimeout`.
"""
import signal
import sys
import threading

from lib.clients_java import run_java_source
from lib.cluster import Cluster
from lib.harness import HOST, run_main

SOURCE = r"""
import dev.weir.client.*;
import java.nio.ByteBuffer;
import java.util.concurrent.*;

public class ReuseLoad {
  public static void main(String[] arguments) throws Exception {
    try (WeirClient client = WeirClient.builder().seeds(arguments[0]).build()) {
      byte[] buffer = new byte[20_000];
      for (int index = 0; index < 1500; index++) {
        ByteBuffer.wrap(buffer).putInt(index);
        var future = client.put(("vehicle:" + index).getBytes(), buffer, WriteOptions.ofWriter("vehicle-" + index, 1));
        if (!Boolean.parseBoolean(arguments[1])) {
          future.orTimeout(8, TimeUnit.MILLISECONDS);
        }
        future.exceptionally(failure -> null).join();
      }
      Thread.sleep(3000);
      int wrongCount = 0;
      for (int index = 0; index < 1500; index++) {
        for (Sibling sibling : client.get(("vehicle:" + index).getBytes()).join().siblings()) {
          wrongCount += ByteBuffer.wrap(sibling.value()).getInt() == index ? 0 : 1;
        }
      }
      System.out.println(wrongCount);
    }
  }
}
"""


def run_scenario():
    with Cluster() as cluster:
        cluster.form_cluster(3)
        stop_event = threading.Event()

        def pause_node():
            while not stop_event.wait(1.5):
                cluster.processes["n2"].send_signal(signal.SIGSTOP)
                stop_event.wait(0.3)
                cluster.processes["n2"].send_signal(signal.SIGCONT)

        thread = threading.Thread(target=pause_node)
        thread.start()
        try:
            seeds = f"{HOST}:{cluster.ports['n0']}"
            wrong_count = int(run_java_source(cluster.directory, "ReuseLoad", SOURCE, seeds, "--control" in sys.argv))
        finally:
            stop_event.set()
            thread.join()
    return [f"{wrong_count} values of 1,500 keys belong to another key"] if wrong_count else []


if __name__ == "__main__":
    run_main(run_scenario)
