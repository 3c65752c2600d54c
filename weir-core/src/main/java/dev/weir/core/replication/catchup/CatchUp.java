package dev.weir.core.replication.catchup;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.weir.core.clock.ClusterMonotonicClock;
import dev.weir.core.net.MessageSafety;
import dev.weir.core.net.NodeId;
import dev.weir.core.net.RpcMethod;
import dev.weir.core.net.TrafficClass;
import dev.weir.core.replication.pull.BlobWriter;
import dev.weir.core.replication.pull.PartitionPuller;
import dev.weir.core.replication.pull.PullOptions;
import dev.weir.core.replication.pull.PullResult;
import dev.weir.core.replication.pull.RepairContext;
import dev.weir.core.replication.scheduler.WorkClass;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.InSyncChange;
import dev.weir.core.ring.InSyncState;
import dev.weir.core.ring.Placement;
import dev.weir.core.ring.Transfer;
import dev.weir.core.ring.TransferState;
import dev.weir.core.runtime.EventLoop;
import dev.weir.core.runtime.Futures;
import dev.weir.core.runtime.OperationException;
import dev.weir.core.store.DirectoryEpoch;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides when this node's copy of a partition counts for quorums: when it holds every write that
 * any process with this node's name ever acknowledged.
 *
 * <p>A sync from all other unbanned replicas proves that, since each such write has a second copy.
 * A fenced transfer may have committed without this node knowing, so its target is a source too.
 * The proof passes to later processes of the same {@link DirectoryEpoch}, as soon as one other
 * replica confirms that no other lineage has used the name since; see {@link LineageClaims}.
 *
 * <p>Under a complete exclusion ({@link InSyncState}), one source has every {@code OK} write, and
 * suffices after a claim. The omitted replica then is like a fallback that still holds hints.
 *
 * <p>Thread ownership: the event loop.
 */
public final class CatchUp {
  /**
   * Maps each partition to the last process of {@code lineageId} in which it counted.
   *
   * @param checkedClaimEpoch see {@link CatchUpClaims#getCheckedEpoch}
   */
  record Saved(
      long lineageId,
      Map<Integer, Long> incarnationsByPartition,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long checkedClaimEpoch) {}

  /**
   * Another process with this node's name counts until its lease ends, and a write that it has
   * acknowledged can reach its second replica until the deadline, which is under 2 s. Only a sync
   * that begins later is sure to find it. If the sender's clock stops, the stamp floor bounds the
   * delay.
   */
  public static final long IN_FLIGHT_NANOS =
      Math.max(
              DiskCheck.LEASE_NANOS,
              TimeUnit.MILLISECONDS.toNanos(ClusterMonotonicClock.FLOOR_LAG_MS))
          + TimeUnit.SECONDS.toNanos(2);

  private static final long MIN_RETRY_DELAY_MS = 100;
  private static final long MAX_RETRY_DELAY_MS = 1_000;
  private static final long TICK_MS = 100;

  /** By then, a running replica has answered and an inherited flag is confirmed. */
  private static final long CLAIM_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long CONFIRM_TIMEOUT_MS = 10_000;

  /** Follows a sync that restores a copy of the partition. Returns {@link #isCopyLost}. */
  private static final RpcMethod<Integer, Boolean> CONFIRM_SOURCE =
      RpcMethod.ofJson(
          68,
          "repair.confirm_source",
          TrafficClass.CONTROL,
          MessageSafety.REPAIR,
          MessageSafety.REPAIR,
          Integer.class,
          Boolean.class);

  /** The syncs of one partition at one placement epoch. */
  private static final class Attempt {
    final Placement placement;

    /** By source: when its latest completed sync began. */
    final Map<NodeId, Long> syncStartTimesNanos = new HashMap<>();

    /** Sources with a sync that is queued, running or waiting for its retry. */
    final Set<NodeId> busySources = new HashSet<>();

    int failureCount;

    Attempt(Placement placement) {
      this.placement = placement;
    }

