package dev.weir.core.request.coordinator;

import static dev.weir.core.ring.Placement.QUORUM_SIZE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.weir.core.clock.ClusterMonotonicClock;
import dev.weir.core.cluster.health.Peer;
import dev.weir.core.cluster.health.RequestWindow;
import dev.weir.core.net.NodeId;
import dev.weir.core.request.replica.CopyMerger;
import dev.weir.core.request.replica.ReplicaCopy;
import dev.weir.core.request.replica.ReplicaProtocol;
import dev.weir.core.request.replica.ReplicaProtocol.ReadReply;
import dev.weir.core.request.replica.ReplicaProtocol.ReadStatus;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.version.Dot;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.ReadTime;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.ReadSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads one key from a quorum of caught-up replicas, hedged to the others. A round that meets a
 * ring change or a replica that is catching up is repeated with the latest view.
 *
 * <p>Invariant: a {@code QUORUM} result merges only counted replies, and those with {@link
 * ReadStatus#NEEDS_ALL_REPLICAS}. Any other replica may hold a value whose tombstone has been
 * collected. No result merges a reply whose values were omitted: the round is repeated once {@link
 * ReadBudget} has room for them. Values that exceed one reply follow in a {@link ValueFetch}.
 *
 * <p>Invariant: a stalled read, which waits for unresponsive replicas, holds nothing that another
 * request needs.
 */
final class ReadOperation extends Operation<ReadResult> {
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(10);

  /** How long a read that allows a stale result waits for a quorum. */
  private static final long STALE_DELAY_NANOS = MILLISECONDS.toNanos(250);

  /** Leaves time for the values to arrive, so that a reservation outlasts their transfer. */
  private static final long MAX_BUDGET_WAIT_NANOS = MILLISECONDS.toNanos(750);

  /** Longer than a collection pause or a ring change, both of which should cause backpressure. */
  private static final long MIN_STALL_NANOS = MILLISECONDS.toNanos(100);

  /** When most nodes are slow, reads must keep their backpressure, or they deepen the overload. */
  private static final int LATENCIES_PER_STALL = 8;

  /** After a pause of this process, every peer looks stalled until its replies have been read. */
  private static final int MIN_STALL_CHECK_COUNT = 5;

  private static final String LATE_VALUES_MESSAGE =
      "the values of this large key did not arrive before the deadline";

  private final ReadResources resources;
  private final boolean allowsStale;
  private final Consumer<KeyState> stateListener;
  private List<ReplicaCopy> countedCopies = new ArrayList<>(QUORUM_SIZE);

  private @Nullable KeyState staleState;
  private ReadBudget.@Nullable Reservation reservation;
  private long maxValueBytes;

  /** Set under a granted reservation. The copies then have no values of their own. */
  private @Nullable ReadValues values;

  /** Set from a round whose result lacks values until the next round. */
  private @Nullable ValueFetch fetch;

  /** They left the last fetch waiting. With stalled disk reads, a node still sends metadata. */
  private List<NodeId> lateNodes = List.of();

  /** The largest size that a reply in {@link #countedCopies} or {@link #staleState} omitted. */
  private long omittedBytes;

  private long roundStartNanos;
  private int roundCount;
  private int suspensionCount = dispatcher.context.stamps().getSuspensionCount();
  private boolean isRetryUseful;
  private boolean hasUncountedOwner;
  private int checkCount;
  private long nextCheckNanos;
  private boolean isStalled;

  ReadOperation(
      Dispatcher dispatcher,
      Start<ReadResult> start,
      ReadResources resources,
      boolean allowsStale,
      Consumer<KeyState> stateListener) {
    super(dispatcher, start);
    this.stateListener = stateListener;
    this.resources = resources;
    this.allowsStale = allowsStale;
    this.roundStartNanos = startNanos;
    this.nextCheckNanos = startNanos;
  }

  void start() {
    maxValueBytes = ReadBudget.getUnreservedLimitBytes(resources.getInFlightCount());
    resources.running().acquire(0);
    advance(startNanos);
  }

  /** A replica whose reply lacked the lag of its stamps has learned it by the next round. */
  void requestRetry() {
    isRetryUseful = true;
  }

  void handleReply(Attempt attempt, ReadReply reply, long nowNanos) {
    discardRepliesBeforeSuspension();
    if (isActive() && attempts.contains(attempt)) {
      try {
        recordReply(attempt, reply);
        advanceRound(nowNanos);
      } catch (RuntimeException e) {
        failWithInternalError("read coordination", e);
      }
    }
  }

  @Override
  RequestWindow getWindow(Peer peer) {
    return peer.getReadWindow();
  }

  /** Ticks reach the oldest read first. */
  @Override
  void advance(long nowNanos) {
    checkCount++;
    if (!isStalled) {
      resources
          .concurrency()
          .recordRead(nowNanos - startNanos, resources.running().getActiveCount());
    }
    try {
      if (isStalled && resources.stalled().isFull()) {
        expire();
      } else if (nowNanos - nextCheckNanos >= 0 || isOverdue(nowNanos)) {
        // Checking thousands of waiting reads on every tick would take much of the loop's time.
        nextCheckNanos = nowNanos + (nowNanos - startNanos) / 16;
        advanceRound(nowNanos);
      }
    } catch (RuntimeException e) {
      failWithInternalError("read coordination", e);
    }
  }

  /** This node may have answered from a memory snapshot, or accepted a reply from one. */
  private void discardRepliesBeforeSuspension() {
    int currentCount = dispatcher.context.stamps().getSuspensionCount();
    if (isActive() && suspensionCount != currentCount) {
      suspensionCount = currentCount;
      attempts.clear();
      countedCopies.clear();
    }
  }

  private void recordReply(Attempt attempt, ReadReply reply) {
    NodeId node = attempt.peer.getId();
    boolean isOwner = isOwner(attempt);
    KeyState state = values == null ? reply.state() : values.detachValues(node, reply.state());
    boolean isCurrent = checkEpoch(attempt, reply.epoch());
    boolean needsAllReplicas =
        reply.status() == ReadStatus.NEEDS_ALL_REPLICAS && !placement.isFenced();
    if (isCurrent && isOwner && (reply.status() == ReadStatus.CAUGHT_UP || needsAllReplicas)) {
      attempt.result = needsAllReplicas ? Attempt.Result.UNCOUNTED : Attempt.Result.COUNTED;
      countedCopies.add(new ReplicaCopy(node, state, reply.watermarkMs()));
      omittedBytes = Math.max(omittedBytes, reply.omittedBytes());

    } else {
      isRetryUseful |= isOwner && !isCurrent;
      hasUncountedOwner |= isOwner;
    }
    // That a fallback lacks the key says nothing about it.
    if (allowsStale
        && reply.status() != ReadStatus.FAILED
        && (isOwner || !state.isEmpty() || reply.omittedBytes() > 0)) {
      omittedBytes = Math.max(omittedBytes, reply.omittedBytes());
      staleState = staleState == null ? state : staleState.merge(state);
    }
    if (values != null) {
      KeyState counted = mergeCountedCopies();
      KeyState stale = Objects.requireNonNullElse(staleState, KeyState.EMPTY);
      values.retainValues(
          dot -> counted.findVersion(dot) != null || stale.findVersion(dot) != null, maxValueBytes);
    }
  }

  private long getMaxReadBytes() {
    return dispatcher.context.store().getValueBudget().getMaxReadBytes();
  }

  private KeyState attachValues(KeyState state) {
    return values == null ? state : values.attachValues(state);
  }

  /** See {@link ReadStatus#NEEDS_ALL_REPLICAS}. */
  private boolean hasEnoughCopies() {
    return hasQuorum()
        || (!placement.isFenced() && countedCopies.size() == placement.replicas().size());
  }

  private void advanceRound(long nowNanos) {
    if (fetch != null) {
      return;
    }
    if (reservation != null && !reservation.isGranted()) {
      if (nowNanos - roundStartNanos >= MAX_BUDGET_WAIT_NANOS) {
        expire();
      }
      return;
    }
    if (omittedBytes > 0 && hasEnoughCopies()) {
      waitForBudget(nowNanos);
      return;
    }
    if (hasEnoughCopies()) {
      finishWithQuorum(nowNanos);
      return;
    }
    while (!expectsQuorum(roundStartNanos)) {
      Peer next = findBestPeer(nowNanos);
      if (next == null) {
        break;
      }
      sendRead(next, nowNanos);
    }
    if (!expectsQuorum(nowNanos - dispatcher.getHedgeDelayNanos())) {
      Peer next = findBestPeer(nowNanos);
      if (next == null) {
        handleMissingQuorum(nowNanos);
      } else if (!canFormQuorum(dispatcher.getHedgeDelayNanos(), false, nowNanos)
          || (!resources.isSaturated() && dispatcher.tryAcquireReadHedge())) {
        // Replacing a replica that answers no read at all adds no load, so it needs no budget.
        sendRead(next, nowNanos);
      }
    }
    if (isActive() && fetch == null && !isStalled && isStallDue(nowNanos)) {
      isStalled = true;
      resources.running().release(0);
      resources.stalled().acquire(0);
      notifyStalled();
    }
  }

  /** Once one read has waited for the stall delay, later ones need not repeat that wait. */
  private boolean isStallDue(long nowNanos) {
    long stallNanos =
        Math.max(MIN_STALL_NANOS, LATENCIES_PER_STALL * dispatcher.health.getMedianLatencyNanos());
    boolean hasWaited = checkCount >= MIN_STALL_CHECK_COUNT && nowNanos - startNanos >= stallNanos;
    return (hasWaited || resources.stalled().getActiveCount() > 0)
        ? !canFormQuorum(stallNanos, true, nowNanos)
        : !canFormQuorum(Long.MAX_VALUE, true, nowNanos);
  }

  /**
   * Returns whether this round forms a quorum if every owner answers that is not silent, and has
   * made progress on reads within {@code maxStallNanos}.
   */
  private boolean canFormQuorum(long maxStallNanos, boolean includesUnasked, long nowNanos) {
    int askedMask = 0;
    int ownerMask = 0;
    for (int i = 0; i < attempts.size(); i++) {
      Attempt attempt = attempts.get(i);
      int ownerBit = placement.getOwnerBit(attempt.peer.getId());
      askedMask |= ownerBit;
      if (attempt.result == Attempt.Result.COUNTED
          || (attempt.isPending() && isResponsive(attempt.peer, maxStallNanos, nowNanos))) {
        ownerMask |= ownerBit;
      }
    }
    if (includesUnasked && !placement.isQuorum(ownerMask)) {
      List<NodeId> owners = new ArrayList<>(placement.replicas());
      if (placement.isFenced()) {
        owners.add(placement.requireTransfer().target());
      }
      for (NodeId node : owners) {
        if (isResponsive(dispatcher.health.getPeer(node), maxStallNanos, nowNanos)) {
          ownerMask |= placement.getOwnerBit(node) & ~askedMask;
        }
      }
    }
    return placement.isQuorum(ownerMask);
  }

  private static boolean isResponsive(Peer peer, long maxStallNanos, long nowNanos) {
    return !peer.isSilent(nowNanos) && peer.getReadStallNanos(nowNanos) < maxStallNanos;
  }

  /** A silent peer is still asked, but the read waits for it no longer than the hedge delay. */
  private boolean isAwaited(Attempt attempt, long nowNanos) {
    return !attempt.peer.isSilent(nowNanos)
        || nowNanos - attempt.getSentNanos() < dispatcher.getHedgeDelayNanos();
  }

  private boolean expectsReply(long nowNanos) {
    for (int i = 0; i < attempts.size(); i++) {
      Attempt attempt = attempts.get(i);
      if (attempt.isPending() && isAwaited(attempt, nowNanos)) {
        return true;
      }
    }
    return false;
  }

  private KeyState mergeCountedCopies() {
    return CopyMerger.mergeCopies(countedCopies);
  }

  /** Only a result with an expiring version waits for a starting process to confirm its clock. */
  private void finishWithQuorum(long nowNanos) {
    KeyState merged = attachValues(mergeCountedCopies());
    boolean lacksClock =
        !dispatcher.context.stamps().canDetectExpiry() && merged.hasExpiringVersion();
    boolean isStaleDue = allowsStale && nowNanos - startNanos >= STALE_DELAY_NANOS;
    if (lacksClock && !isStaleDue && !isOverdue(nowNanos)) {
      return;
    }
    resources.repair().repairCopies(key, merged, countedCopies);
    long watermarkMs = ReplicaCopy.getWatermarkMs(countedCopies);
    if (!lacksClock) {
      succeedWith(merged, watermarkMs, ReadSource.QUORUM);
    } else if (allowsStale) {
      succeedWith(merged, watermarkMs, ReadSource.STALE);
    } else {
      fail(ErrorCode.UNAVAILABLE, dispatcher.context.describeUnconfirmedClock());
    }
  }

  /** Runs when every replica has been asked, and a quorum is late or impossible in this round. */
  private void handleMissingQuorum(long nowNanos) {
    if (allowsStale) {
      for (NodeId node : placement.fallbacks()) {
        Peer peer = findAvailablePeer(node);
        if (peer != null && peer.isUsable()) {
          sendRead(peer, nowNanos);
        }
      }
    }
    boolean isStaleDue = staleState != null && nowNanos - startNanos >= STALE_DELAY_NANOS;
    boolean needsRetry = isRetryUseful || (hasUncountedOwner && isQuorumReachable(nowNanos));
    if (isStaleDue || (!needsRetry && !expectsReply(nowNanos))) {
      for (Attempt attempt : attempts) {
        if (attempt.isPending() && !isAwaited(attempt, nowNanos)) {
          attempt.peer.recordUnansweredRequest(nowNanos);
        }
      }
      if (staleState != null && omittedBytes > 0) {
        waitForBudget(nowNanos);
      } else {
        expire();
      }
    } else if (needsRetry && nowNanos - roundStartNanos >= RETRY_DELAY_NANOS << roundCount) {
      startRound(nowNanos);
    }
  }

  /** Only a read that has enough replies reserves, so that one without a quorum delays no other. */
  private void waitForBudget(long nowNanos) {
    releaseReservation();
    reservation = resources.budget().reserve(omittedBytes, this::startReservedRound, this::expire);
    maxValueBytes = reservation.getSizeBytes();
    discardReplies();
    roundStartNanos = nowNanos;
  }

  private void discardReplies() {
    attempts.clear();
    countedCopies.clear();
    staleState = null;
    omittedBytes = 0;
  }

  private void startReservedRound() {
    values = new ReadValues(dispatcher.context.stamps().getReadTime());
    startRound(dispatcher.context.loop().getNanos());
  }

  private void releaseReservation() {
    if (fetch != null) {
      fetch.stopRequests();
      fetch = null;
    }
    if (values != null) {
      values.retainSiblings(List.of()); // An unanswered request for a part refers to them.
      values = null;
    }
    if (reservation != null) {
      reservation.release();
    }
  }

  /** Within one epoch, a slow replica is not asked again, which would only add to its queue. */
  private void startRound(long nowNanos) {
    long epoch = placement.epoch();
    ClusterView latest = dispatcher.topology.getView();
    if (latest != null) {
      view = latest;
      placement = latest.getPlacement(placement.partitionIndex());
    }
    if (placement.epoch() == epoch) {
      attempts.removeIf(attempt -> attempt.result == Attempt.Result.NONE && !attempt.isPending());
    } else {
      attempts.clear();
      countedCopies.clear();
    }
    isRetryUseful = false;
    hasUncountedOwner = false;
    roundStartNanos = nowNanos;
    roundCount++;
    nextCheckNanos = nowNanos;
    advance(nowNanos);
  }

  @Override
  void expire() {
    if (reservation != null && !reservation.isGranted()) {
      fail(ErrorCode.OVERLOADED, ReadBudget.OVERLOAD_MESSAGE);
    } else if (fetch != null) {
      fail(ErrorCode.UNAVAILABLE, LATE_VALUES_MESSAGE);
    } else if (staleState != null && omittedBytes == 0) {
      succeedWith(attachValues(staleState), /* watermarkMs= */ 0, ReadSource.STALE);
    } else {
      fail(
          ErrorCode.UNAVAILABLE,
          attempts.stream().filter(it -> it.result == Attempt.Result.COUNTED).count()
              + " of the replicas "
              + placement.replicas()
              + " answered and are caught up; a quorum needs 2");
    }
  }

  @Override
  void releaseResources() {
    (isStalled ? resources.stalled() : resources.running()).release(0);
    releaseReservation();
    countedCopies = List.of();
    staleState = null;
  }

  private void succeedWith(KeyState state, long watermarkMs, ReadSource source) {
    ClusterMonotonicClock stamps = dispatcher.context.stamps();
    ReadTime time = source == ReadSource.STALE ? stamps.getStaleReadTime() : stamps.getReadTime();
    try {
      ReadResult result =
          ReadResult.of(
              dispatcher.contextIssuer,
              key,
              state,
              watermarkMs,
              time,
              source,
              () -> countedCopies.stream().map(ReplicaCopy::state).toList());
      stateListener.accept(state);
      if (result.isLoaded()) {
        succeed(result);
      } else {
        handleMissingValues(state, result);
      }
    } catch (RuntimeException e) {
      failWithInternalError("read coordination", e);
    }
  }

  private void handleMissingValues(KeyState state, ReadResult result) {
    long nowNanos = dispatcher.context.loop().getNanos();
    if (result.getValueBytes() > getMaxReadBytes()) {
      fail(
          ErrorCode.TOOLARGE,
          result.describeExcess(dispatcher.contextIssuer, key, state, getMaxReadBytes()));
    } else if (isOverdue(nowNanos)) {
      fail(ErrorCode.UNAVAILABLE, LATE_VALUES_MESSAGE);
    } else if (result.getValueBytes() > maxValueBytes) {
      omittedBytes = result.getValueBytes();
      waitForBudget(nowNanos);
    } else {
      ReadValues known = Objects.requireNonNull(values);
      known.retainSiblings(result.siblings());
      discardReplies();
      fetch =
          new ValueFetch(
              dispatcher.context, key, known, dispatcher.getHedgeDelayNanos() << roundCount);
      fetch.requestValues(
          result.siblings(),
          view.listOwners(placement, dispatcher.health::isUsable, dispatcher.context.selfId()),
          outcome -> finishFetch(result, outcome));
    }
  }

  /**
   * The result is that of the round, so a value that has expired since then is still part of it.
   */
  private void finishFetch(ReadResult result, ValueFetch.Outcome outcome) {
    try {
      switch (outcome) {
        case COMPLETE -> succeed(Objects.requireNonNull(values).attachValues(result));
        case REPLACED -> {
          // A reply has the new values together with their state if they fit. Its limit doubles, so
          // that no rate of writes starves the read.
          ReadBudget.Reservation granted = Objects.requireNonNull(reservation);
          granted.tryRaiseReplyBytes(2 * granted.getReplyBytes());
          repeatReservedRound();
        }
        case FAILED ->
            dispatcher
                .context
                .loop()
                .schedule(RETRY_DELAY_NANOS << roundCount, this::repeatReservedRound);
      }
    } catch (RuntimeException e) {
      failWithInternalError("read coordination", e);
    }
  }

  private void repeatReservedRound() {
    if (isActive()) {
      lateNodes = Objects.requireNonNull(fetch).listLateNodes();
      fetch = null;
      Objects.requireNonNull(values).time = dispatcher.context.stamps().getReadTime();
      startRound(dispatcher.context.loop().getNanos());
    }
  }

  private @Nullable Peer findBestPeer(long nowNanos) {
    Peer best = null;
    long bestCost = Long.MAX_VALUE;
    for (NodeId node : placement.replicas()) {
      Peer peer = findAvailablePeer(node);
      long cost =
          peer == null || peer.isSkipped(nowNanos) ? Long.MAX_VALUE : estimateCost(peer, nowNanos);
      if (cost < bestCost) {
        best = peer;
        bestCost = cost;
      }
    }
    return best != null || !placement.isFenced()
        ? best
        : findAvailablePeer(placement.requireTransfer().target());
  }

  /** The oldest unanswered request shows a stall long before the peer is cooled down. */
  private long estimateCost(Peer peer, long nowNanos) {
    long cost =
        Math.max(
            peer.getWindow().getOldestAgeNanos(nowNanos),
            peer.getReadWindow().getOldestAgeNanos(nowNanos));
    if (peer.getId().equals(dispatcher.context.selfId())) {
      cost -= dispatcher.getHedgeDelayNanos();
    }
    if (lateNodes.contains(peer.getId())) {
      cost += 2 * Dispatcher.MAX_HEDGE_DELAY_NANOS;
    }
    return switch (peer.getState()) {
      case HEALTHY -> cost;
      case PROBING -> cost + Dispatcher.MAX_HEDGE_DELAY_NANOS;
      case COOLING -> cost + Long.MAX_VALUE / (peer.isReachable() ? 4 : 2);
    };
  }

  private void sendRead(Peer peer, long nowNanos) {
    Attempt attempt = addAttempt(peer);
    ReadTime time = null;
    List<Dot> knownDots = List.of();
    if (values != null) {
      time = values.time;
      knownDots = values.listDots();
    } else if (reservation != null && !reservation.tryRaiseReplyBytes(maxValueBytes)) {
      return; // As after a dropped frame, the attempt never becomes pending.
    }
    long replyBytes = reservation == null ? maxValueBytes : reservation.getReplyBytes();
    var read =
        new ReplicaProtocol.Read(
            attempt.requestId,
            placement.partitionIndex(),
            key,
            replyBytes,
            allowsStale,
            time,
            knownDots);
    dispatcher.sendAttempt(
        attempt,
        time == null ? ReplicaProtocol.READ : ReplicaProtocol.LIVE_READ,
        read,
        key.getBytes().length,
        nowNanos);
  }
}
