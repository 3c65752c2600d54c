package dev.weir.core.ring;

import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.net.NodeId;
import dev.weir.core.user.UserTable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Accumulates the changes that lead from one view to the next, and is the only code that changes a
 * replica set or a placement epoch.
 *
 * <p>Transfer transitions: start → COPYING → FENCED → commit, or abort from either state. Each is a
 * compare-and-set on the transfer's id and state, and returns whether it took effect.
 */
public final class ViewEditor {
  private final ClusterView base;
  private final Map<Integer, Placement> changed = new TreeMap<>();
  private final Map<Long, Placement> placementsByTransferId = new TreeMap<>();
  private final Map<String, Integer> replacementCounts;
  private final List<NodeId> displacedProcesses;
  private MemberList memberList;
  private List<Voter> voters;
  private long nextTransferId;
  private HangFault hangFault;
  private ProtocolState protocol;
  private long lossEpoch;
  private AbsenceState absence;
  private UserTable users;

  public ViewEditor(ClusterView base) {
    this.base = base;
    this.protocol = base.getControl().protocol();
    this.lossEpoch = base.getControl().lossEpoch();
    this.absence = base.getControl().absence();
    this.users = base.getControl().users();
    this.replacementCounts = new TreeMap<>(base.getControl().replacementCounts());
    this.displacedProcesses = new ArrayList<>(base.getControl().displacedProcesses());
    this.memberList = base.getMemberList();
    this.voters = base.getControl().voters();
    this.nextTransferId = base.getControl().nextTransferId();
    this.hangFault = base.getControl().hangFault();
    for (Placement placement : base.getTransferringPlacements()) {
      placementsByTransferId.put(placement.requireTransfer().id(), placement);
    }
  }

  public ClusterView getBase() {
    return base;
  }

  public MemberList getMemberList() {
    return memberList;
  }

  public void setMemberList(MemberList memberList) {
    this.memberList = memberList;
    for (Member member : memberList.getMembers()) {
      if (base.hasAddressConflict(member.descriptor())) {
        fenceOldAddress(member.id());
        displacedProcesses.remove(member.descriptor().toProcessId());
      }
    }
  }

  /** A process at the old address counts only in epochs that end before the new one counts. */
  private void fenceOldAddress(NodeId node) {
    for (int partitionIndex = 0; partitionIndex < base.getPartitionCount(); partitionIndex++) {
      Placement old = getPlacement(partitionIndex);
      if (old.isTransferTarget(node)) {
        finishTransfer(old, old.replicas());
      } else if (old.isReplica(node)) {
        putPlacement(old, old.epoch() + 1, old.replicas(), old.fallbacks(), old.transfer());
      }
    }
  }

  /** Without the data loss check, the process at the old address may hold last copies. */
  public void recordReplacement(NodeDescriptor successor, boolean acceptDataLoss) {
    replacementCounts.merge(successor.id().name(), 1, Integer::sum);
    if (acceptDataLoss && base.hasAddressConflict(successor)) {
      displacedProcesses.add(
          Objects.requireNonNull(base.getMember(successor.id())).descriptor().toProcessId());
    }
  }

  /** The upgrade from release 0.3.0 leaves hints on nodes that are no holders. */
  public void setProtocol(ProtocolState protocol) {
    if (this.protocol.allowsUnboundedHints() && !protocol.allowsUnboundedHints()) {
      absence = absence.withUnboundedHints();
    }

    this.protocol = protocol;
  }

  /** Returns whether the loss epoch was below {@code minLossEpoch}. */
  public boolean raiseLossEpoch(long minLossEpoch, long stampMs) {
    if (lossEpoch >= minLossEpoch) {
      return false;
    }
    // The current stamp also passes the losses that other nodes are about to report.
    lossEpoch = Math.max(minLossEpoch, stampMs);
    return true;
  }

  public AbsenceState getAbsence() {
    return absence;
  }

  public void setAbsence(AbsenceState absence) {
    this.absence = absence;
  }

  public UserTable getUsers() {
    return users;
  }

  public void setUsers(UserTable users) {
    this.users = users;
  }