    /**
     * Returns whether {@code next} only readmits a replica. That moves no data, so the second copy
     * of each earlier write is still where a completed sync has looked for it.
     */
    boolean isOnlyReadmission(Placement next) {
      return next.epoch() == placement.epoch() + 1
          && placement.inSync().excluded() != null
          && next.inSync().excluded() == null
          && placement.transfer() == null
          && next.transfer() == null
          && next.replicas().equals(placement.replicas());
    }
  }

  private final RepairContext context;
  private final EventLoop loop;
  private final PartitionPuller sync;
  private final DiskCheck diskCheck;

  private final LossRecords lossRecords;
  private final DataLossDetector lossDetector;
  private final PeerSurvivals survivals;

  private final BlobWriter<Saved> blob;
  private final CatchUpClaims claims;

  private final BitSet synced = new BitSet();

  /** The partitions that are {@link #synced}, or inherited and confirmed. */
  private final BitSet caughtUp = new BitSet();

  /** What earlier processes of this lineage saved, and no other replica has confirmed yet. */
  private final Map<Integer, Long> inheritedIncarnations = new TreeMap<>();

  /** By partition: the placement epoch of {@link #markFenceWitnessed}. */
  private final Map<Integer, Long> witnessedFenceEpochs = new HashMap<>();

  private final Map<Integer, Attempt> attempts = new TreeMap<>();
  private final Map<Integer, Long> dataLossTimesNanos = new HashMap<>();

  public CatchUp(RepairContext context, PartitionPuller sync, LossDetection detection) {
    this.context = context;
    this.loop = context.loop();
    this.sync = sync;

    this.diskCheck = detection.getDiskCheck();
    this.lossRecords = detection.getRecords();
    this.lossDetector = detection.getDetector();
    this.survivals = detection.getSurvivals();
    this.blob =
        new BlobWriter<>(context.node(), "repair-caught-up-2", Saved.class, this::createSaved);
    Saved saved = blob.readBlob();
    if (saved != null && saved.lineageId() == context.node().lineage().id()) {
      inheritedIncarnations.putAll(saved.incarnationsByPartition());
    }
    this.claims = new CatchUpClaims(context, saved == null ? 0 : saved.checkedClaimEpoch());
    context.partitions().addResetListener(this::resetPartition);
    context.node().stamps().addSuspensionListener(this::resetAllPartitions);
  }

  public void start() {
    diskCheck.addConflictListener(this::resetAllPartitions);
    diskCheck.addRollbackListener(rollback -> handleRollback());
    context.node().rpc().register(CONFIRM_SOURCE, this::confirmSource);
    context.store().addDataLossListener(index -> dataLossTimesNanos.put(index, loop.getNanos()));

    context.topology().addListener(this::followView);
    loop.scheduleRepeating(TICK_MS, this::updatePartitions);
    followView();
  }

  private void followView() {
    if (claims.checkNewClaims(this::handleClaimConflict)) {
      blob.requestWrite();
    }
    updatePartitions();
  }

  /** A pending claim stays, since its commit would otherwise be the next conflict. */
  private void handleClaimConflict(int partitionIndex) {
    dataLossTimesNanos.put(partitionIndex, loop.getNanos());
    restartCatchUp(partitionIndex);
  }

  Optional<InSyncChange> findPendingClaim(Placement placement) {
    return claims.findPendingRequest(placement);
  }

  /**
   * Returns whether the copy is caught up and not excluded, and another in-sync replica has
   * recently confirmed that no other process has claimed this node's name.
   */
  public boolean isQuorumEligible(int partitionIndex) {
    if (isCaughtUp(partitionIndex) || hasWitnessedFence(partitionIndex)) {
      Placement placement = context.getPlacement(partitionIndex);
      List<NodeId> replicas = placement.replicas();
      for (int index = 0; index < replicas.size(); index++) {
        NodeId replica = replicas.get(index);
        if (diskCheck.hasLeaseFrom(replica) && !placement.inSync().isExcluded(replica)) {
          return !placement.inSync().isExcluded(context.node().selfId());
        }
      }
    }
    return false;
  }

