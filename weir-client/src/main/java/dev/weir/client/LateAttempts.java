package dev.weir.client;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Hedges the late attempts of a {@link OperationDispatcher}, and fails over those of cooled nodes.
 * Thread ownership: its event loop.
 */
final class LateAttempts {
  private final OperationDispatcher dispatcher;

  LateAttempts(OperationDispatcher dispatcher) {
    this.dispatcher = dispatcher;
  }

  void resendOperations(List<ServerNode> nodes, @Nullable ServerNode healthiest, long nowNanos) {
    for (int index = 0; index < nodes.size(); index++) {
      ServerNode node = nodes.get(index);
      Connection connection = node.getConnection();
      if (connection == null) {
        continue;
      }
      if ((healthiest != null && OperationDispatcher.isHealthier(healthiest, node))
          || (node.health.getState() != NodeHealth.State.UNRESPONSIVE
              && connection.hasLostRequest(nowNanos))) {
        failOver(node, connection, nowNanos);
      }
      connection.hedgeCursor = sendHedges(connection.inFlight, connection.hedgeCursor, nowNanos);
      if (healthiest != null && healthiest.isHealthy()) {
        abandonStalledCopies(node, connection, nowNanos);
      }
    }
  }

  /**
   * Stops waiting for the direct requests of a node that has answered none for {@link
   * ReplicaState#MAX_LAG_NANOS}. A node that is only overloaded answers some. The caller has found
   * a healthy coordinator.
   */
  private void abandonStalledCopies(ServerNode node, Connection connection, long nowNanos) {
    long resendClockNanos = dispatcher.stallDetector.getResendClockNanos();
    if (!node.exceedsMaxLag(resendClockNanos - connection.lastDirectReplyNanos)) {
      return;
    }
    InFlightTable inFlight = connection.inFlight;
    long index = Math.max(connection.abandonCursor, inFlight.getOldestIndex());
    for (;
        index < inFlight.getNextIndex()
            && node.exceedsMaxLag(resendClockNanos - inFlight.getSendNanos(index));
        index++) {
      if (inFlight.get(index) instanceof PendingFrame frame) {
        frame.abandonReplies(nowNanos);
      } else if (inFlight.get(index) instanceof DirectAttempt.Copy copy) {
        if (mayBeReceivingReply(copy.getOperation(), nowNanos)) {
          break;
        }
        copy.abandonReply(nowNanos);
      }
    }
    connection.abandonCursor = index;
  }

  /** Hedges the late coordinated attempts from {@code cursor} on, and returns its next value. */
  private long sendHedges(InFlightTable inFlight, long cursor, long nowNanos) {
    long delayNanos = dispatcher.hedgePolicy.getDelayNanos() + dispatcher.getFlushIntervalNanos();
    long maxSendNanos = dispatcher.stallDetector.getResendClockNanos() - delayNanos;
    long index = Math.max(cursor, inFlight.getOldestIndex());
    long firstDeferredIndex = Long.MAX_VALUE;
    for (;
        index < inFlight.getNextIndex() && maxSendNanos - inFlight.getSendNanos(index) >= 0;
        index++) {
      if (!(inFlight.get(index) instanceof ClientOperation<?> operation)
          || operation.activeAttemptCount > 1
          || !operation.command.isHedged()) {
        continue;
      }
      if (mayBeReceivingReply(operation, nowNanos) || mayBeInTransit(operation, nowNanos)) {
        firstDeferredIndex = Math.min(firstDeferredIndex, index);
        continue;
      }
      if (!tryHedge(operation, nowNanos)) {
        break;
      }
    }
    return Math.min(index, firstDeferredIndex);
  }

