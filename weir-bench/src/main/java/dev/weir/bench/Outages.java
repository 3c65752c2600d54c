package dev.weir.bench;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The periods in which a fault injector has paused a node of a local cluster, or restricted its
 * link to the clients. Nodes are identified by their client port. Thread-safe.
 */
public final class Outages {
  private final Set<Integer> activePorts = new HashSet<>();
  private final Map<Integer, Long> endNanosByPort = new HashMap<>();

  public synchronized void beginOutage(int clientPort) {
    activePorts.add(clientPort);
  }

  /** Does nothing if the node has no outage. */
  public synchronized void endOutage(int clientPort) {
    if (activePorts.remove(clientPort)) {
      endNanosByPort.put(clientPort, System.nanoTime());
    }
  }

  synchronized boolean hadOutageWithin(int clientPort, Duration period) {
    Long endNanos = endNanosByPort.get(clientPort);
    return activePorts.contains(clientPort)
        || (endNanos != null && System.nanoTime() - endNanos <= period.toNanos());
  }
}
