package dev.weir.client;

import dev.weir.protocol.direct.NodeClock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Decides whether an operation is sent to its replicas directly, and to which. Event loop only. */
final class DirectRouter {
  enum Result {
    STARTED,
    NEEDS_ROOM,
    NEEDS_COORDINATOR
  }

  /** After a fallback, the cause usually lasts: a fenced transfer, a ban or a catch-up. */
  private static final long SUSPENSION_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Long, because the requests of the first round trips after it may all be sent twice again. */
  private static final long BUDGET_SUSPENSION_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Copies pass a closed window up to this lag, half of that at which a node refuses them. */
  private static final long MAX_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Beyond this, a coordinator is faster if it can replace the node with a fallback. */
  private static final long MAX_REQUIRED_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  // A quorum is late after twice the average latency, within these limits.
  private static final long MIN_LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long MAX_LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final int SMOOTHING_SAMPLE_COUNT = 1024;

  /** A replica has stalled after this multiple of that time. */
  private static final int STALL_MULTIPLE = 3;

  static final int REPLICA_COUNT = 3;

  /**
   * Only failed direct attempts spend this. A suspension doubles the nodes' packets, so resends of
   * coordinated requests would otherwise renew it indefinitely (journal/unsharded-clients.md).
   */
  final ResendBudget fallBackBudget = new ResendBudget();

  private final OperationDispatcher dispatcher;
  private final CoordinatorRouter router;

  /** By the replicas of a slot range, the time until which its writes use coordinators. */
  private final IdentityHashMap<ServerNode[], Long> writeSuspensionEndNanos =
      new IdentityHashMap<>();

  /** The same for reads, which need caught-up replicas. */
  private final IdentityHashMap<ServerNode[], Long> readSuspensionEndNanos =
      new IdentityHashMap<>();

  /** In the order of their start, until their quorum is late. */
  private final ArrayDeque<DirectAttempt<?>> attemptsWithFallback = new ArrayDeque<>();

  private long budgetSuspensionEndNanos = System.nanoTime();
  private int sampleCount;
  private long smoothedLatencyNanos = MIN_LATE_NANOS;
  private long lateNanos = MAX_LATE_NANOS;

  DirectRouter(OperationDispatcher dispatcher, CoordinatorRouter router) {
    this.dispatcher = dispatcher;
    this.router = router;
  }

  /**
   * Replaces the first attempt of {@code operation} on {@code selected} with a direct one if
   * possible. It waits for room on any two recipients, which need not include {@code selected}.
   */
  <T> Result tryStartAttempt(ClientOperation<T> operation, ServerNode selected, long nowNanos) {
    if (!isEligible(operation, selected, nowNanos)) {
      return Result.NEEDS_COORDINATOR;
    }
    boolean isWrite = operation.command instanceof WriteCommand;
    ServerNode[] replicas = router.getReplicas(operation.slot);
    List<Connection> recipients = new ArrayList<>(REPLICA_COUNT);
    int reliableCount = 0;
    int storingCount = 0;
    int slowCount = 0;
    // Before the first topology, the replicas of every slot are the seeds.
    for (int index = 0; index < Math.min(REPLICA_COUNT, replicas.length); index++) {
      Connection connection = findAvailable(replicas[index], nowNanos);
      if (isWrite
          && (connection == null
              ? isStalled(replicas[index], nowNanos)
              : connection.clockPoller.clock.isDiskSlow())) {
        slowCount++;
      } else if (connection != null) {
        recipients.add(connection);
        storingCount += connection.isStoringCopies ? 1 : 0;
        reliableCount += isReliable(connection, nowNanos) ? 1 : 0;
      }
    }
    // With two replicas out of its reach, the client may be cut off where a coordinator is not.
    if (recipients.isEmpty() || recipients.size() + slowCount < 2) {
      return Result.NEEDS_COORDINATOR;
    }
    if (!isWrite
        && !NodeClock.haveEqualStamps(
            recipients.stream().map(it -> it.clockPoller.clock).toList())) {
      return Result.NEEDS_COORDINATOR;
    }
    if (isWrite) {
      movePrimaryFirst(recipients, selected, nowNanos);
    } else {
      ReadRecipients.removeBacklogged(recipients);
      movePrimaryFirst(
          recipients, ReadRecipients.findFastest(recipients, selected, nowNanos), nowNanos);
    }
    // While three replicas store copies, only the retry of a late write has a fallback.
    Connection fallback =
        isWrite && reliableCount > 0 && storingCount < REPLICA_COUNT
            ? findFallback(operation.slot, nowNanos)
            : null;
    if (fallback == null && !hasPromptQuorum(recipients, nowNanos)) {
      return Result.NEEDS_COORDINATOR;
    }
    if (countWithRoom(recipients) + (fallback == null ? 0 : 1) < 2) {
      return Result.NEEDS_ROOM;
    }
    if (!dispatcher.congestion.tryReserveDirectRequest(isWrite)) {
      return Result.NEEDS_COORDINATOR;
    }
    operation.replaceWithDirectAttempt(selected);
    var attempt = new DirectAttempt<>(dispatcher, operation, recipients, fallback, nowNanos);
    operation.directAttempt = attempt;
    attempt.sendCopies(nowNanos);
    if (fallback != null && reliableCount < 2) {
      attempt.handleLateQuorum(nowNanos);
    } else if (fallback != null) {
      attemptsWithFallback.add(attempt);
    }
    return Result.STARTED;
  }

