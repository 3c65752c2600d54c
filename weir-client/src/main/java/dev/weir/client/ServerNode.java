package dev.weir.client;

import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.RoutingNotice;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One event loop's state for one server: its health and its connection. Event loop only. */
final class ServerNode {
  private static final Logger LOGGER = LoggerFactory.getLogger(ServerNode.class);
  private static final long RECONNECT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  final InetSocketAddress address;
  final NodeHealth health;

  /** Shared, because an overload refuses hundreds of thousands of operations per second. */
  final RefusedException overloadRefusal;

  private final OperationDispatcher dispatcher;
  private @Nullable Connection connection;
  private @Nullable RefusedException lastFailure;
  private long reconnectNanos;
  private boolean retired;

  ServerNode(InetSocketAddress address, OperationDispatcher dispatcher) {
    this.address = address;
    this.dispatcher = dispatcher;
    overloadRefusal = new RefusedException(ErrorCode.OVERLOADED, this + ": the send queue is full");
    reconnectNanos = System.nanoTime();
    health = new NodeHealth(reconnectNanos, this::reportCoolDown);
  }

  private void reportCoolDown() {
    LOGGER.debug("cooling down node={}", this);
    dispatcher.recordCoolDown();
  }

  boolean canAccept(long nowNanos) {
    return connection == null
        ? !retired && (lastFailure == null || nowNanos - reconnectNanos >= 0)
        : connection.canAccept(nowNanos);
  }

  boolean isFull(long nowNanos) {
    return connection != null && connection.isFull(nowNanos);
  }

  boolean isHealthy() {
    return health.getState() == NodeHealth.State.HEALTHY;
  }

  boolean isSilent() {
    return health.getState() == NodeHealth.State.UNRESPONSIVE;
  }

  /** Returns whether a request of this age is {@link ReplicaState#MAX_LAG_NANOS} late. */
  boolean exceedsMaxLag(long ageNanos) {
    return ageNanos >= ReplicaState.MAX_LAG_NANOS + health.getRoundTripNanos();
  }

  /** Returns whether the latest handshake of any event loop showed a release after 0.4.0. */
  boolean isCurrentRelease() {
    return dispatcher.config.cluster().isCurrentRelease(address);
  }

  boolean isUnsuitable() {
    return connection != null && connection.isUnsuitable;
  }

  /** A {@link RoutingNotice} counts as silence for an operation that has only one attempt. */
  NodeHealth.State getState(ClientOperation<?> operation) {
    return isUnsuitable() && !operation.command.isIdempotent()
        ? NodeHealth.State.UNRESPONSIVE
        : health.getState();
  }

  boolean isBacklogged() {
    return connection != null && connection.isBacklogged();
  }

  /** Returns whether another coordinator of equal health would probably answer sooner. */
  boolean isBusy(int slot, long nowNanos) {
    return health.isSlotDeferred(slot, nowNanos)
        || (connection != null
            && (connection.isBacklogged()
                || dispatcher.directRouter.isPaused(connection, nowNanos)));
  }

  /** Returns the reason why {@link #canAccept} is false. */
  RefusedException getRefusal() {
    RefusedException failure = connection == null ? lastFailure : connection.closeFailure;
    return failure == null ? overloadRefusal : failure;
  }

  @Nullable Connection getConnection() {
    return connection;
  }

  Connection ensureConnection(long nowNanos) {
    if (connection == null) {
      connection = new Connection(this, dispatcher, nowNanos);
    }
    return connection;
  }

  void runTick(boolean isPathStalled, long nowNanos) {
    boolean wasUnresponsive = health.getState() == NodeHealth.State.UNRESPONSIVE;
    boolean needsPing =
        !isPathStalled
            && health.recordTick(
                connection != null && connection.isAwaitingReply(),
                dispatcher.flushScheduler.getWaitNanos(),
                nowNanos);
    if (!wasUnresponsive && health.getState() == NodeHealth.State.UNRESPONSIVE) {
      dispatcher.reportUnresponsive(this, nowNanos);
    }
    if (needsPing && (canAccept(nowNanos) || isFull(nowNanos))) {
      ensureConnection(nowNanos).sendPing(nowNanos);
    }
    if (connection != null) {
      connection.runTick(nowNanos);
    }
  }

  /** Closes the connection for good unless an operation uses it, and returns whether it did. */
  boolean tryRetire() {
    if (connection != null) {
      if (connection.hasUnsentOperations() || !connection.inFlight.isEmpty()) {
        return false;
      }
      connection.close("not in the topology");
    }
    retired = true;
    return true;
  }

  void handleClose(Connection closedConnection, RefusedException failure) {
    long nowNanos = System.nanoTime();
    dispatcher.detectPause(nowNanos);
    connection = null;
    if (closedConnection.mayHaveMissedHeartbeats() && !retired) {
      // The client's own pause explains the close, so it shows no fault of the node.
      closedConnection.moveUnsentOperations(ensureConnection(nowNanos), nowNanos);
      dispatcher.handleConnectionLoss(closedConnection, failure, nowNanos);
      return;
    }
    lastFailure = failure;
    reconnectNanos = nowNanos + RECONNECT_DELAY_NANOS;
    if (!retired) {
      health.recordConnectionLoss(nowNanos);
      dispatcher.reportUnresponsive(this, nowNanos);
      dispatcher.handleConnectionLoss(closedConnection, failure, nowNanos);
    }
  }

  @Override
  public String toString() {
    return address.getHostString() + ":" + address.getPort();
  }
}