  /**
   * Returns whether syncs that start now would make the copy count, and it is not known to be lost.
   */
  public boolean lacksOnlySyncs(int partitionIndex) {
    return !isCopyLost(partitionIndex)
        && !hasAddressConflict()
        && context.getOtherReplicas(partitionIndex).stream().allMatch(diskCheck::hasLeaseFrom)
        && followsEarlierWrites(partitionIndex, null, loop.getNanos());
  }

  /** Returns whether the copy holds every {@code OK} write with a vote in this node's name. */
  public boolean isCaughtUp(int partitionIndex) {
    return caughtUp.get(partitionIndex);
  }

  /** Returns whether this node is restoring a copy that its disk may have lost. */
  public boolean isCopyLost(int partitionIndex) {
    return !isRestored(partitionIndex) && lossDetector.mayHaveLostCopy(partitionIndex);
  }

  /**
   * The loss of a disk lasts until its last partition is synced, but ends earlier for the others.
   */
  private boolean isRestored(int partitionIndex) {
    return isCaughtUp(partitionIndex) || inheritedIncarnations.containsKey(partitionIndex);
  }

  public LossRecords getLossRecords() {
    return lossRecords;
  }

  /** Returns whether a loss is unacknowledged, or a rollback is not repaired yet. */
  public boolean hasOpenLoss() {
    return lossDetector.isDiskLost() || !lossRecords.listLosses().isEmpty();
  }

  /**
   * Declares a transfer target caught up, directly after its final syncs. Without a durable view of
   * the placement this has no effect, and the partition catches up as a replica.
   */
  public void markCaughtUp(int partitionIndex) {
    if (!isPlacementDurable(partitionIndex) || hasAddressConflict()) {
      return;
    }
    if (!isRestored(partitionIndex) && !isFirstCopy(partitionIndex)) {
      lossDetector.recordCatchUp();
    }
    synced.set(partitionIndex);
    lossDetector.recordRestoredCopy(partitionIndex);
    attempts.remove(partitionIndex);
    setCaughtUp(partitionIndex);
    if (attempts.isEmpty()) {
      finishRecoveryIfSynced();
    }
  }

  private void finishRecoveryIfSynced() {
    if (context.topology().getView() != null
        && context.getOwnedPartitions().stream().allMatch(synced::get)
        && !mayOwnUnknownLostCopies()) {
      lossDetector.recordRecovery();
      diskCheck.recordSync();
      if (context.node().pendingBlobs().isEmpty()) {
        context.store().confirmRepair();
      }
    }
  }

  /** The view of a rolled-back directory may predate the partitions whose copies it has lost. */
  private boolean mayOwnUnknownLostCopies() {
    return lossDetector.isDiskLost()
        && (context.getOwnedPartitions().isEmpty() || diskCheck.isViewOutdated());
  }

  /**
   * Lets a transfer target count before its final syncs, if it has lost nothing since before the
   * fence. A fenced quorum has every write on its 2 old replicas, and needs the target only to rule
   * out a commit.
   */
  public void markFenceWitnessed(int partitionIndex, long placementEpoch) {
    witnessedFenceEpochs.put(partitionIndex, placementEpoch);
  }

  private boolean hasWitnessedFence(int partitionIndex) {
    Long epoch = witnessedFenceEpochs.get(partitionIndex);
    return epoch != null
        && epoch == context.getPlacement(partitionIndex).epoch()
        && isPlacementDurable(partitionIndex);
  }

  private void setCaughtUp(int partitionIndex) {
    caughtUp.set(partitionIndex);

    inheritedIncarnations.remove(partitionIndex);
    blob.requestWrite();
  }

  /** Returns whether the copy has synced from all sources. An intact copy counts before that. */
  public boolean isSynced(int partitionIndex) {
    return synced.get(partitionIndex);
  }

  /** Returns whether a copy that is not synced is being pulled from a usable source. */
  public boolean isCatchingUp() {
    return context.getOwnedPartitions().stream()
        .anyMatch(index -> !isSynced(index) && sync.isRecovering(index));
  }

