package dev.weir.client;

import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.direct.DirectRole;
import dev.weir.protocol.direct.NodeClock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends the operations that have a direct form to their replicas.
 *
 * <p>Invariant: load never selects a coordinator, which costs the nodes more. An operation whose
 * replicas are busy waits in the {@link Backlog}, or is shed there. It goes to a coordinator only
 * for a {@link CoordinationReason} (journal/client-overload.md).
 *
 * <p>Event loop only.
 */
final class DirectRouter {
  static final int REPLICA_COUNT = 3;

  /** The cause of a missing vote usually lasts: a fenced transfer, a ban or a catch-up. */
  private static final long SUSPENSION_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  // A quorum is late after twice the average latency, within these limits.
  private static final long MIN_LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long MAX_LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final int SMOOTHING_SAMPLE_COUNT = 1024;

  /** Applies except to a write that lacks a replica, so that a healthy cluster gives no HINTED. */
  private static final long MIN_HEALTHY_LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

  /** The order of magnitude of a read that misses the caches. */
  private static final long NANOS_PER_READ = TimeUnit.MICROSECONDS.toNanos(100);

  private static final int MAX_ATTEMPT_COUNT = 3;

  /** Per connection for writes. Their results have at most 8 KiB each. */
  private static final int MAX_SHARED_READ_COUNT = 8;

  /** Shared, because an overload sheds hundreds of thousands of operations per second. */
  private final RefusedException shedRefusal =
      new RefusedException(ErrorCode.OVERLOADED, "the replicas of this key have no room for it");

  private final OperationDispatcher dispatcher;
  private final CoordinatorRouter router;
  private final Backlog backlog;
  private final ReplicaState[] states = new ReplicaState[REPLICA_COUNT];

  // The attempts in the order of their start, until they are late.
  private final ArrayDeque<DirectAttempt<?>> degradedWrites = new ArrayDeque<>();
  private final ArrayDeque<DirectAttempt<?>> otherAttempts = new ArrayDeque<>();

  private int sampleCount;
  private long smoothedLatencyNanos = MIN_LATE_NANOS;
  private long lateNanos = MAX_LATE_NANOS;

  DirectRouter(OperationDispatcher dispatcher, CoordinatorRouter router) {
    this.dispatcher = dispatcher;
    this.router = router;
    backlog = new Backlog(dispatcher.config.timeoutNanos() / 2, this::trySend, this::shedOperation);
  }

  boolean isEligible(ClientOperation<?> operation) {
    return dispatcher.config.directRequests()
        && operation.command instanceof DirectCommand<?> command
        && command.allowsDirect();
  }

  void submitOperation(ClientOperation<?> operation, long nowNanos) {
    backlog.submitOperation(router.getGroup(operation.slot), operation, nowNanos);
  }

  /**
   * Sends a read of {@code owner} in the packets of this dispatcher's writes, if those are so many
   * that they wait for their flushes. Such reads are few and have small results, so they delay no
   * write. Returns false if the read needs the connections of {@code owner}.
   */
  <T> boolean trySendSharedRead(
      ClientOperation<T> operation, OperationDispatcher owner, long nowNanos) {
    ReplicaGroup group = router.getGroup(operation.slot);
    if (!dispatcher.flushScheduler.isBacklogged() || nowNanos - group.suspensionEndNanos < 0) {
      return false;
    }
    assessReplicas(group, /* isWrite= */ false, nowNanos);
    skipStarvedReplica(group, nowNanos);
    List<Connection> recipients = new ArrayList<>(REPLICA_COUNT);
    for (int index = 0; index < REPLICA_COUNT; index++) {
      if (states[index] == ReplicaState.READY
          && getConnection(group, index).getPendingReadCount() < MAX_SHARED_READ_COUNT) {
        recipients.add(getConnection(group, index));
      }
    }
    if (recipients.size() < 2 || !haveEqualStamps(recipients)) {
      return false;
    }
    sortByReadDelay(recipients, nowNanos);
    var attempt = new DirectAttempt<>(owner, operation, recipients, null, null, false, nowNanos);
    attempt.sendCopies(DirectRole.BOUNDED, nowNanos);
    otherAttempts.add(attempt);
    return true;
  }