  public void setVoters(List<Voter> voters) {
    this.voters = voters;
  }

  /** Replaces the fault, and lets it select among the transfers that are copying now. */
  public void setHangFault(HangFault fault) {
    hangFault = fault;
    for (Placement placement : placementsByTransferId.values()) {
      hangFault = hangFault.selectIfMatching(placement.requireTransfer());
    }
  }

  public Placement getPlacement(int partitionIndex) {
    return changed.getOrDefault(partitionIndex, base.getPlacement(partitionIndex));
  }

  /** Returns a copy of the placements with an unfinished transfer, oldest transfer first. */
  public List<Placement> getTransferringPlacements() {
    return List.copyOf(placementsByTransferId.values());
  }

  public @Nullable Placement findTransfer(long transferId) {
    return placementsByTransferId.get(transferId);
  }

  /** Changes the order of the replicas and the fallbacks, neither of which affects a quorum. */
  public void setPreferences(
      int partitionIndex, List<NodeId> replicas, Collection<NodeId> fallbacks) {
    Placement old = getPlacement(partitionIndex);
    if (!replicas.containsAll(old.replicas())) {
      throw new IllegalStateException(replicas + " is no permutation of " + old.replicas());
    }
    putPlacement(old, old.epoch(), replicas, fallbacks, old.transfer());
  }

  /** Raises the placement epoch if {@code inSync} excludes or readmits a replica. */
  public void setInSyncState(int partitionIndex, InSyncState inSync) {
    Placement old = getPlacement(partitionIndex);
    long epoch = old.epoch() + (Objects.equals(inSync.excluded(), old.inSync().excluded()) ? 0 : 1);
    putPlacement(
        new Placement(
            partitionIndex,
            epoch,
            old.replicas(),
            old.fallbacks(),
            old.transfer(),
            inSync,
            old.formerHolders()));
  }

  /** Ends the listing of the former holders, if they still equal {@code expected}. */
  public void releaseFormerHolders(int partitionIndex, FormerHolders expected) {
    Placement old = getPlacement(partitionIndex);
    if (old.formerHolders().equals(expected)) {
      putPlacement(old.withFormerHolders(new FormerHolders(expected.viewEpoch(), List.of())));
    }
  }

  public void startTransfer(int partitionIndex, NodeId source, NodeId target, boolean forced) {
    Placement old = getPlacement(partitionIndex);
    if (old.transfer() != null || !old.isReplica(source) || old.isReplica(target)) {
      throw new IllegalStateException("cannot transfer " + source + " to " + target + " in " + old);
    }
    var transfer = new Transfer(nextTransferId++, source, target, TransferState.COPYING, forced);
    hangFault = hangFault.selectIfMatching(transfer);
    putPlacement(old, old.epoch(), old.replicas(), old.fallbacks(), transfer);
  }

  /** Fences a transfer that is copying or commits a fenced one, if it is in {@code expected}. */
  public boolean advanceTransfer(long transferId, TransferState expected) {
    Placement old = findTransfer(transferId);
    if (old == null || old.requireTransfer().state() != expected) {
      return false;
    }
    if (expected == TransferState.FENCED) {
      finishTransfer(old, old.getNextReplicas());
    } else {
      updateTransfer(old, old.epoch() + 1, TransferState.FENCED, old.requireTransfer().forced());
    }
    return true;
  }

  /**
   * Returns whether the transfer of {@code placement} stays in COPYING, because no final sync could
   * finish. Its target meanwhile is a second copy beside the only running replica.
   */
  public boolean awaitsAbsentReplica(Placement placement) {
    return !placement.isFenced() && absence.lacksQuorum(placement);
  }

  public boolean abortTransfer(long transferId) {
    Placement old = findTransfer(transferId);
    if (old != null) {
      finishTransfer(old, old.replicas());
    }
    return old != null;
  }

  public boolean forceTransfer(long transferId) {
    Placement old = findTransfer(transferId);
    if (old == null || old.requireTransfer().forced()) {
      return false;
    }
    updateTransfer(old, old.epoch(), old.requireTransfer().state(), true);
    return true;
  }

