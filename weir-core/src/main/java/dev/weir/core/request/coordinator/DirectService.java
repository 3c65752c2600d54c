package dev.weir.core.request.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.weir.core.clock.ClusterMonotonicClock;
import dev.weir.core.context.NodeContext;
import dev.weir.core.request.replica.Replica;
import dev.weir.core.request.replica.ReplicaAckIssuer;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.version.Key;
import dev.weir.core.version.WriteTime;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.ReadSource;
import dev.weir.protocol.RetryAdvice;
import dev.weir.protocol.direct.ClockSample;
import dev.weir.protocol.direct.DirectReply;
import dev.weir.protocol.direct.DirectRole;
import dev.weir.protocol.direct.DirectTime;
import dev.weir.protocol.direct.NodeClock;
import dev.weir.protocol.direct.Recipients;
import java.util.function.BooleanSupplier;

/**
 * Serves the requests that a client sends to each replica itself. A refusal makes the client use
 * the other replicas or a coordinator, so nothing here waits or retries
 * (journal/direct-requests.md).
 *
 * <p>Invariant: no time from a client advances this node's stamp clock or horizon.
 *
 * <p>Thread ownership: the event loop.
 */
public final class DirectService {
  /** How far a write's times may be from this node's. It includes the wait in queues. */
  public static final long MAX_TIME_ERROR_MS = 500;

  /** What a slewed stamp clock loses while a client advances a sample at the full rate. */
  private static final long MAX_SLEW_MS =
      NodeClock.MAX_SAMPLE_AGE_NANOS / 1_000_000 / ClusterMonotonicClock.SLEW_DIVISOR + 1;

  final Coordinator coordinator;
  final Replica replica;
  final ReplicaAckIssuer votes;
  final DirectDeadlines deadlines;
  final ReplicaHashes replicaHashes = new ReplicaHashes();
  final long selfHash;

  /** Separate from the coordinator's, whose requests must not wait for this node's disk. */
  final Admission writeAdmission;

  final Admission readAdmission;

  private final NodeContext context;
  private final BooleanSupplier isStarved;
  private final long requestTimeoutNanos;
  private final long timeoutNanos;

  public DirectService(Coordinator coordinator, Replica replica, BooleanSupplier isStarved) {
    this.isStarved = isStarved;
    this.coordinator = coordinator;
    this.replica = replica;
    context = coordinator.dispatcher.context;
    selfHash = ReplicaAckIssuer.hashNode(context.self());
    votes = new ReplicaAckIssuer(context, coordinator.dispatcher.topology, replica);
    deadlines = new DirectDeadlines(context.loop());
    int maxCount = context.settings().get(Coordinator.MAX_REQUEST_COUNT);
    long maxBytes = context.settings().get(Coordinator.MAX_WRITE_BYTES);
    writeAdmission = new Admission("direct writes", maxCount, maxBytes);
    readAdmission = new Admission("direct reads", maxCount, Long.MAX_VALUE);
    requestTimeoutNanos = MILLISECONDS.toNanos(context.settings().get(Coordinator.TIMEOUT_MS));
    // Outlasts a pause under load, and leaves half of the client's time to a coordinator.
    timeoutNanos = requestTimeoutNanos * 2 / 3;
  }

  /**
   * A client sends direct requests only to the nodes that have recently given it a sample, and a
   * write gets the least of their horizons. That of a node without a view does not follow its stamp
   * clock, so an ended entry would cover the write.
   */
  public void sampleClock(ResultCallback<ClockSample> callback) {
    try {
      checkClocks();
      if (coordinator.dispatcher.topology.getView() == null) {
        throw createRefusal("it has no cluster view");
      }
    } catch (RefusedException e) {
      callback.onFailure(e.code, e.reason);
      return;
    }
    WriteTime now = context.stamps().getWriteTime();
    long stampMs = Math.max(now.stampMs() - MAX_SLEW_MS, now.horizonMs());
    var time = new DirectTime(stampMs, now.horizonMs(), now.wallMs());
    callback.onSuccess(new ClockSample(selfHash, time, isCooledDown(), isStarved.getAsBoolean()));
  }