  /**
   * Replaces an attempt that overloaded nodes have refused, or a shared read whose values are
   * large, if it was not the last. The windows pace it.
   */
  boolean tryRetry(ClientOperation<?> operation) {
    if (operation.directAttemptCount >= MAX_ATTEMPT_COUNT) {
      return false;
    }
    dispatcher.counters.retries.increment();
    backlog.addRetry(router.getGroup(operation.slot), operation);
    return true;
  }

  /** Call after input that may have made {@code node} ready. */
  void sendWaitingOperations(ServerNode node, long nowNanos) {
    backlog.sendOperations(group -> group.hasReplica(node), nowNanos);
  }

  private void shedOperation(ClientOperation<?> operation) {
    dispatcher.counters.shedOperations.increment();
    dispatcher.refuseAttempt(operation, shedRefusal);
  }

  private boolean trySend(ClientOperation<?> operation, long nowNanos) {
    if (dispatcher.isExpired(operation, nowNanos)) {
      return false; // After a pause, input can precede the tick that fails the operation.
    }
    ReplicaGroup group = router.getGroup(operation.slot);
    if (nowNanos - group.suspensionEndNanos < 0) {
      return trySendToCoordinator(operation, CoordinationReason.NO_VOTES, nowNanos);
    }
    boolean isWrite = operation.command instanceof WriteCommand;
    // It then stops waiting for nodes that may be paused, before the backlog would shed it.
    boolean isOld = nowNanos - operation.startNanos >= dispatcher.config.timeoutNanos() / 4;
    int delayedCount = 0;
    boolean hasBusyReplica = false;
    assessReplicas(group, isWrite, nowNanos);
    for (int index = 0; index < REPLICA_COUNT; index++) {
      if (isOld && states[index] == ReplicaState.CONNECTING) {
        states[index] = ReplicaState.STALLED;
      }
      if (states[index].isDelayed()) {
        delayedCount++;
        hasBusyReplica |= !group.replicas[index].isSilent();
      }
    }
    int unreachableCount = countReplicas(ReplicaState.UNREACHABLE);
    if (unreachableCount + countReplicas(ReplicaState.UNSUPPORTED) >= 2) {
      return trySendToCoordinator(
          operation,
          unreachableCount >= 2 ? CoordinationReason.UNREACHABLE : CoordinationReason.UNSUPPORTED,
          nowNanos);
    }
    int readyCount = countReplicas(ReplicaState.READY);
    Connection fallback = isWrite ? findFallback(group, operation.slot, nowNanos) : null;
    // A fallback replaces a replica that has failed or paused, but not one that is busy.
    if (readyCount >= 2 || (readyCount == 1 && fallback != null && !hasBusyReplica)) {
      return trySendToReplicas(operation, group, fallback, nowNanos);
    }
    if (readyCount + delayedCount < (fallback == null ? 2 : 1)
        && (isOld || !areAllNodesPausing(group, operation, nowNanos))) {
      return trySendToCoordinator(operation, CoordinationReason.STALLED, nowNanos);
    }
    for (int index = 0; isWrite && index < REPLICA_COUNT; index++) {
      if (states[index].isDelayed()) {
        getConnection(group, index).probeWindow(nowNanos);
      }
    }
    return false;
  }

  private void assessReplicas(ReplicaGroup group, boolean isWrite, long nowNanos) {
    for (int index = 0; index < REPLICA_COUNT; index++) {
      states[index] =
          index < group.replicas.length
              ? ReplicaState.assessNode(group.replicas[index], isWrite, nowNanos)
              : ReplicaState.UNSUPPORTED;
    }
  }

  /** Returns whether a replica is silent, and the best coordinator has recently been so too. */
  private boolean areAllNodesPausing(
      ReplicaGroup group, ClientOperation<?> operation, long nowNanos) {
    ServerNode coordinator = router.selectNode(operation, nowNanos);
    return coordinator != null
        && !coordinator.isHealthy()
        && Stream.of(group.replicas).anyMatch(ServerNode::isSilent);
  }