  private void updateTransfer(Placement old, long epoch, TransferState state, boolean forced) {
    Transfer transfer = old.requireTransfer();
    var updated = new Transfer(transfer.id(), transfer.source(), transfer.target(), state, forced);
    putPlacement(old, epoch, old.replicas(), old.fallbacks(), updated);
  }

  private void finishTransfer(Placement old, List<NodeId> replicas) {
    long transferId = old.requireTransfer().id();
    placementsByTransferId.remove(transferId);
    hangFault = hangFault.withoutTransfer(transferId);
    putPlacement(old, old.epoch() + 1, replicas, old.fallbacks(), null);
  }

  private void putPlacement(
      Placement old,
      long epoch,
      List<NodeId> replicas,
      Collection<NodeId> fallbacks,
      @Nullable Transfer transfer) {
    List<NodeId> nonOwners = new ArrayList<>(fallbacks);
    nonOwners.removeIf(
        node -> replicas.contains(node) || (transfer != null && transfer.target().equals(node)));
    InSyncState inSync = epoch == old.epoch() ? old.inSync() : old.inSync().toNextEpoch(replicas);
    putPlacement(
        new Placement(
            old.partitionIndex(),
            epoch,
            replicas,
            nonOwners,
            transfer,
            inSync,
            old.formerHolders()));
  }

  private void putPlacement(Placement placement) {
    Transfer transfer = placement.transfer();
    if (!placement.equals(getPlacement(placement.partitionIndex()))) {
      changed.put(placement.partitionIndex(), placement);
      if (transfer != null) {
        placementsByTransferId.put(transfer.id(), placement);
      }
    }
  }

  /** Returns the next view, or the base if nothing changed. */
  public ClusterView buildView() {
    ControlState control = buildControl(absence);
    boolean unchanged =
        changed.isEmpty()
            && Objects.equals(memberList, base.getMemberList())
            && control.equals(base.getControl());
    return unchanged
        ? base
        : recordSameHostCopies(
            recordFormerHolders(
                base.withChanges(base.getEpoch() + 1, memberList, control, changed.values())));
  }

  private ControlState buildControl(AbsenceState absenceState) {
    return new ControlState(
        voters,
        nextTransferId,
        hangFault,
        replacementCounts,
        protocol,
        lossEpoch,
        absenceState,
        displacedProcesses,
        users);
  }

  /** The new holder epoch fences coordinators with an older view, and invalidates older reports. */
  private ClusterView recordSameHostCopies(ClusterView next) {
    if (!next.getHolders().mergesHosts(base.getHolders())) {
      return next;
    }
    return next.withChanges(
        next.getEpoch(),
        memberList,
        buildControl(absence.withSameHostCopies()),
        next.getPlacements().stream()
            .map(
                it ->
                    it.withFormerHolders(
                        new FormerHolders(next.getEpoch(), it.formerHolders().nodes())))
            .toList());
  }

  private Set<Integer> listAffectedPartitions(ClusterView next) {
    Set<Integer> indexes = new TreeSet<>(changed.keySet());
    Stream.concat(base.getWithdrawnNodes().stream(), next.getWithdrawnNodes().stream())
        .filter(
            node ->
                base.getWithdrawnNodes().contains(node) != next.getWithdrawnNodes().contains(node))
        .forEach(node -> indexes.addAll(next.getNamingPartitions(node)));
    return indexes;
  }

  private ClusterView recordFormerHolders(ClusterView next) {

    boolean affectsAllPartitions =
        !next.getBannedIds().equals(base.getBannedIds())
            || !next.getLeavingFallbacks().equals(base.getLeavingFallbacks());
    Stream<Placement> affected =
        affectsAllPartitions
            ? next.getPlacements().stream()
            : listAffectedPartitions(next).stream().map(next::getPlacement);
    return next.withChanges(
        next.getEpoch(),
        memberList,
        next.getControl(),
        affected
            .map(placement -> next.getHolders().recordFormerHolders(base.getHolders(), placement))
            .filter(placement -> !placement.equals(next.getPlacement(placement.partitionIndex())))
            .toList());
  }
}
