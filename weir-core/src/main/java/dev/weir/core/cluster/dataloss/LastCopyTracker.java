package dev.weir.core.cluster.dataloss;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.weir.core.cluster.health.PeerHealth;
import dev.weir.core.cluster.membership.DataLossCheck;
import dev.weir.core.cluster.membership.Membership;
import dev.weir.core.cluster.relay.FanOut;
import dev.weir.core.cluster.relay.FanOut.Command;
import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.net.NodeId;
import dev.weir.core.replication.Repair;
import dev.weir.core.replication.catchup.CatchUp;
import dev.weir.core.replication.catchup.DataLoss;
import dev.weir.core.replication.catchup.LossDetection;
import dev.weir.core.replication.catchup.LossRecords;
import dev.weir.core.replication.catchup.RecoveredPositions;
import dev.weir.core.replication.hint.Handoff;
import dev.weir.core.replication.pull.BlobWriter;
import dev.weir.core.ring.Absence;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.MemberState;
import dev.weir.core.ring.Placement;
import dev.weir.core.runtime.Futures;
import dev.weir.core.runtime.OperationException;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.LogPosition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tracks which members may hold the last copy of an acknowledged write.
 *
 * <p>Once a disk may have lost data, every {@linkplain Holders related} node may hold a last copy,
 * until it is <em>confirmed</em>: it has delivered the hints that it had at the loss, and the other
 * replicas have synced from it past that moment. A node tracks the losses of its own disk. A banned
 * node stays a former holder; until the holders are bounded, the voters track its loss instead.
 *
 * <p>A reboot most likely loses nothing, so it does not wait for a node that was {@linkplain
 * Absence#replicated replicated} before. The view marks that node as unconfirmed instead, which
 * prevents only its removal. The same holds for corruption in a partition that does not list it, or
 * of a value that the present replicas have.
 *
 * <p>Skipped writes count as hints, so a node is not confirmed while they may be last copies. It
 * records a {@link DataLoss} if it and a partner have lost data, and neither has confirmed the
 * other. Queries and responses both carry the sender's state, so it sees that before either
 * confirmation.
 *
 * <p>Thread ownership: the event loop.
 */
public final class LastCopyTracker implements DataLossCheck {
  private static final Logger LOGGER = LoggerFactory.getLogger(LastCopyTracker.class);

  /** Fits into the timeout of a call to the metadata leader. */
  private static final long QUERY_TIMEOUT_MS = 2_500;

  /** After a power loss every member polls, so the interval grows with the nodes polled. */
  private static final long POLL_INTERVAL_MS_PER_NODE = 40;

  private static final long MIN_POLL_INTERVAL_MS = 250;
  private static final int MAX_REMEMBERED_LOSS_COUNT = 10_000;

  /**
   * @param confirmedLineageId null while a member is unconfirmed
   * @param disksIntact see {@link Loss#areDisksIntact}; absent from directory format 3
   * @param ownDiskIntact see {@link Loss#isOwnDiskIntact}; absent from directory format 3
   * @param progress null without a loss, and in directory format 3
   */
  record Saved(
      @Nullable Long confirmedLineageId,
      boolean disksIntact,
      boolean ownDiskIntact,
      @Nullable Progress progress) {}

  /** The fields of a {@link Loss} that hold for every later process of {@code lineageId}. */
  record Progress(long lineageId, Set<NodeId> confirmedNodes, @Nullable Set<NodeId> relatedNodes) {}

  /** {@code lastCopyHolders} is the sender's {@link #listLastCopyHolders}. */
  private record LossQuery(
      long lossId, NodeId node, @JsonSetter(nulls = Nulls.AS_EMPTY) List<NodeId> lastCopyHolders) {}

  /** {@code lastCopyHolders} is as in {@link LossQuery}. */
  private record Unreplicated(
      List<NodeId> nodes,
      long viewEpoch,
      @JsonSetter(nulls = Nulls.AS_EMPTY) List<NodeId> lastCopyHolders) {}

  /**
   * The reasons why the node in the request may hold a last copy.
   *
   * @param diskFailing whether the responder has failed its {@link DiskProbe}
   */
  private record Risks(int notCaughtUpPartitionCount, boolean unconfirmed, boolean diskFailing) {}

  /**
   * {@code peerPosition} is the last one that the node in the request reported to {@code self}. It
   * proves nothing with {@code hasRecentDiskLoss}. Only that node sends {@code lastKnownPeers}.
   */
  private record Positions(
      NodeDescriptor self,
      RecoveredPositions recovered,
      @Nullable LogPosition peerPosition,
      boolean hasRecentDiskLoss,
      @JsonSetter(nulls = Nulls.AS_EMPTY) List<NodeDescriptor> lastKnownPeers) {}

  /** Lists the nodes that may hold data that an owner lacks, from before the loss. */
  private static final Command<LossQuery, Unreplicated> LIST_UNREPLICATED =
      Command.ofJson("list-unreplicated", LossQuery.class, Unreplicated.class);

  /** The same for all partitions. The argument is the loss id. */
  private static final Command<Long, Unreplicated> LIST_ALL_UNREPLICATED =
      Command.ofJson("list-holders", Long.class, Unreplicated.class);

  private static final Command<NodeId, Risks> GET_RISKS =
      Command.ofJson("get-risks", NodeId.class, Risks.class);

  /** A process at an unrecorded address answers too. */
  private static final Command<NodeId, Positions> GET_POSITIONS =
      Command.ofJson("get-positions", NodeId.class, Positions.class);

  private static final class Loss {
    final long id;
    final long nanos;

    /** Whether the only causes are reboots and moves, after which no record is known to be lost. */
    final boolean areDisksIntact;

    /** Whether the only lost disks are those of banned nodes, which this node tracks as a voter. */
    boolean isOwnDiskIntact;

    final Set<NodeId> confirmedNodes = new TreeSet<>();

    /** The partners with which this loss is recorded as a {@link DataLoss}. */
    final Set<NodeId> lostPartners = new TreeSet<>();

    /** A view of this epoch lists every node that was related at the loss. */
    long minViewEpoch = Long.MAX_VALUE;

    /** Those of the first such view. A node that becomes related later shares no lost copy. */
    @Nullable Set<NodeId> relatedNodes;

    /** Set if corruption that this process detected is the only known loss. */
    @Nullable CorruptKeys corruptKeys;

    Loss(long id, long nanos, boolean areDisksIntact) {
      this.areDisksIntact = areDisksIntact;
      this.id = id;
      this.nanos = nanos;
    }
  }

  private final NodeContext context;
  private final Membership membership;
  private final Repair repair;
  private final FanOut fanOut;
  private final ReplicationCheck replicationCheck;
  private final HintAge hintAge;
  private final SyncAge syncAge;
  private final BlobWriter<Saved> blob;
  private final Map<Long, Long> firstQueryNanosByLossId = new HashMap<>();
  private @Nullable Loss loss;
  private @Nullable ClusterView lastView;

  public LastCopyTracker(
      NodeContext context,
      Membership membership,
      PeerHealth health,
      Repair repair,
      Handoff handoff,
      FanOut fanOut) {
    this.context = context;
    this.membership = membership;
    this.repair = repair;
    this.fanOut = fanOut;
    this.replicationCheck = new ReplicationCheck(context.selfId(), repair, handoff);
    this.hintAge = new HintAge(context.loop(), handoff);
    this.syncAge = new SyncAge(context, membership, health, repair);
    this.blob = new BlobWriter<>(context, "last-copies", Saved.class, this::createSaved);
  }

  private Saved createSaved() {
    long lineageId = context.lineage().id();
    return loss == null
        ? new Saved(lineageId, true, true, null)
        : new Saved(
            null,
            !hasLostDisk(),
            !hasLostOwnDisk(),
            new Progress(lineageId, loss.confirmedNodes, loss.relatedNodes));
  }

  public void start(Supplier<CompletableFuture<Long>> readCommittedEpoch) {
    hintAge.start();
    syncAge.start();
    fanOut.registerCommand(
        LIST_UNREPLICATED,
        query -> {
          ClusterView view = requireView();
          checkPartnerLoss(view, query.node(), query.lastCopyHolders());
          return completedFuture(
              listUnreplicatedNodes(
                  query.lossId(), view.getHolders().findListingPlacements(query.node())));
        });
    fanOut.registerCommand(
        LIST_ALL_UNREPLICATED,
        lossId -> completedFuture(listUnreplicatedNodes(lossId, requireView().getPlacements())));
    fanOut.registerCommand(GET_RISKS, this::answerRiskQuery);
    fanOut.registerCommand(
        GET_POSITIONS,
        node ->
            DiskProbe.probeDisk(context.loop(), context.store())
                .thenApply(isWorking -> getPositions(node, isWorking)));
    repair.getLossDetection().addLostPositionListener(() -> recordLoss(/* isDiskLost= */ true));
    repair.setUnconfirmedPartnerCheck(() -> !listLastCopyHolders().isEmpty());
    context.store().addCorruptionListener(this::recordCorruption);
    membership.addListener(this::followView);
    followView();
    pollRelatedNodes(readCommittedEpoch);
  }

  /** Such a node must stay a member, since no other has its record of the loss. */
  public boolean isTrackingLoss() {
    return loss != null
        && (membership.getView() == null
            || countAwaitedNodes() > 0
            || listUnconfirmedNodes().isEmpty());
  }

  private int countAwaitedNodes() {
    ClusterView view = membership.getView();
    return view == null
        ? 0
        : (int)
            listUnconfirmedNodes().stream().filter(node -> awaitsConfirmation(view, node)).count();
  }

  boolean awaitsConfirmation(ClusterView view, NodeId node) {
    return isUnconfirmed(node)
        && (hasLostSharedData(view, node)
            || view.getControl()
                .absence()
                .findAbsence(node)
                .filter(absence -> absence.replicated() && absence.unconfirmed())
                .isEmpty());
  }

  /** The last copy of a write that this node has lost can only be on another node. */
  List<NodeId> listUnconfirmedWithdrawnNodes(ClusterView view) {
    return listUnconfirmedNodes().stream()
        .filter(node -> !node.equals(context.selfId()) && isWithdrawn(view, node))
        .toList();
  }

  /** Lists the members that may have the last copy of a write that this node's disk has lost. */
  public List<NodeId> listLastCopyHolders() {
    ClusterView view = membership.getView();
    return view == null
        ? List.of()
        : listUnconfirmedNodes().stream().filter(node -> hasLostSharedData(view, node)).toList();
  }

  private static boolean isWithdrawn(ClusterView view, NodeId node) {
    return view.getControl().absence().findAbsence(node).filter(Absence::withdrawn).isPresent();
  }

  private boolean isUnconfirmed(NodeId node) {
    return loss != null
        && !loss.confirmedNodes.contains(node)
        && (loss.relatedNodes == null || loss.relatedNodes.contains(node));
  }

  private boolean hasLostDisk() {
    return loss != null
        && !loss.areDisksIntact
        && (loss.corruptKeys == null || !loss.corruptKeys.isEmpty());
  }

  private boolean hasLostOwnDisk() {
    return hasLostDisk() && !Objects.requireNonNull(loss).isOwnDiskIntact;
  }

  /** Corruption cannot have hit a write of {@code node} in a partition that does not list it. */
  private boolean hasLostSharedData(ClusterView view, NodeId node) {
    CorruptKeys corruptKeys = loss == null ? null : loss.corruptKeys;
    return corruptKeys == null
        ? hasLostDisk()
        : view.getHolders().findListingPlacements(node).stream()
            .anyMatch(placement -> corruptKeys.affectsPartition(placement.partitionIndex()));
  }

  public CopyStatus getStatus() {
    syncAge.takeSample();
    ClusterView view = membership.getView();
    long hintAgeMs = hintAge.getAgeMs();
    return new CopyStatus(
        hintAgeMs == Long.MAX_VALUE ? null : hintAgeMs,
        syncAge.getLagMs(),
        syncAge.hasUnsyncedOutage(),
        countAwaitedNodes()
            + (view == null ? 0 : listRelatedBannedNodes(view, context.selfId()).size()),
        syncAge.listLaggingPeers());
  }

  /**
   * Returns the members that may hold the last copy of a write, after a loss that this node tracks.
   */
  private List<NodeId> listUnconfirmedNodes() {
    ClusterView view = membership.getView();
    if (view == null || loss == null) {
      return List.of();
    }
    return listRelatedMembers(view, context.selfId()).stream().filter(this::isUnconfirmed).toList();
  }

  private static List<NodeId> listRelatedMembers(ClusterView view, NodeId node) {
    return view.getHolders().findRelatedNodes(node).stream()
        .filter(it -> !view.isBanned(it))
        .toList();
  }

  private static List<NodeId> listRelatedBannedNodes(ClusterView view, NodeId node) {
    return view.getHolders().findRelatedNodes(node).stream()
        .filter(it -> view.isBanned(it) && !view.getHolders().areOnOneHost(node, it))
        .toList();
  }

  @Override
  public CompletableFuture<List<String>> listRisks(ClusterView view, NodeId node) {
    List<NodeId> partners =
        listRelatedMembers(view, node).stream()
            .filter(it -> !view.getHolders().areOnOneHost(node, it))
            .toList();
    return callMembers(view, partners, GET_RISKS, node)
        .thenApply(result -> describeRisks(view, node, result));
  }

  private <Q, R> CompletableFuture<FanOut.Result<R>> callMembers(
      ClusterView view, List<NodeId> nodes, Command<Q, R> command, Q argument) {
    if (!view.getHolders().areBounded()) {
      return fanOut.callMembers(view, command, argument, QUERY_TIMEOUT_MS);
    }
    return fanOut.callNodes(nodes, command, argument, QUERY_TIMEOUT_MS);
  }

  @Override
  public CompletableFuture<List<String>> listMoveRisks(ClusterView view, NodeDescriptor successor) {
    return callMembers(
            view, listRelatedMembers(view, successor.id()), GET_POSITIONS, successor.id())
        .thenCombine(
            listRisks(view, successor.id()),
            (positions, risks) ->
                hasCurrentDirectory(successor, positions)
                        && listRelatedBannedNodes(view, successor.id()).isEmpty()
                    ? listFencingRisks(view, successor.id(), positions.responses())
                    : risks);
  }

  /**
   * A current directory may be a copy whose original still runs. That original fences the original
   * of another member only if it knows of that move, which the directory then shows.
   */
  private static List<String> listFencingRisks(
      ClusterView view, NodeId node, Map<NodeId, Positions> responses) {
    List<NodeId> movedPeers =
        Stream.concat(
                Objects.requireNonNull(responses.get(node)).lastKnownPeers().stream(),
                view.listPartners(node).stream())
            .filter(
                peer -> {
                  Positions response = responses.get(peer.id());
                  return response == null
                      ? view.hasAddressConflict(peer)
                      : !response.self().hasSameNameAndAddress(peer);
                })
            .map(NodeDescriptor::id)
            .distinct()
            .toList();
    return movedPeers.isEmpty()
        ? List.of()
        : List.of(
            ("no member has seen a later state of its directory, but %s moved too, and processes at the former"
                    + " addresses would go on acknowledging writes together; make sure that none runs")
                .formatted(DataLossSummary.formatList(movedPeers)));
  }

  private static boolean hasCurrentDirectory(
      NodeDescriptor successor, FanOut.Result<Positions> result) {
    Positions own = result.responses().get(successor.id());
    List<LogPosition> reported =
        result.responses().values().stream()
            .map(Positions::peerPosition)
            .filter(Objects::nonNull)
            .toList();
    return result.unreachableNodes().isEmpty()
        && own != null
        && own.self().hasSameNameAndAddress(successor)
        && !reported.isEmpty()
        && result.responses().values().stream()
            .noneMatch(it -> it.hasRecentDiskLoss() && !it.self().hasSameNameAndAddress(successor))
        && reported.stream().noneMatch(own.recovered()::lacksPosition);
  }

  private Positions getPositions(NodeId node, boolean isDiskWorking) {
    LossDetection detection = repair.getLossDetection();
    return new Positions(
        context.self(),
        detection.getRecoveredPositions(),
        detection.findPeerPosition(node),
        !isDiskWorking || hasLostDisk(),
        node.equals(context.selfId()) ? membership.listLastKnownPeers() : List.of());
  }

  private static List<String> describeRisks(
      ClusterView view, NodeId node, FanOut.Result<Risks> result) {
    Set<NodeId> silent = new TreeSet<>(result.unreachableNodes());
    Set<NodeId> failing = new TreeSet<>();
    Set<NodeId> notCaughtUp = new TreeSet<>();
    Set<NodeId> tracking = new TreeSet<>();
    result
        .responses()
        .forEach(
            (member, risks) -> {
              if (risks.diskFailing()) {
                failing.add(member);
              } else if (risks.notCaughtUpPartitionCount() > 0) {
                notCaughtUp.add(member);
              } else if (risks.unconfirmed()) {
                tracking.add(member);
              }
            });
    List<String> risks = new ArrayList<>();
    BiConsumer<Set<NodeId>, String> addRisk =
        (members, format) -> {
          members.remove(node);
          if (!members.isEmpty()) {
            risks.add(format.formatted(DataLossSummary.formatList(members), node));
          }
        };
    addRisk.accept(
        silent, "no answer came from %s, which may have acknowledged writes together with %s");
    addRisk.accept(
        failing,
        "the disk of %s fails or stalls, and may have had the second copy of writes on %s");
    addRisk.accept(
        notCaughtUp, "%s may have lost data, and cannot count as caught up before a sync from %s");
    addRisk.accept(
        tracking,
        "%s recorded a possible loss of copies (an erased or restored disk, a reboot, corruption or a forced removal), and %s is not known to have replicated its writes and hints since then");
    addRisk.accept(
        new TreeSet<>(listRelatedBannedNodes(view, node)),
        "the forced removal of %s was a possible loss of copies, and the writes that it shared with %s are not known to be replicated yet");
    if (tracking.isEmpty()
        && view.getControl().absence().findAbsence(node).filter(Absence::unconfirmed).isPresent()) {
      risks.add(
          "a related node rebooted or lost data during the absence of %s, and the two may have acknowledged writes while they reached no other member"
              .formatted(node));
    }
    return risks;
  }

  private CompletableFuture<Risks> answerRiskQuery(NodeId node) {
    return node.equals(context.selfId())
        ? completedFuture(getRisks(node, true))
        : DiskProbe.probeDisk(context.loop(), context.store())
            .thenApply(isWorking -> getRisks(node, isWorking));
  }

  private Risks getRisks(NodeId node, boolean isDiskWorking) {
    ClusterView view = requireView();
    long notCaughtUpCount =
        view.getOwnedPartitions(context.selfId()).stream()
            .filter(index -> view.getPlacement(index).isOwner(node))
            .filter(index -> !repair.getCatchUp().isCaughtUp(index))
            .count();
    return new Risks((int) notCaughtUpCount, isUnconfirmed(node), !isDiskWorking);
  }

  /** Counts from the first query: an age from another node's clock would ignore a suspension. */
  private Unreplicated listUnreplicatedNodes(long lossId, List<Placement> placements) {
    ClusterView view = requireView();
    if (firstQueryNanosByLossId.size() > MAX_REMEMBERED_LOSS_COUNT) {
      firstQueryNanosByLossId.clear(); // This only delays the confirmations.
    }
    long startNanos =
        firstQueryNanosByLossId.computeIfAbsent(lossId, id -> context.loop().getNanos());
    Set<NodeId> nodes = new TreeSet<>();
    placements.forEach(
        it -> nodes.addAll(replicationCheck.listUnreplicatedNodes(view, it, node -> startNanos)));
    if (repair.mayHoldSkippedLastCopy()) {
      nodes.add(context.selfId());
      firstQueryNanosByLossId.remove(lossId); // The merged writes need a later delivery.
    }
    return new Unreplicated(List.copyOf(nodes), view.getEpoch(), listLastCopyHolders());
  }

  /** {@code lastCopyHolders} is the {@link #listLastCopyHolders} of {@code partner}. */
  private void checkPartnerLoss(ClusterView view, NodeId partner, List<NodeId> lastCopyHolders) {
    if (lastCopyHolders.contains(context.selfId())) {
      recordLostPartner(view, partner);
    }
  }

  /**
   * Records that the skipped writes may be the last copies of those that {@code partner} has lost.
   * The catch-up does that for the partitions of which both are replicas.
   */
  private void recordLostPartner(ClusterView view, NodeId partner) {
    NodeId selfId = context.selfId();
    if (!context.store().hasSkippedWrites()
        || !hasLostOwnDisk()
        || partner.equals(selfId)
        || view.getHolders().areOnOneHost(selfId, partner)
        || !isUnconfirmed(partner)
        || !hasLostSharedData(view, partner)
        || !Objects.requireNonNull(loss).lostPartners.add(partner)) {
      return;
    }
    List<NodeId> nodes = Stream.of(selfId, partner).sorted().toList();
    LossRecords records = repair.getCatchUp().getLossRecords();
    Set<Integer> recordedIndexes =
        records.listLosses().stream()
            .filter(it -> it.nodes().containsAll(nodes))
            .map(DataLoss::partitionIndex)
            .collect(Collectors.toSet());
    Set<Placement> partnerPlacements = Set.copyOf(view.getHolders().findListingPlacements(partner));
    List<Integer> indexes =
        view.getHolders().findListingPlacements(selfId).stream()
            .filter(it -> partnerPlacements.contains(it) && !it.replicas().containsAll(nodes))
            .map(Placement::partitionIndex)
            .filter(index -> !recordedIndexes.contains(index))
            .toList();
    if (!indexes.isEmpty()) {
      LOGGER.error(
          "node {} has lost data while this node has skipped writes; HINTED writes of"
              + " partitionCount={} partitions may be lost",
          partner,
          indexes.size());
    }
    long nowMs = context.clock().getMillis();
    indexes.forEach(index -> records.addLoss(new DataLoss(index, nodes, nowMs)));
  }

  private ClusterView requireView() {
    ClusterView view = membership.getView();
    if (view == null || view.hasAddressConflict(context.self())) {
      throw new OperationException("this process cannot answer for the member " + context.selfId());
    }
    return view;
  }

  private void followView() {
    ClusterView view = membership.getView();
    ClusterView previous = lastView;
    lastView = view;
    if (view == null) {
      return;
    }
    if (previous != null) {
      boolean hasMoved =
          previous.hasAddressConflict(context.self()) && !view.hasAddressConflict(context.self());
      boolean isVoter = view.getControl().isVoter(context.selfId());
      boolean hasNewBan =
          view.getMemberList().getMembers(MemberState.LOST).stream()
              .anyMatch(member -> !previous.isBanned(member.id()));
      if (hasMoved || (isVoter && hasNewBan && !view.getHolders().areBounded())) {
        recordLoss(/* isDiskLost= */ hasNewBan, /* isOwnDiskLost= */ false);
      }
    } else if (membership.isNewMember()) {
      blob.requestWrite();
    } else {
      resumeTracking(blob.readBlob());
    }
    if (loss != null && context.store().hasSkippedWrites()) {
      listRelatedBannedNodes(view, context.selfId()).forEach(node -> recordLostPartner(view, node));
    }
  }

  private void resumeTracking(@Nullable Saved saved) {
    if (saved == null || context.store().getRecoveredPosition().equals(LogPosition.EMPTY)) {
      recordLoss(/* isDiskLost= */ true);
    } else if (!Objects.equals(saved.confirmedLineageId(), context.lineage().id())) {
      boolean isDiskLost = saved.confirmedLineageId() == null && !saved.disksIntact();
      recordLoss(isDiskLost, /* isOwnDiskLost= */ isDiskLost && !saved.ownDiskIntact());
      Progress progress = saved.progress();
      if (progress != null && progress.lineageId() == context.lineage().id()) {
        Objects.requireNonNull(loss).confirmedNodes.addAll(progress.confirmedNodes());
        loss.relatedNodes = progress.relatedNodes();
      }
    }
  }

  private void recordCorruption(int partitionIndex, @Nullable KeyEntry previous) {
    CorruptKeys corruptKeys =
        loss == null || loss.areDisksIntact ? new CorruptKeys() : loss.corruptKeys;
    recordLoss(/* isDiskLost= */ true);
    if (corruptKeys != null) {
      corruptKeys.recordCorruption(partitionIndex, previous);
      Objects.requireNonNull(loss).corruptKeys = corruptKeys;
    }
  }

  private CompletableFuture<Void> checkCorruptKeys() {
    ClusterView view = membership.getView();
    CorruptKeys corruptKeys = loss == null ? null : loss.corruptKeys;
    if (view == null
        || corruptKeys == null
        || corruptKeys.isEmpty()
        || view.getControl().absence().absences().isEmpty()) {
      return completedFuture(null);
    }
    return corruptKeys
        .removeReplicatedKeys(context, view, repair.getPuller())
        .thenRun(
            () -> {
              if (corruptKeys.isEmpty()) {
                blob.requestWrite();
              }
            });
  }

  private void recordLoss(boolean isDiskLost) {
    recordLoss(isDiskLost, /* isOwnDiskLost= */ isDiskLost);
  }

  private void recordLoss(boolean isDiskLost, boolean isOwnDiskLost) {
    boolean isOwnDiskIntact = !isOwnDiskLost && !hasLostOwnDisk();
    loss =
        new Loss(
            context.loop().getRandom().nextLong(),
            context.loop().getNanos(),
            !isDiskLost && !hasLostDisk());
    loss.isOwnDiskIntact = isOwnDiskIntact;
    blob.requestWrite();
  }

  private void pollRelatedNodes(Supplier<CompletableFuture<Long>> readCommittedEpoch) {
    ClusterView view = membership.getView();
    int nodeCount =
        view == null || loss == null ? 0 : listRelatedMembers(view, context.selfId()).size();
    long intervalMs = MIN_POLL_INTERVAL_MS + nodeCount * POLL_INTERVAL_MS_PER_NODE;
    Futures.detachFuture(
        context.loop(),
        confirmRelatedNodes(view, loss, readCommittedEpoch)
            .thenCompose(unused -> checkCorruptKeys())
            .whenComplete(
                (unused, failure) ->
                    context
                        .loop()
                        .scheduleMillis(intervalMs, () -> pollRelatedNodes(readCommittedEpoch))));
  }

  private CompletableFuture<Void> confirmRelatedNodes(
      @Nullable ClusterView view,
      @Nullable Loss tracked,
      Supplier<CompletableFuture<Long>> readCommittedEpoch) {
    NodeId selfId = context.selfId();
    if (view == null || tracked == null || view.isBanned(selfId)) {
      return completedFuture(null);
    }
    if (context.loop().getNanos() - tracked.nanos < CatchUp.IN_FLIGHT_NANOS) {
      // Finds a lost partner as early as the catch-up does. Another lossId starts no confirmation.
      return context.store().hasSkippedWrites()
          ? queryRelatedNodes(view, ~tracked.id).thenAccept(unused -> {})
          : completedFuture(null);
    }
    // The view of an old disk may lack related nodes. If all members have it, it is the newest.
    if (view.getEpoch() < tracked.minViewEpoch
        && !view.getHolders()
            .findRelatedNodes(selfId)
            .containsAll(view.getFences().requiredNodes())) {
      return readCommittedEpoch.get().thenAccept(epoch -> recordCommittedEpoch(tracked, epoch));
    }
    return queryRelatedNodes(view, tracked.id)
        .thenAccept(responses -> recordResponses(view, tracked, responses));
  }

  private CompletableFuture<Map<NodeId, Unreplicated>> queryRelatedNodes(
      ClusterView view, long lossId) {
    NodeId selfId = context.selfId();
    // A withdrawn node would delay each query until its timeout.
    List<NodeId> nodes =
        listRelatedMembers(view, selfId).stream()
            .filter(node -> node.equals(selfId) || !isWithdrawn(view, node))
            .toList();
    CompletableFuture<FanOut.Result<Unreplicated>> query =
        view.getHolders().areBounded()
            ? callMembers(
                view,
                nodes,
                LIST_UNREPLICATED,
                new LossQuery(lossId, selfId, listLastCopyHolders()))
            : callMembers(view, nodes, LIST_ALL_UNREPLICATED, lossId);
    return query.thenCompose(result -> checkPartnerLosses(view, result.responses()));
  }

  /**
   * Returns the {@code responses} of the nodes that it has checked. A confirmation ends the check
   * of that partner, so it must not outlast the loss record.
   */
  private CompletableFuture<Map<NodeId, Unreplicated>> checkPartnerLosses(
      ClusterView view, Map<NodeId, Unreplicated> responses) {
    if (!context.store().hasSkippedWrites()) {
      return completedFuture(responses);
    }
    responses.forEach((node, it) -> checkPartnerLoss(view, node, it.lastCopyHolders()));
    return repair.getCatchUp().getLossRecords().awaitDurability().thenApply(unused -> responses);
  }

  private void recordCommittedEpoch(Loss tracked, long epoch) {
    tracked.minViewEpoch = Math.min(tracked.minViewEpoch, epoch);
    ClusterView view = Objects.requireNonNull(membership.getView());
    if (tracked.relatedNodes == null && view.getEpoch() >= tracked.minViewEpoch) {
      tracked.relatedNodes = view.getHolders().findRelatedNodes(context.selfId());
    }
  }

  private void recordResponses(
      ClusterView view, Loss tracked, Map<NodeId, Unreplicated> responses) {
    if (tracked.confirmedNodes.addAll(listConfirmedNodes(view, responses))) {
      blob.requestWrite();
    }
    if (listUnconfirmedNodes().isEmpty()) {
      loss = null;
      blob.requestWrite();
    }
  }

  private Set<NodeId> listConfirmedNodes(ClusterView view, Map<NodeId, Unreplicated> responses) {
    // With different views, a member or one of its partitions may be in no response.
    if (responses.values().stream().anyMatch(it -> it.viewEpoch() != view.getEpoch())) {
      return Set.of();
    }
    Set<NodeId> confirmed = new HashSet<>(responses.keySet());
    responses.values().forEach(it -> it.nodes().forEach(confirmed::remove));
    for (Placement placement : view.getHolders().findListingPlacements(context.selfId())) {
      if (placement.replicas().stream()
          .filter(node -> !view.getHolders().isWithdrawn(placement, node))
          .anyMatch(node -> !responses.containsKey(node) && !view.isBanned(node))) {
        placement.replicas().forEach(confirmed::remove);
      }
    }
    return confirmed;
  }
}