  /** Returns false if the budget is spent. */
  private boolean tryHedge(ClientOperation<?> operation, long nowNanos) {
    ServerNode next = dispatcher.selectNextNode(operation, nowNanos);
    if (next != null
        && next.health.getState() == NodeHealth.State.HEALTHY
        && !next.isBacklogged()) {
      if (!dispatcher.hedgedResends.tryReserveAttempt(operation)) {
        return false;
      }
      dispatcher.counters.hedges.increment();
      OperationDispatcher.startAttempt(operation, next, nowNanos);
    }
    return true;
  }

  /** A second copy of the reply would share the link. A batch keeps time for one failover. */
  private boolean mayBeReceivingReply(ClientOperation<?> operation, long nowNanos) {
    return nowNanos - operation.replyTransferEndNanos < 0
        || (operation.command.getBatchKeyCount() > 0
            && dispatcher.slowReplies.isArriving(nowNanos)
            && !dispatcher.isExpired(operation, nowNanos + dispatcher.config.timeoutNanos() / 4));
  }

  /** A node is silent while it receives a request, and a second copy would share the link. */
  private boolean mayBeInTransit(ClientOperation<?> operation, long nowNanos) {
    return nowNanos - operation.lastSendNanos < dispatcher.getTransferNanos(operation);
  }

  /**
   * Sends a cooled node's operations to healthier nodes. Each is visited at every tick until it
   * completes, because the budget, the nodes' health and its other attempts change.
   */
  private void failOver(ServerNode node, Connection connection, long nowNanos) {
    InFlightTable inFlight = connection.inFlight;
    long firstPendingIndex = inFlight.getNextIndex();
    for (long index = Math.max(connection.failoverCursor, inFlight.getOldestIndex());
        index < inFlight.getNextIndex();
        index++) {
      if (!(inFlight.get(index) instanceof ClientOperation<?> operation) || operation.done) {
        continue;
      }
      firstPendingIndex = Math.min(firstPendingIndex, index);
      if (!mayBeReceivingReply(operation, nowNanos)
          && !operation.hasLaterAttempt(node)
          && !mayBeInTransit(operation, nowNanos)) {
        boolean isLost = connection.isRequestLost(index, nowNanos);
        ServerNode next = selectHealthierNode(operation, node, nowNanos);
        if (next == null && isLost && operation.command.isHedged()) {
          next = selectWorkingNode(operation, inFlight.getSendNanos(index), connection, nowNanos);
        }
        if (next != null
            && (dispatcher.getBudget(operation).tryReserveFailover(operation) || isLost)) {
          dispatcher.startRetry(operation, next, nowNanos);
        }
      }
    }
    connection.failoverCursor = firstPendingIndex;
    connection.sendQueues.forEach(queue -> moveUnsentOperations(node, queue, nowNanos));
  }

  private void moveUnsentOperations(ServerNode node, SendQueue queue, long nowNanos) {
    for (int count = queue.getCount(); count > 0; count--) {
      ClientOperation<?> operation = Objects.requireNonNull(queue.poll());
      ServerNode next = selectHealthierNode(operation, node, nowNanos);
      if (next != null) {
        dispatcher.startRetry(operation, next, nowNanos);
        operation.cancelAttempt(node);
      } else if (!operation.done) {
        queue.add(operation, nowNanos);
      }
    }
  }

  private @Nullable ServerNode selectHealthierNode(
      ClientOperation<?> operation, ServerNode node, long nowNanos) {
    ServerNode next = dispatcher.selectNextNode(operation, nowNanos);
    return next != null && next.getState(operation).isBetterThan(node.getState(operation))
        ? next
        : null;
  }

  /** A reply to PING makes a node healthy, but only a result shows that it works. */
  private @Nullable ServerNode selectWorkingNode(
      ClientOperation<?> operation, long sendNanos, Connection stalled, long nowNanos) {
    ServerNode next = dispatcher.selectNextNode(operation, nowNanos);
    return next != null
            && next.getState(operation) != NodeHealth.State.UNRESPONSIVE
            && stalled.isOvertakenBy(next.getConnection(), sendNanos)
        ? next
        : null;
  }
}