  /**
   * In a sustained overload, direct attempts turn refusals into unknown outcomes, and gain no
   * throughput (journal/client-stalls.md).
   */
  private boolean isEligible(ClientOperation<?> operation, ServerNode selected, long nowNanos) {
    return dispatcher.config.directRequests()
        && operation.getSendCount() == 0
        && nowNanos - budgetSuspensionEndNanos >= 0
        && !selected.isOverloaded(nowNanos)
        && operation.command instanceof DirectCommand<?> command
        && command.allowsDirect()
        && !getSuspensions(operation).containsKey(router.getReplicas(operation.slot));
  }

  /** Includes a cooling node, since a late third reply delays nothing. */
  private static @Nullable Connection findAvailable(ServerNode node, long nowNanos) {
    Connection connection = node.getConnection();
    return connection != null
            && node.health.getState() != NodeHealth.State.UNRESPONSIVE
            && connection.refreshClock(nowNanos)
            && connection.getLagNanos(nowNanos) < MAX_LAG_NANOS
        ? connection
        : null;
  }

  /** Returns whether a coordinator would probably wait for {@code node} too. */
  private static boolean isStalled(ServerNode node, long nowNanos) {
    Connection connection = node.getConnection();
    return connection != null
        && (node.health.getState() == NodeHealth.State.UNRESPONSIVE
            ? node.health.mayBePaused() && !connection.inFlight.isEmpty()
            : connection.getLagNanos(nowNanos) >= MAX_LAG_NANOS);
  }

  /** Returns whether the node is likely to vote in time. */
  private boolean isReliable(Connection connection, long nowNanos) {
    return connection.isStoringCopies
        && connection.getUnreadAgeNanos(nowNanos) < getHedgeDelayNanos();
  }

  /**
   * A coordinator would ask the same replicas, so it helps only if two of them have stalled. The
   * delay follows the latency, so that a load that slows all nodes causes no hedges.
   */
  long getHedgeDelayNanos() {
    return STALL_MULTIPLE * lateNanos;
  }

  /** Returns whether the node has left a request unread for longer than a quorum should take. */
  boolean isPaused(Connection connection, long nowNanos) {
    return connection.getUnreadAgeNanos(nowNanos) >= lateNanos;
  }

  private boolean isPrompt(Connection connection, long nowNanos) {
    return connection.node.health.getState() == NodeHealth.State.HEALTHY
        && !connection.clockPoller.clock.isDiskSlow()
        && !isPaused(connection, nowNanos);
  }