  private int countReplicas(ReplicaState state) {
    int count = 0;
    for (ReplicaState each : states) {
      count += each == state ? 1 : 0;
    }
    return count;
  }

  private static Connection getConnection(ReplicaGroup group, int index) {
    return Objects.requireNonNull(group.replicas[index].getConnection());
  }

  /**
   * A stall is often short, so its operations leave the backlog only when a coordinator has room.
   * They would otherwise still be in the coordinator's queue when the replicas are back.
   */
  private boolean trySendToCoordinator(
      ClientOperation<?> operation, CoordinationReason reason, long nowNanos) {
    ServerNode node = router.selectNode(operation, nowNanos);
    boolean isStall =
        reason == CoordinationReason.STALLED || reason == CoordinationReason.UNREACHABLE;
    if (isStall && node != null && node.isBacklogged()) {
      node.ensureConnection(nowNanos).probeWindow(nowNanos);
      return false;
    }
    operation.activeAttemptCount--;
    dispatcher.startCoordinated(operation, node, reason, nowNanos);
    return true;
  }

  /** Uses the {@link #states} of the replicas of {@code group}. */
  private <T> boolean trySendToReplicas(
      ClientOperation<T> operation,
      ReplicaGroup group,
      @Nullable Connection fallback,
      long nowNanos) {
    boolean isWrite = operation.command instanceof WriteCommand;
    skipStarvedReplica(group, nowNanos);
    List<Connection> recipients = new ArrayList<>(REPLICA_COUNT);
    Connection lagging = null;
    int storingCount = 0;
    int promptCount = 0;
    for (int index = 0; index < REPLICA_COUNT; index++) {
      ReplicaState state = states[index];
      if (state != ReplicaState.READY && !state.isDelayed()) {
        continue;
      }
      Connection connection = getConnection(group, index);
      storingCount += connection.isStoringCopies ? 1 : 0;
      if (state == ReplicaState.READY || (state == ReplicaState.FULL && isWrite)) {
        if (connection.tryRefuseStaleWrite(operation, nowNanos)) {
          return true;
        }
        recipients.add(connection);
        promptCount += connection.isStoringCopies && !connection.node.isSilent() ? 1 : 0;
      } else if (state == ReplicaState.LAGGING) {
        lagging = connection;
        // A replica that has to fetch its writes has no spare capacity.
        operation.recordCopyLatency(connection.node, ReplicaState.MAX_LAG_NANOS);
      }
    }
    if (!isWrite && !haveEqualStamps(recipients)) {
      return trySendToCoordinator(operation, CoordinationReason.UNSUPPORTED, nowNanos);
    }
    if (isWrite) {
      Collections.swap(recipients, 0, findPrimaryIndex(recipients, nowNanos));
    } else {
      sortByReadDelay(recipients, nowNanos);
    }
    // A flood makes its own replicas late. Its hints would carry the overload to the fallbacks.
    boolean isFlood =
        isWrite && operation.flowRequest != null && operation.flowRequest.isPartOfFlood();
    boolean needsSpareCopy = storingCount < REPLICA_COUNT && !isFlood;
    var attempt =
        new DirectAttempt<>(
            dispatcher, operation, recipients, lagging, fallback, needsSpareCopy, nowNanos);
    attempt.sendCopies(DirectRole.PRIMARY, nowNanos);
    if (isWrite && promptCount < 2) {
      attempt.handleLateQuorum(nowNanos);
    } else if (!isFlood) {
      (isWrite && (needsSpareCopy || lagging != null) ? degradedWrites : otherAttempts)
          .add(attempt);
    }
    return true;
  }

  /**
   * A starved replica pulls its writes in bulk, so it needs neither a copy nor a hint while both
   * others are prompt (journal/starved-node.md).
   */
  private void skipStarvedReplica(ReplicaGroup group, long nowNanos) {
    int starvedIndex = -1;
    int promptCount = 0;
    for (int index = 0; index < group.replicas.length && index < REPLICA_COUNT; index++) {
      Connection connection = group.replicas[index].getConnection();
      if (connection == null || states[index] == ReplicaState.UNREACHABLE) {
        return;
      }
      if (connection.clockPoller.clock.isStarved()) {
        starvedIndex = index;
      } else if (states[index] == ReplicaState.READY && isPrompt(connection, nowNanos)) {
        promptCount++;
      }
    }
    if (starvedIndex >= 0 && promptCount == 2) {
      states[starvedIndex] = ReplicaState.LAGGING;
    }
  }

