package dev.weir.core.replication.catchup;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.weir.core.net.NodeId;
import dev.weir.core.replication.catchup.PositionRegistry.Reply;
import dev.weir.core.replication.catchup.PositionRegistry.Report;
import dev.weir.core.replication.pull.BlobWriter;
import dev.weir.core.replication.pull.RepairContext;
import dev.weir.core.runtime.Futures;
import dev.weir.core.store.DirectoryEpoch;
import dev.weir.core.store.LogPosition;
import dev.weir.core.store.PositionStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reports this node's lineage and log position to its peers, and collects what they know of other
 * processes with its name. Their answers never prove that the disk is intact.
 *
 * <p>Thread ownership: the event loop.
 */
final class DiskCheck {
  private static final long REPORT_INTERVAL_MS = 1_000;
  private static final long REPORT_TIMEOUT_MS = 1_000;

  /**
   * For this long after a report, its answer rules out that another process counts in this name.
   */
  static final long LEASE_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final long LEASE_RENEWAL_NANOS = LEASE_NANOS / 2;

  /**
   * @param checked holds once all peers have answered a process on this directory
   * @param laterPredecessors those that a process knew of, although their incarnation was later
   *     than its own. A start that skips one has not lost it.
   */
  record Saved(
      @JsonAlias("uncheckedPositions") @Nullable RecoveredPositions positions,
      boolean checked,
      @JsonSetter(nulls = Nulls.AS_EMPTY) List<LogPosition> laterPredecessors) {}

  /** Does not run for more evidence of a rollback from before a known start. */
  interface RollbackListener {
    /** See {@link ConflictLosses} for {@code isSeparateLoss}. */
    void handleRollback(boolean isSeparateLoss);
  }

  private final RepairContext context;
  private final Consumer<NodeId> conflictListener;
  private final Consumer<NodeId> suspensionListener;
  private final RollbackListener newRollbackListener;
  private final ConflictLosses conflictLosses = new ConflictLosses();
  private final SuspensionDetector suspensions = new SuspensionDetector();
  private final DirectoryEpoch lineage;
  private final long processStartNanos;
  private final boolean wasChecked;
  private final BlobWriter<Saved> blob;
  private final List<Runnable> rollbackListeners = new ArrayList<>();
  private final Map<NodeId, Reply> replies = new HashMap<>();
  private final Map<NodeId, Long> firstReplyTimesNanos = new HashMap<>();
  private final Map<NodeId, Long> exclusiveSinceTimesNanos = new HashMap<>();
  private final Map<NodeId, Long> leaseStartTimesNanos = new HashMap<>();
  private final Set<NodeId> pendingPeers = new HashSet<>();
  private RecoveredPositions positions;
  private PositionSet predecessors;
  private PositionSet laterPredecessors;
  private long maxFirstReplyViewEpoch;
  private boolean isRolledBack;
  private boolean isChecked;

  /**
   * {@code conflictListener} gets a peer that has heard from a later process with this node's name.
   * {@code suspensionListener} gets one whose clock has run while this host's stood still.
   */
  DiskCheck(
      RepairContext context,
      Consumer<NodeId> conflictListener,
      Consumer<NodeId> suspensionListener,
      RollbackListener newRollbackListener) {
    this.newRollbackListener = newRollbackListener;
    this.suspensionListener = suspensionListener;
    this.context = context;
    this.conflictListener = conflictListener;
    this.lineage = context.node().lineage();
    long uptimeNanos = context.loop().readUptimeNanos();
    this.processStartNanos = context.loop().getNanos() - uptimeNanos;
    this.blob =
        new BlobWriter<>(
            context.node(), "repair-recovered-positions", Saved.class, this::createSaved);
    LogPosition recovered = context.store().getRecoveredPosition();
    Saved saved = recovered.equals(LogPosition.EMPTY) ? null : blob.readBlob();
    RecoveredPositions earlier = saved == null ? null : saved.positions();
    this.wasChecked = saved != null && saved.checked();
    this.laterPredecessors = new PositionSet(saved == null ? List.of() : saved.laterPredecessors());
    this.positions =
        Objects.requireNonNullElse(earlier, RecoveredPositions.NONE)
            .withStart(
                new RecoveredPositions.Start(
                    recovered, context.store().getDurablePosition().incarnation()));
    this.predecessors =
        PositionSet.EMPTY.withPositions(
            positions.starts().stream().map(RecoveredPositions.Start::recovered).toList());
  }