  private static boolean hasPromptQuorum(List<Connection> recipients, long nowNanos) {
    return recipients.size() == REPLICA_COUNT
        || (recipients.size() == 2
            && recipients.get(0).getLagNanos(nowNanos) < MAX_REQUIRED_LAG_NANOS
            && recipients.get(1).getLagNanos(nowNanos) < MAX_REQUIRED_LAG_NANOS);
  }

  private static int countWithRoom(List<Connection> recipients) {
    int roomCount = 0;
    for (int index = 0; index < recipients.size(); index++) {
      roomCount += recipients.get(index).hasRoomForCopy() ? 1 : 0;
    }
    return roomCount;
  }

  /** The primary is {@code selected} if that node is likely to give a result. */
  private void movePrimaryFirst(List<Connection> recipients, ServerNode selected, long nowNanos) {
    for (int index = 1; index < recipients.size(); index++) {
      Connection connection = recipients.get(index);
      if (canBePrimary(connection, nowNanos)
          && (connection.node == selected || !canBePrimary(recipients.get(0), nowNanos))) {
        Collections.swap(recipients, 0, index);
      }
    }
  }

  private boolean canBePrimary(Connection connection, long nowNanos) {
    return connection.isVoting && isPrompt(connection, nowNanos);
  }

  /** The slot selects among the fallbacks, so that the hints of one key merge. */
  @Nullable Connection findFallback(int slot, long nowNanos) {
    List<Endpoint> fallbacks = router.getFallbacks(slot);
    for (int offset = 0; offset < fallbacks.size(); offset++) {
      ServerNode node = router.findNode(fallbacks.get((slot + offset) % fallbacks.size()));
      Connection connection = node == null ? null : findAvailable(node, nowNanos);
      if (connection != null && connection.hasRoomForCopy() && canBePrimary(connection, nowNanos)) {
        return connection;
      }
    }
    return null;
  }

  void recordLatency(long latencyNanos) {
    sampleCount = Math.min(sampleCount + 1, SMOOTHING_SAMPLE_COUNT);
    smoothedLatencyNanos +=
        (Math.min(latencyNanos, MAX_LATE_NANOS) - smoothedLatencyNanos) / sampleCount;
  }

  /** Stops all direct attempts if too many of them are repeated through a coordinator. */
  void recordFallBack(ClientOperation<?> operation, long nowNanos) {
    if (!fallBackBudget.tryReserveFailover(operation)) {
      budgetSuspensionEndNanos = nowNanos + BUDGET_SUSPENSION_NANOS;
    }
  }

  /** A missing vote may also mean that the partition has moved. */
  void suspendRange(ClientOperation<?> operation, long nowNanos) {
    dispatcher.refreshRequester.run();
    getSuspensions(operation).put(router.getReplicas(operation.slot), nowNanos + SUSPENSION_NANOS);
  }

  private IdentityHashMap<ServerNode[], Long> getSuspensions(ClientOperation<?> operation) {
    return operation.command instanceof WriteCommand
        ? writeSuspensionEndNanos
        : readSuspensionEndNanos;
  }

  void runTick(long nowNanos) {
    lateNanos =
        dispatcher.congestion.getFlushIntervalNanos()
            + Math.max(MIN_LATE_NANOS, Math.min(MAX_LATE_NANOS, 2 * smoothedLatencyNanos));
    while (!attemptsWithFallback.isEmpty()
        && nowNanos - attemptsWithFallback.element().startNanos >= lateNanos) {
      attemptsWithFallback.remove().handleLateQuorum(nowNanos);
    }
    endSuspensions(writeSuspensionEndNanos, nowNanos);
    endSuspensions(readSuspensionEndNanos, nowNanos);
  }

  private static void endSuspensions(
      IdentityHashMap<ServerNode[], Long> suspensionEndNanos, long nowNanos) {
    if (!suspensionEndNanos.isEmpty()) {
      suspensionEndNanos.values().removeIf(endNanos -> nowNanos - endNanos >= 0);
    }
  }
}
