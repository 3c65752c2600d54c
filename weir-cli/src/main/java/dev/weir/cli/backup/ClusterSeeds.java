package dev.weir.cli.backup;

import dev.weir.cli.api.AdminClient;
import dev.weir.cli.api.CommandException;
import dev.weir.cli.api.NodeAddress;
import dev.weir.cli.api.Polling;
import dev.weir.cli.api.RequestRefusedException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;

/** The nodes through which a replication link finds one cluster. They share their credentials. */
public record ClusterSeeds(List<AdminClient> clients) {
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /**
   * Waits until a seed or a member of {@code known} answers. Only a seed's refusal, such as that of
   * a password, is thrown: a saved address may have passed to another cluster.
   */
  PageClient connectToCluster(ReplicationState.Cluster known, PrintWriter log) {
    for (boolean isFirstRound = true; ; isFirstRound = false) {
      for (AdminClient client : clients) {
        try {
          return new PageClient(client);
        } catch (CommandException e) {
          if (e instanceof RequestRefusedException refusal && !PageClient.isTransient(refusal)) {
            throw e;
          }
          logFailure(e, isFirstRound, log);
        }
      }
      for (String address : known.addresses()) {
        try {
          var cluster = new PageClient(clients.get(0).withAddress(NodeAddress.parse(address)));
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