  /** Returns whether this node is the one replica that counts a write with {@code recipients}. */
  public boolean isPrimary(Recipients recipients) {
    return recipients.replicaHashes().length > 0 && recipients.fallbackHash() != selfHash;
  }

  /** Stores {@code batch}, and runs {@code onCompletion} once, when every record has its result. */
  public void writeBatch(DirectWriteBatch batch, long receivedNanos, Runnable onCompletion) {
    ClusterView view;
    try {
      view = coordinator.getServingView();
      checkAdmission(writeAdmission, receivedNanos);
      if (isCooledDown()) {
        throw createRefusal("its disk is slow");
      }
    } catch (RefusedException e) {
      batch.entries.forEach(entry -> entry.setError(e.code, e.reason));
      onCompletion.run();
      return;
    }
    new DirectBatchOperation(this, view, batch, receivedNanos, onCompletion).start();
  }

  public void read(
      Key key,
      DirectRole role,
      long receivedNanos,
      ResultCallback<DirectReply<ReadResult>> callback) {
    ResultCallback<DirectReply<ReadResult>> metered =
        role == DirectRole.PRIMARY || role == DirectRole.BOUNDED
            ? coordinator.readMetrics.wrapDirectCallback(callback, receivedNanos, ReadSource.QUORUM)
            : callback;
    Operation.Start<DirectReply<ReadResult>> start;
    try {
      ClusterView view = coordinator.getServingView(key);
      checkAdmission(readAdmission, receivedNanos);
      long nowNanos = context.loop().getNanos();
      long deadlineNanos = computeDeadlineNanos(receivedNanos, nowNanos);
      start =
          new Operation.Start<>(
              key, view, nowNanos, deadlineNanos, /* needsMargin= */ false, metered);
    } catch (RefusedException e) {
      callback.onFailure(e.code, e.reason);
      return;
    }
    new DirectRead(this, start, role).start();
  }

  public int getInFlightCount() {
    return writeAdmission.getActiveCount() + readAdmission.getActiveCount();
  }

  private boolean isCooledDown() {
    return !coordinator.dispatcher.health.isUsable(context.selfId());
  }

  private void checkAdmission(Admission admission, long receivedNanos) {
    checkClocks();
    admission.checkCapacity();
    if (context.loop().getNanos() - receivedNanos >= timeoutNanos) {
      throw new RefusedException(
          ErrorCode.OVERLOADED, "the direct request waited too long to start");
    }
  }

  long computeDeadlineNanos(long receivedNanos, long nowNanos) {
    return nowNanos + Math.min(timeoutNanos, receivedNanos + requestTimeoutNanos - nowNanos);
  }

  /** An old disk that has heard from no peer would both give and accept a stamp that is too low. */
  private void checkClocks() {
    if (!context.stamps().canDetectExpiry()) {
      throw createRefusal("no peer has confirmed its clocks");
    }
  }

  WriteTime acceptTime(DirectTime time) {
    WriteTime now = context.stamps().getWriteTime();
    boolean isAccepted =
        time.stampMs() <= now.stampMs()
            && time.horizonMs() <= now.horizonMs()
            && isNear(time.stampMs(), now.stampMs())
            && isNear(time.wallMs(), now.wallMs())
            && context.stamps().tryAcceptWrite(time.stampMs(), time.horizonMs());
    if (!isAccepted) {
      throw createRefusal("the write has " + time + ", and the node has " + now);
    }
    return new WriteTime(time.stampMs(), time.horizonMs(), time.wallMs());
  }

  private static boolean isNear(long timeMs, long ownTimeMs) {
    return timeMs >= ownTimeMs - MAX_TIME_ERROR_MS && timeMs <= ownTimeMs + MAX_TIME_ERROR_MS;
  }

  /** A temporary refusal that has stored nothing, and whose cause is not the load. */
  private RefusedException createRefusal(String reason) {
    return new RefusedException(
        ErrorCode.OVERLOADED,
        "node "
            + context.selfId()
            + " refuses a direct request: "
            + reason
            + RetryAdvice.USE_ANOTHER_NODE);
  }
}
