package dev.weir.core.request.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.weir.core.cluster.health.Peer;
import dev.weir.core.cluster.health.PeerHealth;
import dev.weir.core.context.NodeContext;
import dev.weir.core.net.MessageType;
import dev.weir.core.net.NodeId;
import dev.weir.core.request.replica.ReplicaProtocol;
import dev.weir.core.request.replica.ReplicaProtocol.ReadReply;
import dev.weir.core.request.replica.ReplicaProtocol.WriteReply;
import dev.weir.core.ring.Topology;
import dev.weir.core.store.ApplyResult;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Carries the attempts of all operations: request ids, windows, replies, the hedge budget, and one
 * timer in place of a timer per request.
 *
 * <p>Thread ownership: the event loop.
 */
final class Dispatcher {
  /** The resolution of hedges and deadlines. */
  private static final long TICK_NANOS = MILLISECONDS.toNanos(4);

  private static final long MIN_HEDGE_DELAY_NANOS = MILLISECONDS.toNanos(8);
  static final long MAX_HEDGE_DELAY_NANOS = MILLISECONDS.toNanos(200);

  final NodeContext context;
  final Topology topology;
  final ContextIssuer contextIssuer;

  final PeerHealth health;
  final FallbackSelector fallbacks;
  final OwnCopyQueue ownCopies;
  final DotAllocator dots;
  final DeadlineMargin margin;
  private final Long2ObjectOpenHashMap<Attempt> pendingAttempts = new Long2ObjectOpenHashMap<>();
  private final ArrayDeque<Operation<?>> operations = new ArrayDeque<>();

  /** Starts at a random value, so that a reply to an earlier process matches no attempt. */
  private long nextRequestId;

  private final HedgeBudget writeHedges = new HedgeBudget();
  private final HedgeBudget readHedges = new HedgeBudget();
  private boolean isTimerScheduled;

  Dispatcher(NodeContext context, Topology topology, PeerHealth health) {
    this.context = context;
    this.topology = topology;
    this.contextIssuer = new ContextIssuer(context, topology);
    this.health = health;

    this.fallbacks = new FallbackSelector(context, health);
    this.ownCopies = new OwnCopyQueue(context, health);
    this.margin =
        new DeadlineMargin(
            context.loop(), MILLISECONDS.toNanos(context.settings().get(Coordinator.TIMEOUT_MS)));
    this.nextRequestId = context.loop().getRandom().nextLong();
    this.dots = new DotAllocator(this);
  }

  void start() {
    context.messenger().register(ReplicaProtocol.WRITE_REPLY, this::handleWriteReplies);
    context
        .messenger()
        .register(ReplicaProtocol.READ_REPLY, this::handleReadReply, this::handleDroppedReadReply);
    context
        .messenger()
        .register(
            ReplicaProtocol.LIVE_READ_REPLY, this::handleReadReply, this::handleDroppedReadReply);
  }

  /** Calls {@link Operation#onTick} on every tick until {@code operation} is finished. */
  void registerOperation(Operation<?> operation) {
    boolean isRead = operation instanceof ReadOperation || operation instanceof DirectRead;
    (isRead ? readHedges : writeHedges).recordOperation();
    operations.addLast(operation);
    scheduleTick();
  }

  long allocateRequestId() {
    return nextRequestId++;
  }

  /** Sends the request of {@code attempt}. If that fails, the attempt never becomes pending. */
  <M> void sendAttempt(
      Attempt attempt, MessageType<M> type, M message, int sizeBytes, long nowNanos) {
    Peer peer = attempt.peer;
    if (context.messenger().send(peer.getId(), type, message)) {
      attempt.getWindow().acquire(attempt, sizeBytes, nowNanos);
      pendingAttempts.put(attempt.requestId, attempt);
    }
  }

  void abandonAttempt(Attempt attempt) {
    pendingAttempts.remove(attempt.requestId);
    attempt.operation.advanceIfActive(context.loop().getNanos());
  }

  /** Returns how long a request to a usable peer may take before it is hedged. */
  long getHedgeDelayNanos() {
    return getHedgeDelayNanos(MAX_HEDGE_DELAY_NANOS);
  }

  /** Returns the hedge delay with {@code maxDelayNanos} as its upper bound. */
  long getHedgeDelayNanos(long maxDelayNanos) {
    long delayNanos = Math.max(MIN_HEDGE_DELAY_NANOS, 3 * health.getMedianLatencyNanos());
    return Math.min(maxDelayNanos, delayNanos);
  }

  boolean tryAcquireHedge() {
    return writeHedges.tryAcquireHedge();
  }

  boolean tryAcquireReadHedge() {
    return readHedges.tryAcquireHedge();
  }

  long getHedgeCount() {
    return writeHedges.getHedgeCount() + readHedges.getHedgeCount();
  }

  private void handleWriteReplies(NodeId sender, List<WriteReply> replies) {
    for (int i = 0; i < replies.size(); i++) {
      handleWriteReply(sender, replies.get(i));
    }
  }

  private void handleWriteReply(NodeId sender, WriteReply reply) {
    Attempt attempt = takeAttempt(sender, reply.requestId());
    if (attempt != null && !(attempt.operation instanceof ReadOperation)) {
      long nowNanos = context.loop().getNanos();
      if (reply.result().status() == ApplyResult.Status.DURABLE) {
        attempt.peer.recordDurableWrite(nowNanos - attempt.getSentNanos(), nowNanos);
      } else {
        attempt.peer.recordReply(nowNanos);
      }
      if (attempt.operation instanceof WriteOperation write) {
        write.handleReply(attempt, reply, nowNanos);
      }
    }
  }

  private void handleReadReply(NodeId sender, ReadReply reply) {
    Attempt attempt = takeAttempt(sender, reply.requestId());
    if (attempt != null && attempt.operation instanceof ReadOperation read) {
      long nowNanos = context.loop().getNanos();
      attempt.peer.recordReadReply(attempt.getSentNanos(), nowNanos);
      read.handleReply(attempt, reply, nowNanos);
    } else {
      // A late reply or a progress report: the peer has a long queue, and is not stalled.
      long nowNanos = context.loop().getNanos();
      health.getPeer(sender).recordReadReply(nowNanos, nowNanos);
    }
  }

  private void handleDroppedReadReply(NodeId sender, ReadReply reply) {
    Attempt attempt = takeAttempt(sender, reply.requestId());
    if (attempt != null && attempt.operation instanceof ReadOperation read) {
      read.requestRetry();
    }
  }

  /** Returns null for a duplicate or late reply, so that no node counts twice. */
  private @Nullable Attempt takeAttempt(NodeId sender, long requestId) {
    Attempt attempt = pendingAttempts.get(requestId);
    if (attempt == null || !attempt.isPending() || !attempt.peer.getId().equals(sender)) {
      return null;
    }
    pendingAttempts.remove(requestId);
    attempt.getWindow().release(attempt);
    return attempt;
  }

  private void scheduleTick() {
    if (!isTimerScheduled && !operations.isEmpty()) {
      isTimerScheduled = true;
      margin.scheduleTimer(TICK_NANOS, this::runTick);
    }
  }

  private void runTick() {
    long nowNanos = context.loop().getNanos();
    for (int remaining = operations.size(); remaining > 0; remaining--) {
      Operation<?> operation = operations.removeFirst();
      if (operation.onTick(nowNanos)) {
        operations.addLast(operation);
      }
    }
    isTimerScheduled = false;
    scheduleTick();
  }
}
