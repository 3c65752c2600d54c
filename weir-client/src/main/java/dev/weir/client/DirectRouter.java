package dev.weir.client;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Decides whether an operation is sent to its replicas directly, and to which. Event loop only. */
final class DirectRouter {
  /** After a fallback, the cause usually lasts: a fenced transfer, a ban or a catch-up. */
  private static final long SUSPENSION_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Copies pass a closed window up to this lag, half of that at which a node refuses them. */
  private static final long MAX_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Beyond this, a coordinator is faster if it can replace the node with a fallback. */
  private static final long MAX_REQUIRED_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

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
   * Replaces the first attempt of {@code operation}, which the window of {@code selected} has
   * admitted, with a direct one if possible.
   *
   * @return false if the caller must send the operation itself
   */
  <T> boolean tryStartAttempt(Operation<T> operation, Node selected, long nowNanos) {
    List<Connection> recipients = listAvailable(operation, selected, nowNanos);
    long maxLagNanos = recipients.size() == REPLICA_COUNT ? MAX_LAG_NANOS : MAX_REQUIRED_LAG_NANOS;
    removeLagging(recipients, maxLagNanos, nowNanos);
    if (recipients.size() < 2 || !tryReserveRequest(operation)) {
      return false;
    }
    startAttempt(operation, recipients, selected, nowNanos);
    return true;
  }

  /**
   * Starts a direct attempt although the window of {@code selected} is closed, if any two replicas
   * have room. The copies of other operations could keep that window closed indefinitely.
   */
  <T> boolean tryBypassQueue(Operation<T> operation, Node selected, long nowNanos) {
    List<Connection> recipients = listAvailable(operation, selected, nowNanos);
    removeLagging(recipients, MAX_LAG_NANOS, nowNanos);
    int openCount = 0;
    for (int index = 0; index < recipients.size(); index++) {
      openCount += recipients.get(index).hasRoomForCopy() ? 1 : 0;
    }
    if (openCount < 2 || !tryReserveRequest(operation)) {
      return false;
    }
    startAttempt(operation, recipients, selected, nowNanos);
    return true;
  }

  private boolean tryReserveRequest(Operation<?> operation) {
    return dispatcher.congestion.tryReserveDirectRequest(operation.command instanceof WriteCommand);
  }

  private <T> void startAttempt(
      Operation<T> operation, List<Connection> recipients, Node selected, long nowNanos) {
    movePrimaryFirst(recipients, selected);
    operation.replaceWithDirectAttempt(selected);
    var command = (DirectCommand<T>) operation.command;
    new DirectAttempt<>(dispatcher, operation, command, recipients, nowNanos).sendCopies(nowNanos);
  }

  /**
   * Includes a cooling node, since a late third reply delays nothing. Returns none in a sustained
   * overload, where copies that pass the windows would turn certain refusals into timeouts.
   */
  private List<Connection> listAvailable(Operation<?> operation, Node selected, long nowNanos) {
    List<Connection> available = new ArrayList<>(REPLICA_COUNT);
    if (!dispatcher.config.directRequests()
        || operation.sentAttemptCount > 0
        || operation.hasDirectAttempt
        || selected.isOverloaded(nowNanos)
        || !(operation.command instanceof DirectCommand<?> command && command.allowsDirect())
        || suspensionEndNanos.containsKey(router.getReplicas(operation.slot))) {
      return available;
    }
    Node[] replicas = router.getReplicas(operation.slot);
    // Before the first topology, the replicas of every slot are the seeds.
    for (int index = 0; index < Math.min(REPLICA_COUNT, replicas.length); index++) {
      Connection connection = replicas[index].getConnection();
      if (connection != null
          && replicas[index].health.getState() != NodeHealth.State.UNRESPONSIVE
          && connection.refreshClock(nowNanos)
          && !(command instanceof WriteCommand && connection.clockPoller.clock.isDiskSlow())) {
        available.add(connection);
      }
    }
    return available;
  }

  private static void removeLagging(List<Connection> recipients, long maxLagNanos, long nowNanos) {
    recipients.removeIf(connection -> connection.getLagNanos(nowNanos) >= maxLagNanos);
  }

  /** The primary is {@code selected} if that node is likely to give a result. */
  private static void movePrimaryFirst(List<Connection> recipients, Node selected) {
    for (int index = 1; index < recipients.size(); index++) {
      Connection connection = recipients.get(index);
      if (canBePrimary(connection)
          && (connection.node == selected || !canBePrimary(recipients.get(0)))) {
        Collections.swap(recipients, 0, index);
      }
    }
  }

  private static boolean canBePrimary(Connection connection) {
    return connection.isVoting
        && connection.node.health.getState() == NodeHealth.State.HEALTHY
        && !connection.clockPoller.clock.isDiskSlow();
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