  private static boolean haveEqualStamps(List<Connection> recipients) {
    return NodeClock.haveEqualStamps(recipients.stream().map(it -> it.clockPoller.clock).toList());
  }

  /** A write's primary is the first that is likely to store it soon. */
  private int findPrimaryIndex(List<Connection> recipients, long nowNanos) {
    int coolingIndex = -1;
    for (int index = 0; index < recipients.size(); index++) {
      Connection connection = recipients.get(index);
      if (isPrompt(connection, nowNanos)) {
        if (connection.node.isHealthy()) {
          return index;
        }
        coolingIndex = coolingIndex < 0 ? index : coolingIndex;
      }
    }
    return Math.max(0, coolingIndex);
  }

  /** The first replicas send the values, which are fetched again if those answer last. */
  private void sortByReadDelay(List<Connection> recipients, long nowNanos) {
    recipients.sort(Comparator.comparingLong(it -> estimateReadDelayNanos(it, nowNanos)));
  }

  private long estimateReadDelayNanos(Connection connection, long nowNanos) {
    if (!isPrompt(connection, nowNanos)) {
      return Long.MAX_VALUE;
    }
    return connection.getFlushDelayNanos(nowNanos)
        + connection.getPendingReadCount() * NANOS_PER_READ
        + (connection.node.isHealthy() ? 0 : lateNanos);
  }

  private boolean isPrompt(Connection connection, long nowNanos) {
    return connection.isVoting
        && !connection.clockPoller.clock.isDiskSlow()
        && !connection.clockPoller.clock.isStarved()
        && !isPaused(connection, nowNanos);
  }

  /** Returns whether the node has left a request unread for longer than a quorum should take. */
  boolean isPaused(Connection connection, long nowNanos) {
    return connection.getUnreadAgeNanos(nowNanos) >= lateNanos;
  }

  /** The slot selects among the fallbacks, so that the hints of one key merge. */
  private @Nullable Connection findFallback(ReplicaGroup group, int slot, long nowNanos) {
    for (int offset = 0; offset < group.fallbacks.length; offset++) {
      ServerNode node = group.fallbacks[(slot + offset) % group.fallbacks.length];
      Connection connection = node.getConnection();
      if (connection != null
          && ReplicaState.assessNode(node, /* isWrite= */ true, nowNanos) == ReplicaState.READY
          && isPrompt(connection, nowNanos)) {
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

  /** A missing vote may also mean that the partition has moved. */
  void suspendGroup(int slot, long nowNanos) {
    dispatcher.refreshRequester.run();
    router.getGroup(slot).suspensionEndNanos = nowNanos + SUSPENSION_NANOS;
  }

  void runTick(long nowNanos) {
    lateNanos =
        dispatcher.getFlushIntervalNanos()
            + Math.max(MIN_LATE_NANOS, Math.min(MAX_LATE_NANOS, 2 * smoothedLatencyNanos));
    // That clock stops with the client or its network path, whose stall delays every reply.
    long resendClockNanos = dispatcher.stallDetector.getResendClockNanos();
    handleLateAttempts(degradedWrites, resendClockNanos - lateNanos, nowNanos);
    handleLateAttempts(
        otherAttempts, resendClockNanos - Math.max(MIN_HEALTHY_LATE_NANOS, lateNanos), nowNanos);
    backlog.runTick(nowNanos);
  }

  private static void handleLateAttempts(
      ArrayDeque<DirectAttempt<?>> attempts, long maxStartNanos, long nowNanos) {
    while (!attempts.isEmpty()
        && (!attempts.element().isUndecided()
            || maxStartNanos - attempts.element().startNanos >= 0)) {
      attempts.remove().handleLateQuorum(nowNanos);
    }
  }
}
