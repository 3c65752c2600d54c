package dev.weir.cli.backup;

import dev.weir.cli.api.AdminClient;
import dev.weir.cli.api.CommandException;
import dev.weir.cli.api.NodeAddress;
import dev.weir.cli.api.Polling;
import dev.weir.cli.api.RequestRefusedException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/** The nodes through which a replication link finds one cluster. They share their credentials. */
public final class ClusterSeeds {
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private final List<NodeAddress> addresses;
  private final Supplier<AdminClient> clientFactory;
  private AdminClient client;
  private long loadTimeNanos = System.nanoTime();

  /** {@code clientFactory} reads the current credentials. Its client's address is ignored. */
  public ClusterSeeds(List<NodeAddress> addresses, Supplier<AdminClient> clientFactory) {
    this.addresses = List.copyOf(addresses);
    this.clientFactory = clientFactory;
    client = clientFactory.get();
  }

  List<NodeAddress> getAddresses() {
    return addresses;
  }

  /** Reads the credentials at most once a second, and keeps them while a file is unreadable. */
  synchronized AdminClient reloadClient() {
    if (System.nanoTime() - loadTimeNanos < RETRY_DELAY.toNanos()) {
      return client;
    }
    loadTimeNanos = System.nanoTime();
    try {
      client = clientFactory.get();
      return client;
    } catch (CommandException e) {
      return client;
    }
  }

  /**
   * Waits until a seed or a member of {@code known} answers. Only a seed's refusal, such as that of
   * a password, is thrown: a saved address may have passed to another cluster.
   */
  PageClient connectToCluster(ReplicationState.Cluster known, PrintWriter log) {
    for (boolean isFirstRound = true; ; isFirstRound = false) {
      for (NodeAddress address : addresses) {
        try {
          return new PageClient(reloadClient().withAddress(address), this);
        } catch (CommandException e) {
          if (e instanceof RequestRefusedException refusal && !PageClient.isTransient(refusal)) {
            throw e;
          }
          logFailure(e, isFirstRound, log);
        }
      }
      for (String address : known.addresses()) {
        try {
          var cluster =
              new PageClient(reloadClient().withAddress(NodeAddress.parse(address)), this);
          if (cluster.getClusterId().equals(known.id())) {
            return cluster;
          }
        } catch (CommandException e) {
          logFailure(e, isFirstRound, log);
        }
      }
      Polling.sleep(RETRY_DELAY);
    }
  }

  private static void logFailure(CommandException failure, boolean isFirstRound, PrintWriter log) {
    if (isFirstRound) {
      log.println(
          "weir: " + failure.getMessage() + "; retrying until a node of that cluster answers");
      log.flush();
    }
  }
}