  /** Returns the number of owned partitions that do not count for reads. */
  public int countPartitionsNotCaughtUp() {
    return (int)
        context.getOwnedPartitions().stream()
            .filter(index -> !isCaughtUp(index) || isExcluded(index, context.node().selfId()))
            .count();
  }

  private boolean isExcluded(int partitionIndex, NodeId replica) {
    return context.getPlacement(partitionIndex).inSync().isExcluded(replica);
  }

  private void resetPartition(int partitionIndex) {
    claims.discardClaim(partitionIndex);
    restartCatchUp(partitionIndex);
  }

  private void restartCatchUp(int partitionIndex) {
    if (inheritedIncarnations.remove(partitionIndex) != null || caughtUp.get(partitionIndex)) {
      blob.requestWrite();
    }
    witnessedFenceEpochs.remove(partitionIndex);
    synced.clear(partitionIndex);
    caughtUp.clear(partitionIndex);
    attempts.remove(partitionIndex);
  }

  private void handleRollback() {
    // The lost process may have run since the syncs.
    if (!caughtUp.isEmpty()) {
      resetAllPartitions();
    }
  }

  /** The writes that another process acknowledged under this node's name are not on this disk. */
  private void resetAllPartitions() {
    witnessedFenceEpochs.clear();
    for (int partitionIndex : context.getOwnedPartitions()) {
      dataLossTimesNanos.put(partitionIndex, loop.getNanos());
      resetPartition(partitionIndex);
    }
  }

  private void updatePartitions() {
    if (hasAddressConflict()) {
      resetAllPartitions();
      return;
    }
    diskCheck.reportToSilentPeers();

    for (int partitionIndex : context.getOwnedPartitions()) {
      if (!synced.get(partitionIndex)) {

        updatePartition(partitionIndex);
      }
    }
    finishRecoveryIfSynced();
  }

  private void updatePartition(int partitionIndex) {
    if (!isPlacementDurable(partitionIndex)) {
      return;
    }
    Attempt attempt = getAttempt(partitionIndex);
    List<NodeId> sources = listSources(partitionIndex);
    for (NodeId replica : context.getPlacement(partitionIndex).replicas()) {
      // Only a replica that was removed by force is no source. A restored disk also passes through
      // removals that had finished before its loss.
      if (!replica.equals(context.node().selfId())
          && !sources.contains(replica)
          && !isRestored(partitionIndex)
          && !((context.topology().isReplayingViews() || diskCheck.isViewOutdated())
              && attempt.syncStartTimesNanos.isEmpty())) {
        lossDetector.recordLostReplica(partitionIndex, replica);
      }
    }
    NodeId omitted = selectOmittedReplica(partitionIndex);
    sources.remove(omitted);
    sources.removeIf(
        source -> {
          Long startNanos = attempt.syncStartTimesNanos.get(source);
          return startNanos != null && followsEarlierWrites(partitionIndex, omitted, startNanos);
        });
    if (sources.isEmpty()) {
      if (omitted != null) {
        survivals.recordOmittedSource(omitted);
      }
      markCaughtUp(partitionIndex);
      return;
    }
    for (NodeId source : sources) {
      if (diskCheck.hasClaimAt(source)
          && (!attempt.syncStartTimesNanos.containsKey(source)
              || followsEarlierWrites(partitionIndex, omitted, loop.getNanos()))
          && attempt.busySources.add(source)) {
        startSync(partitionIndex, source, attempt);
      }
    }
    Long incarnation = inheritedIncarnations.get(partitionIndex);
    if (incarnation != null
        && context.getOtherReplicas(partitionIndex).stream()
            .filter(replica -> !isExcluded(partitionIndex, replica))
            .anyMatch(replica -> diskCheck.isSoleClaimSince(replica, incarnation))) {
      setCaughtUp(partitionIndex);
    }
  }