  void start() {
    blob.requestWrite();
    context.loop().execute(this::checkLocalEvidence); // After all listeners have been added.
    context.loop().scheduleRepeating(REPORT_INTERVAL_MS, this::reportToAllPeers);
    // No connection survives the restore of a memory snapshot.
    context
        .node()
        .messenger()
        .addPeerIdentifiedListener(
            peer -> {
              if (hasClaimAt(peer.id())) {
                reportPosition(peer.id());
              }
            });
  }

  private void checkLocalEvidence() {
    LogPosition lostPosition = lineage.lostPosition();
    if (lostPosition != null && !positions.hasRecordedLoss(lostPosition)) {
      newRollbackListener.handleRollback(/* isSeparateLoss= */ false);
      recordLostPositions(List.of(lostPosition));
    }
  }

  private void recordLostPositions(List<LogPosition> lostPositions) {
    isRolledBack = true;
    rollbackListeners.forEach(Runnable::run);
    positions = positions.withLostPositions(lostPositions);
    blob.requestWrite();
  }

  /** Reports to the peers that have not answered this process recently. */
  void reportToSilentPeers() {
    context.getPeers().stream()
        .filter(peer -> !hasAnswerWithin(peer, LEASE_RENEWAL_NANOS))
        .forEach(this::reportPosition);
    finishCheckIfAnswered();
  }

  private void finishCheckIfAnswered() {
    if (!isChecked
        && context.topology().getView() != null
        && !context.topology().isReplayingViews()
        && replies.keySet().containsAll(context.getPeers())) {
      isChecked = true;
      blob.requestWrite();
    }
  }

  /** Returns whether {@code peer} has durably recorded this process's lineage. */
  boolean hasClaimAt(NodeId peer) {
    return replies.containsKey(peer);
  }

  /** Requires {@link #hasClaimAt}. */
  long getClaimNanos(NodeId peer) {
    return Objects.requireNonNull(firstReplyTimesNanos.get(peer));
  }

  /**
   * Returns since when this process has run and {@code peer} has given no lease to another one with
   * its name. A claim at that time would have had the same effect. Requires {@link #hasClaimAt}.
   */
  long getExclusiveSinceNanos(NodeId peer) {
    return Objects.requireNonNull(exclusiveSinceTimesNanos.get(peer));
  }

  boolean hasLeaseFrom(NodeId peer) {
    return hasAnswerWithin(peer, LEASE_NANOS);
  }

  List<NodeId> listSilentPeers() {
    return context.getPeers().stream().filter(peer -> !hasLeaseFrom(peer)).toList();
  }

  /** Returns the {@link #listSilentPeers} of the last answer of {@code peer}. */
  List<NodeId> listSilentPeersOf(NodeId peer) {
    Reply reply = replies.get(peer);
    return reply == null ? List.of() : reply.silentPeers();
  }

  private boolean hasAnswerWithin(NodeId peer, long maxAgeNanos) {
    Long startNanos = leaseStartTimesNanos.get(peer);
    return startNanos != null && context.loop().getNanos() - startNanos < maxAgeNanos;
  }

  /** Returns whether {@code peer} has had no other lineage's claim since {@code incarnation}. */
  boolean isSoleClaimSince(NodeId peer, long incarnation) {
    Reply reply = replies.get(peer);
    return reply != null && reply.claim().firstIncarnation() <= incarnation;
  }

  /** Returns whether the directory began empty, and no earlier process has heard from all peers. */
  boolean hasStartedEmpty() {
    return !wasChecked && positions.hasStartedEmpty();
  }

