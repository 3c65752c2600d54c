package dev.weir.client;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Decides whether an operation is sent to its replicas directly, and to which. Event loop only. */
final class DirectRouter {
  /** After a fallback, the cause usually lasts: a fenced transfer, a ban or a catch-up. */
  private static final long SUSPENSION_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final int REPLICA_COUNT = 3;

  private final Dispatcher dispatcher;
  private final Router router;

  /** By the replicas of a slot range, the time until which its operations use coordinators. */
  private final IdentityHashMap<Node[], Long> suspensionEndNanos = new IdentityHashMap<>();

  DirectRouter(Dispatcher dispatcher, Router router) {
    this.dispatcher = dispatcher;
    this.router = router;
  }

  /**
   * Replaces the first attempt of {@code operation}, which is about to be sent to {@code selected},
   * with a direct one if possible. Deciding this late leaves queues and refusals the same for both
   * paths.
   */
  <T> boolean tryStartAttempt(Operation<T> operation, Node selected, long nowNanos) {
    if (!dispatcher.config.directRequests()
        || operation.sentAttemptCount > 0
        || operation.hasDirectAttempt
        || !(operation.command instanceof DirectCommand<T> command && command.allowsDirect())) {
      return false;
    }
    Node[] replicas = router.getReplicas(operation.slot);
    List<Connection> recipients =
        selectRecipients(replicas, selected, command instanceof WriteCommand, nowNanos);
    if (recipients.size() < 2 || suspensionEndNanos.containsKey(replicas)) {
      return false;
    }
    operation.replaceWithDirectAttempt(selected);
    new DirectAttempt<>(dispatcher, operation, command, recipients, nowNanos).sendCopies(nowNanos);
    return true;
  }

  /** Returns the primary first. It is {@code selected} if that node is likely to give a result. */
  private static List<Connection> selectRecipients(
      Node[] replicas, Node selected, boolean isWrite, long nowNanos) {
    List<Connection> recipients = new ArrayList<>(REPLICA_COUNT);
    // Before the first topology, the replicas of every slot are the seeds.
    for (int index = 0; index < Math.min(REPLICA_COUNT, replicas.length); index++) {
      Node node = replicas[index];
      Connection connection = node.getConnection();
      if (connection != null
          && node.health.getState() == NodeHealth.State.HEALTHY
          && connection.prepareDirectRequest(nowNanos)
          && !(isWrite && connection.clockPoller.clock.isDiskSlow())) {
        boolean isPrimary =
            recipients.isEmpty()
                || (canBePrimary(connection)
                    && (node == selected || !canBePrimary(recipients.get(0))));
        recipients.add(isPrimary ? 0 : recipients.size(), connection);
      }
    }
    return recipients;
  }

  private static boolean canBePrimary(Connection connection) {
    return connection.isVoting && !connection.clockPoller.clock.isDiskSlow();
  }

  /** A missing vote may also mean that the partition has moved. */
  void suspendRange(int slot, long nowNanos) {
    dispatcher.refreshRequester.run();
    suspensionEndNanos.put(router.getReplicas(slot), nowNanos + SUSPENSION_NANOS);
  }

  void runTick(long nowNanos) {
    if (!suspensionEndNanos.isEmpty()) {
      suspensionEndNanos.values().removeIf(endNanos -> nowNanos - endNanos >= 0);
    }
  }
}