  /**
   * Returns the replica that a complete exclusion makes unnecessary as a source, once this process
   * holds the claim: the excluded one or, if that is this node, a silent one.
   */
  private @Nullable NodeId selectOmittedReplica(int partitionIndex) {
    Placement placement = context.getPlacement(partitionIndex);
    List<NodeId> replicas = context.getOtherReplicas(partitionIndex);
    if (!placement.inSync().isExclusionComplete() || replicas.size() < Placement.QUORUM_SIZE) {
      return null;
    }
    for (int index = 0; index < replicas.size(); index++) {
      NodeId omitted = replicas.get(index);
      NodeId source = replicas.get(1 - index);
      boolean isUnnecessary =
          isExcluded(partitionIndex, context.node().selfId())
              ? !diskCheck.hasLeaseFrom(omitted)
              : isExcluded(partitionIndex, omitted);
      if (isUnnecessary
          && diskCheck.hasLeaseFrom(source)
          && loop.getNanos() - diskCheck.getClaimNanos(source) >= CLAIM_DELAY_NANOS
          && (isCaughtUp(partitionIndex) || claims.tryClaim(placement))) {
        return omitted;
      }
    }
    return null;
  }

  private boolean hasAddressConflict() {
    ClusterView view = context.topology().getView();
    return view != null && view.hasAddressConflict(context.node().self());
  }

  /** A saved flag must never outlive the view in which it was set. */
  private boolean isPlacementDurable(int partitionIndex) {
    ClusterView durableView = context.topology().getDurableView();
    return durableView != null
        && durableView.getPlacement(partitionIndex).epoch()
            == context.getPlacement(partitionIndex).epoch();
  }

  private List<NodeId> listSources(int partitionIndex) {
    List<NodeId> sources = new ArrayList<>(context.getOtherReplicas(partitionIndex));
    Transfer transfer = context.getPlacement(partitionIndex).transfer();
    if (transfer != null
        && transfer.state() == TransferState.FENCED
        && context.getPeers().contains(transfer.target())) {
      sources.add(transfer.target());
    }
    return sources;
  }

  private Attempt getAttempt(int partitionIndex) {
    Placement placement = context.getPlacement(partitionIndex);
    Attempt previous = attempts.get(partitionIndex);
    if (previous != null && previous.placement.epoch() == placement.epoch()) {
      return previous;
    }
    var attempt = new Attempt(placement);
    if (previous != null && previous.isOnlyReadmission(placement)) {
      attempt.syncStartTimesNanos.putAll(previous.syncStartTimesNanos);
    }
    attempts.put(partitionIndex, attempt);
    return attempt;
  }

  private void startSync(int partitionIndex, NodeId source, Attempt attempt) {
    CompletableFuture<Long> retryDelayMs =
        runSync(partitionIndex, source, attempt)
            .exceptionally(
                failure -> {
                  loop.failIfUnexpected(failure);
                  return Math.min(MAX_RETRY_DELAY_MS, MIN_RETRY_DELAY_MS * ++attempt.failureCount);
                });
    Futures.detachFuture(
        loop,
        retryDelayMs
            .thenCompose(loop::delayMillis)
            .thenRun(
                () -> {
                  attempt.busySources.remove(source);
                  if (isCurrent(partitionIndex, attempt)) {
                    updatePartition(partitionIndex);
                  }
                }));
  }

  /** Returns the delay before the next sync from {@code source}, if another is needed. */
  private CompletableFuture<Long> runSync(int partitionIndex, NodeId source, Attempt attempt) {
    PullOptions options =
        PullOptions.of(WorkClass.CATCH_UP)
            .withMinPlacementEpoch(attempt.placement.epoch())
            .withBlocksQuorum(blocksQuorum(partitionIndex))
            .withCancellation(() -> !isCurrent(partitionIndex, attempt));

    return sync.syncFrom(partitionIndex, source, options)
        .thenCompose(
            result -> {
              if (!isAtEpoch(result, attempt)) {
                context.topology().onEpochMismatch(source);
                return CompletableFuture.completedFuture(MAX_RETRY_DELAY_MS);
              }
              return checkSource(partitionIndex, source, result)
                  .thenCompose(checked -> lossRecords.exchangeRecords(partitionIndex, source))
                  .thenApply(
                      exchanged -> {
                        attempt.syncStartTimesNanos.put(source, result.startNanos());
                        return 0L;
                      });
            });
  }