  /** Returns what the last answer of {@code peer} told of its own directory. */
  LateRollbackDetector.@Nullable Status findRollbacks(NodeId peer) {
    Reply reply = replies.get(peer);
    return reply == null ? null : reply.rollbacks();
  }

  /**
   * Returns whether no peer has answered this process, or one had a newer view in its first answer.
   */
  boolean isViewOutdated() {
    return replies.isEmpty()
        || Objects.requireNonNull(context.topology().getView()).getEpoch() < maxFirstReplyViewEpoch;
  }

  RecoveredPositions getPositions() {
    return positions;
  }

  /**
   * Returns the starts that lack a position of an earlier process, even if only a later process on
   * another directory has reported it.
   */
  List<Long> listStartsWithoutPredecessor() {
    return positions.listStartsWithout(
        predecessors.positions().stream()
            .filter(it -> !laterPredecessors.hasProcessOf(it))
            .toList());
  }

  private void recordLaterPredecessors() {
    long incarnation = context.store().getDurablePosition().incarnation();
    PositionSet updated =
        laterPredecessors.withPositions(
            predecessors.positions().stream()
                .filter(it -> it.incarnation() > incarnation && !laterPredecessors.hasProcessOf(it))
                .toList());
    if (!updated.equals(laterPredecessors)) {
      laterPredecessors = updated;
      blob.requestWrite();
    }
  }

  /** See {@link CatchUp#checkPosition}. */
  PositionStatus checkPosition(LogPosition position, boolean hasDiverged) {
    if (hasPosition(position, hasDiverged)) {
      return PositionStatus.PRESENT;
    }
    if (predecessors.coversPosition(position)) {
      return PositionStatus.REPORTED;
    }
    boolean isLossDetected =
        positions.hasStartedEmptyAfter(position)
            || predecessors.positions().stream()
                .anyMatch(it -> position.coversPosition(it) && !hasPosition(it, hasDiverged));
    return isLossDetected ? PositionStatus.UNKNOWN : PositionStatus.UNDETECTED;
  }

  private boolean hasPosition(LogPosition position, boolean hasDiverged) {
    LogPosition durable = context.store().getDurablePosition();
    return position.incarnation() == durable.incarnation()
        ? position.offset() <= durable.offset() && !hasDiverged
        : positions.includesPosition(position);
  }

  void addRollbackListener(Runnable listener) {
    rollbackListeners.add(listener);
  }

  private Saved createSaved() {
    return new Saved(positions, wasChecked || isChecked, laterPredecessors.positions());
  }

  /** Returns whether the disk was empty, and no other process has claimed at {@code peers}. */
  boolean isFirstStart(List<NodeId> peers) {
    return positions.getLatest().equals(LogPosition.EMPTY)
        && !isRolledBack
        && peers.stream()
            .map(replies::get)
            .allMatch(reply -> reply != null && reply.claim().predecessorCount() == 0);
  }

  private void reportToAllPeers() {

    context.getPeers().forEach(this::reportPosition);
  }

  private void reportPosition(NodeId peer) {
    if (!pendingPeers.add(peer)) {
      return;
    }
    long sentNanos = context.loop().getNanos();
    Reply last = replies.get(peer);
    PositionSet known = last == null ? PositionSet.EMPTY : new PositionSet(last.predecessors());
    var report =
        new Report(
            lineage.id(),
            context.store().getDurablePosition(),
            predecessors.positions().stream().filter(it -> !known.coversPosition(it)).toList());
    Futures.detachFuture(
        context.loop(),
        context
            .node()
            .rpc()
            .call(peer, PositionRegistry.REPORT, report, REPORT_TIMEOUT_MS)
            .whenComplete((reply, failure) -> pendingPeers.remove(peer))
            .thenAccept(reply -> handleReply(peer, reply, sentNanos)));
  }

