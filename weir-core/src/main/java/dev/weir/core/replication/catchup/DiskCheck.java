package dev.weir.core.replication.catchup;

import com.fasterxml.jackson.annotation.JsonAlias;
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
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reports this node's lineage and log position to its peers, and collects what they know of other
 * processes with its name. Their answers never prove that the disk is intact.
 *
 * <p>Thread ownership: the event loop.
 */
final class DiskCheck {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskCheck.class);

  private static final long REPORT_INTERVAL_MS = 1_000;
  private static final long REPORT_TIMEOUT_MS = 1_000;

  /**
   * For this long after a report, its answer rules out that another process counts in this name.
   */
  static final long LEASE_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final long LEASE_RENEWAL_NANOS = LEASE_NANOS / 2;

  /**
   * @param checked holds once all peers have answered a process on this directory
   */
  record Saved(
      @JsonAlias("uncheckedPositions") @Nullable RecoveredPositions positions, boolean checked) {}

  /**
   * Evidence that the directory lacks writes of its name, other than more of a known loss.
   *
   * @param peer null if the evidence is on this host
   * @param isUndated whether the process may have run before the earlier answers of {@code peer}.
   *     That peer knows it only from a later process, or has returned with another directory.
   * @param isErasedProcess whether the process is one more of those that this directory replaced
   *     when it began empty. Its copies have counted as lost since another peer showed the first.
   */
  record Rollback(@Nullable NodeId peer, boolean isUndated, boolean isErasedProcess) {}

  private final RepairContext context;
  private final PeerSurvivals survivals;
  private final SuspensionDetector suspensions = new SuspensionDetector();
  private final DirectoryEpoch lineage;
  private final long processStartNanos;
  private final boolean wasChecked;
  private final BlobWriter<Saved> blob;
  private final List<Runnable> conflictListeners = new ArrayList<>();
  private final List<Consumer<Rollback>> rollbackListeners = new ArrayList<>();
  private final List<Runnable> lostPositionListeners = new ArrayList<>();
  private final Map<NodeId, Reply> replies = new HashMap<>();
  private final Map<NodeId, Long> firstReplyTimesNanos = new HashMap<>();
  private final Map<NodeId, Long> exclusiveSinceTimesNanos = new HashMap<>();
  private final Map<NodeId, Long> leaseStartTimesNanos = new HashMap<>();
  private final Set<NodeId> pendingPeers = new HashSet<>();
  private RecoveredPositions positions;
  private PositionSet predecessors;
  private ObjLongConsumer<NodeId> answerListener = (peer, sentNanos) -> {};
  private long maxFirstReplyViewEpoch;
  private boolean isRolledBack;
  private boolean isChecked;

  DiskCheck(RepairContext context, PeerSurvivals survivals) {
    this.survivals = survivals;
    this.context = context;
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
      reportRollback(
          new Rollback(/* peer= */ null, /* isUndated= */ false, /* isErasedProcess= */ false));
      recordLostPositions(List.of(lostPosition));
    }
  }

  private void reportRollback(Rollback rollback) {
    rollbackListeners.forEach(listener -> listener.accept(rollback));
  }

  private void recordLostPositions(List<LogPosition> lostPositions) {
    isRolledBack = true;
    lostPositionListeners.forEach(Runnable::run);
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

  private boolean hasAnswerWithin(NodeId peer, long maxAgeNanos) {
    Long startNanos = leaseStartTimesNanos.get(peer);
    return startNanos != null && context.loop().getNanos() - startNanos < maxAgeNanos;
  }

  /** Returns whether {@code peer} has had no other lineage's claim since {@code incarnation}. */
  boolean isSoleClaimSince(NodeId peer, long incarnation) {
    Reply reply = replies.get(peer);
    return reply != null && reply.claim().firstIncarnation() <= incarnation;
  }

  /** Returns whether all peers have answered an earlier process on this directory. */
  boolean wasChecked() {
    return wasChecked;
  }

  /** Returns whether the directory began empty, and no earlier process has heard from all peers. */
  boolean hasStartedEmpty() {
    return !wasChecked && positions.hasStartedEmpty();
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

  /** See {@link LossDetection#checkPosition}. */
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

  /** {@code listener} runs when another process may have counted in this name since the syncs. */
  void addConflictListener(Runnable listener) {
    conflictListeners.add(listener);
  }

  void addRollbackListener(Consumer<Rollback> listener) {
    rollbackListeners.add(listener);
  }

  /** {@code listener} also runs for more evidence of a known rollback. */
  void addLostPositionListener(Runnable listener) {
    lostPositionListeners.add(listener);
  }

  /** {@code listener} gets a peer and the send time of the report, after any rollback listener. */
  void setAnswerListener(ObjLongConsumer<NodeId> listener) {
    answerListener = listener;
  }

  private Saved createSaved() {
    return new Saved(positions, wasChecked || isChecked);
  }

  /** Returns whether the disk was empty, and no other process has claimed at {@code peers}. */
  boolean isFirstStart(List<NodeId> peers) {
    return positions.getLatest().equals(LogPosition.EMPTY)
        && !isRolledBack
        && peers.stream()
            .map(replies::get)
            .allMatch(reply -> reply != null && reply.claim().predecessorCount() == 0);
  }

  /** Reports that every owned partition is synced. */
  void recordSync() {
    if (!isViewOutdated() && !context.topology().isReplayingViews() && survivals.recordSync()) {
      reportToAllPeers();
    }
  }

  private void reportToAllPeers() {
    context.getPeers().forEach(this::reportPosition);
  }

  private void reportPosition(NodeId peer) {
    if (!pendingPeers.add(peer)) {
      return;
    }
    long sentNanos = context.loop().getNanos();
    boolean wasSynced = survivals.isSynced();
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
            .thenAccept(
                reply -> {
                  handleReply(peer, reply, sentNanos);
                  if (wasSynced) {
                    survivals.recordAnswer(peer, reply.process());
                  }
                }));
  }

  private void handleReply(NodeId peer, Reply reply, long sentNanos) {
    if (suspensions.recordSample(peer, reply.time(), sentNanos, context.loop().getNanos())) {
      LOGGER.warn(
          "the clock of node {} shows that this host was suspended or restored from a snapshot; catching up",
          peer);
      conflictListeners.forEach(Runnable::run);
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
    checkHistory(peer, previous, reply);
    answerListener.accept(peer, sentNanos);
    finishCheckIfAnswered();
  }

  private void checkHistory(NodeId peer, @Nullable Reply previous, Reply reply) {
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

    // A snapshot of a running machine restores the evidence, and the process, with the disk.
    boolean isEvidenceWrong =
        isProcessRolledBack
            || (previous == null
                && lineage.isContinued()
                && lostPositions.contains(reply.position()));
    boolean hasClaimConflict =
        previous != null && reply.claim().mayFollowOtherLineageSince(previous.claim());
    // Claims do not show a clone if the peer's disk had no earlier claim of this lineage.
    boolean hasPositionConflict =
        previous != null && !previous.listOtherPositions().containsAll(lostPositions);
    if (isEvidenceWrong || hasClaimConflict || hasPositionConflict) {
      LOGGER.error(
          "node {} has heard from another process named {}, so this one must catch up again; if that process still runs, stop one of the two",
          peer,
          context.node().selfId());
      conflictListeners.forEach(Runnable::run);
    }
    if (!isProcessRolledBack && lostPositions.isEmpty()) {
      return;
    }
    List<LogPosition> lostPredecessors =
        reply.predecessors().stream().filter(positions::lacksProcess).toList();
    // In a first answer, a higher offset of a lost process is more evidence of the same loss.
    if (isProcessRolledBack
        || hasPositionConflict
        || lostPositions.stream().anyMatch(positions::lacksProcess)) {
      boolean hasFollowedThisProcess =
          isProcessRolledBack
              || (hasClaimConflict && reply.claim().predecessorIds().contains(lineage.id()));
      boolean hasSameDirectory =
          previous == null ? knowsThisDirectory(reply) : hasFollowedThisProcess;
      PositionSet datedProcesses =
          new PositionSet(lostPositions).withPositions(List.of(positions.getLatest()));
      reportRollback(
          new Rollback(
              peer,
              !hasSameDirectory
                  || !lostPredecessors.stream().allMatch(datedProcesses::hasProcessOf),
              previous == null && showsErasedProcess(reply)));
    }
    recordLostPositions(Stream.concat(lostPositions.stream(), lostPredecessors.stream()).toList());
  }

  /**
   * A process that descends from this directory has reported it as a predecessor. An old disk that
   * has restarted beside this directory has a later incarnation, as far as wall clocks show.
   */
  private boolean showsErasedProcess(Reply firstReply) {
    return hasStartedEmpty()
        && !positions.lostPositions().isEmpty()
        && Stream.concat(
                firstReply.listOtherPositions().stream(), firstReply.predecessors().stream())
            .allMatch(positions::precedesFirstStart);
  }

  /** Returns whether the peer had heard from this directory before this process reported. */
  private boolean knowsThisDirectory(Reply reply) {
    return reply.listOtherPositions().stream().anyMatch(positions::hasEarlierProcess);
  }
}