  /**
   * Either records that {@code source} has lost its copy, or tells it that it counted as intact.
   */
  private CompletableFuture<Void> checkSource(
      int partitionIndex, NodeId source, PullResult result) {
    if (isRestored(partitionIndex) || !context.getPlacement(partitionIndex).isReplica(source)) {
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Boolean> isLost =
        result.wasSourceCopyLost() || isFirstCopy(partitionIndex)
            ? CompletableFuture.completedFuture(result.wasSourceCopyLost())
            : context.node().rpc().call(source, CONFIRM_SOURCE, partitionIndex, CONFIRM_TIMEOUT_MS);
    return isLost.thenAccept(
        isSourceCopyLost -> {
          if (isSourceCopyLost && !result.wasSourceCaughtUp() && !isRestored(partitionIndex)) {
            lossDetector.recordLostReplica(partitionIndex, source);
          }
        });
  }

  private CompletableFuture<Boolean> confirmSource(NodeId sender, int partitionIndex) {
    boolean isLost = isCopyLost(partitionIndex);
    if (!isLost) {
      if (!diskCheck.hasClaimAt(sender)) {
        // Its answer is about to show whether this directory is rolled back.
        throw new OperationException(
            "node %s has not answered the disk check yet".formatted(sender));
      }
      lossDetector.recordCatchUp();
    }
    return CompletableFuture.completedFuture(isLost);
  }

  /** Returns whether no earlier process can have had a copy in this name. */
  private boolean isFirstCopy(int partitionIndex) {
    return diskCheck.isFirstStart(context.getOtherReplicas(partitionIndex));
  }

  private boolean blocksQuorum(int partitionIndex) {
    return !isCaughtUp(partitionIndex)
        && context.getOtherReplicas(partitionIndex).stream()
            .anyMatch(replica -> isExcluded(partitionIndex, replica));
  }

  /** A source at a later epoch means that this node's list of replicas is out of date. */
  private static boolean isAtEpoch(PullResult result, Attempt attempt) {
    return result.sourcePlacementEpoch() == attempt.placement.epoch();
  }

  /**
   * Returns whether a sync from {@code startNanos} finds all writes that this copy may have lost.
   */
  private boolean followsEarlierWrites(
      int partitionIndex, @Nullable NodeId omitted, long startNanos) {
    List<NodeId> replicas = context.getOtherReplicas(partitionIndex);
    Long lossNanos = dataLossTimesNanos.get(partitionIndex);
    if (lossNanos != null && startNanos - lossNanos < IN_FLIGHT_NANOS) {
      return false;
    }
    return isCaughtUp(partitionIndex)
        || isFirstCopy(partitionIndex)
        || replicas.stream()
            .filter(replica -> !replica.equals(omitted))
            .allMatch(
                replica ->
                    diskCheck.hasClaimAt(replica)
                        && startNanos - diskCheck.getExclusiveSinceNanos(replica)
                            >= IN_FLIGHT_NANOS);
  }

  @SuppressWarnings("ReferenceEquality") // Each attempt is its own identity.
  private boolean isCurrent(int partitionIndex, Attempt attempt) {
    return attempts.get(partitionIndex) == attempt
        && context.getPlacement(partitionIndex).isReplica(context.node().selfId());
  }

  private Saved createSaved() {
    Map<Integer, Long> incarnations = new TreeMap<>(inheritedIncarnations);
    long incarnation = context.store().getDurablePosition().incarnation();
    caughtUp.stream().forEach(partitionIndex -> incarnations.put(partitionIndex, incarnation));
    return new Saved(context.node().lineage().id(), incarnations, claims.getCheckedEpoch());
  }
}