  private void handleReply(NodeId peer, Reply reply, long sentNanos) {
    if (suspensions.recordSample(peer, reply.time(), sentNanos, context.loop().getNanos())) {
      suspensionListener.accept(peer);
    }
    Reply previous = replies.put(peer, reply);
    if (previous == null) {
      maxFirstReplyViewEpoch = Math.max(maxFirstReplyViewEpoch, reply.viewEpoch());
    }
    long nowNanos = context.loop().getNanos();
    firstReplyTimesNanos.putIfAbsent(peer, nowNanos);
    exclusiveSinceTimesNanos.putIfAbsent(
        peer, nowNanos - Math.min(reply.exclusiveNanos(), nowNanos - processStartNanos));
    leaseStartTimesNanos.put(peer, sentNanos);
    // Any reply can have new ones, since the peer may have returned with another directory.
    List<LogPosition> history = reply.listOtherPositions();
    List<LogPosition> lostPositions = history.stream().filter(positions::lacksPosition).toList();
    boolean isProcessRolledBack =
        previous != null
            && !reply.lineagePosition().equals(previous.lineagePosition())
            && reply.lineagePosition().compareTo(context.store().getDurablePosition()) > 0;
    predecessors =
        predecessors
            .withPositions(reply.predecessors())
            .withPositions(history)
            .withPositions(isProcessRolledBack ? List.of(reply.lineagePosition()) : List.of());
    recordLaterPredecessors();
    // A snapshot of a running machine restores the evidence, and the process, with the disk.
    boolean isEvidenceWrong =
        isProcessRolledBack
            || (previous == null
                && lineage.isContinued()
                && lostPositions.contains(reply.position()));
    boolean hasClaimConflict =
        previous != null && reply.claim().mayFollowOtherLineageSince(previous.claim());
    boolean hasPositionConflict = showsConcurrentProcess(previous, lostPositions);
    if (isEvidenceWrong || hasClaimConflict || hasPositionConflict) {
      conflictListener.accept(peer);
    }
    boolean hasLostPosition = isProcessRolledBack || !lostPositions.isEmpty();
    boolean hasNewRollback = isProcessRolledBack || !positions.showsOnlyKnownRollbacks(history);
    // A peer that returns with another disk can also cause a conflict, without any other process.
    boolean isConflictProven =
        isProcessRolledBack
            || (hasClaimConflict && reply.claim().predecessorIds().contains(lineage.id()))
            || (hasPositionConflict && hasNewRollback);
    boolean isSeparateLoss = false;
    conflictLosses.recordUnknownProcesses(
        lostPositions.stream().filter(positions::lacksProcess).toList());
    if (isConflictProven) {
      isSeparateLoss = conflictLosses.recordConflict(peer, reply.position(), hasLostPosition);
    } else {
      conflictLosses.recordAnswer(peer);
    }
    // After conflictListener, since a sync from before the conflict has not restored the copy.
    if (isSeparateLoss || hasLostPosition) {
      if (isSeparateLoss || hasNewRollback) {
        newRollbackListener.handleRollback(isSeparateLoss);
      }
      recordLostPositions(lostPositions);
    }
    RecoveredPositions ordered = positions.withReportOrder(history);
    if (!ordered.equals(positions)) {
      positions = ordered;
      blob.requestWrite();
    }
    finishCheckIfAnswered();
  }

  /**
   * Returns whether one of {@code lostPositions} may be from a process that ran beside this one.
   * Claims do not show that if the peer's disk had no earlier claim of this lineage.
   */
  private boolean showsConcurrentProcess(
      @Nullable Reply previous, List<LogPosition> lostPositions) {
    if (previous != null) {
      return !previous.listOtherPositions().containsAll(lostPositions);
    }
    long incarnation = context.store().getDurablePosition().incarnation();
    boolean hasEarlierAnswer = replies.size() > 1;
    return hasEarlierAnswer
        && lostPositions.stream()
            .anyMatch(it -> it.incarnation() > incarnation && positions.lacksProcess(it));
  }
}
