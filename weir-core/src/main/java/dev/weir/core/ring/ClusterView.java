package dev.weir.core.ring;

import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.net.NodeId;
import dev.weir.core.version.ClusterOrigin;
import dev.weir.protocol.Slots;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Membership and ownership at one epoch. Immutable and safe to share between threads. Successive
 * views share their unchanged {@link Placement} objects, so {@code ==} finds what changed.
 */
public final class ClusterView {
  private final long clusterId;
  private final long epoch;
  private final MemberList memberList;
  private final ControlState control;
  private final Placement[] placements;
  private final int slotShift;
  private final Set<NodeId> overdueNodes;
  private final Set<NodeId> withdrawnNodes;
  private final Map<NodeId, NodeShare> shareCache = new ConcurrentHashMap<>();
  private final Map<NodeId, List<Integer>> listingCache = new ConcurrentHashMap<>();
  private volatile @Nullable List<Placement> transferringPlacements;
  private volatile @Nullable List<NodeId> leavingFallbacks;

  private volatile @Nullable Fences fences;

  private record NodeShare(List<Integer> partitionIndexes, List<NodeId> peers) {}

  /** Creates a view. {@code placements} is ordered by index, and its size is a power of two. */
  public ClusterView(
      long clusterId,
      long epoch,
      Collection<Member> members,
      Collection<NodeId> bannedIds,
      List<Placement> placements) {
    this(clusterId, epoch, new MemberList(members, bannedIds), ControlState.EMPTY, placements);
  }

  public ClusterView(
      long clusterId,
      long epoch,
      MemberList memberList,
      ControlState control,
      List<Placement> placements) {
    checkPartitionCount(placements.size());
    this.clusterId = clusterId;
    this.epoch = epoch;
    this.memberList = memberList;
    this.control = control;
    this.overdueNodes = control.absence().listOverdueNodes();
    this.withdrawnNodes = control.absence().listWithdrawnNodes();
    this.placements = placements.toArray(new Placement[0]);
    this.slotShift = Integer.numberOfTrailingZeros(Slots.SLOT_COUNT / placements.size());
  }

  /** Throws {@link IllegalArgumentException} unless a ring can have this many partitions. */
  public static void checkPartitionCount(int partitionCount) {
    if (Integer.bitCount(partitionCount) != 1
        || partitionCount < 1
        || partitionCount > Slots.SLOT_COUNT) {
      throw new IllegalArgumentException(
          "the partition count must be a power of two from 1 to %d, but is %d"
              .formatted(Slots.SLOT_COUNT, partitionCount));
    }
  }

  /** Returns the view at {@code newEpoch}, in which {@code changed} replace their predecessors. */
  public ClusterView withChanges(
      long newEpoch,
      MemberList newMemberList,
      ControlState newControl,
      Collection<Placement> changed) {
    var next = new ClusterView(clusterId, newEpoch, newMemberList, newControl, getPlacements());
    if (newMemberList.getBannedIds().equals(memberList.getBannedIds())) {
      next.shareCache.putAll(shareCache);
    }
    next.listingCache.putAll(listingCache);
    for (Placement placement : changed) {
      next.invalidateShares(placements[placement.partitionIndex()]);
      next.invalidateShares(placement);
      next.placements[placement.partitionIndex()] = placement;
    }
    next.transferringPlacements =
        Stream.concat(getTransferringPlacements().stream(), changed.stream())
            .map(Placement::partitionIndex)
            .distinct()
            .sorted()
            .map(next::getPlacement)
            .filter(placement -> placement.transfer() != null)
            .toList();
    return next;
  }

  private void invalidateShares(Placement placement) {
    placement.replicas().forEach(shareCache::remove);
    placement.getNextReplicas().forEach(shareCache::remove);
    listingCache.keySet().removeIf(placement::namesNode);
  }

  /** Returns, ascending, the partitions whose placement names {@code node} in any role. */
  List<Integer> getNamingPartitions(NodeId node) {
    return listingCache.computeIfAbsent(
        node,
        unused ->
            Arrays.stream(placements)
                .filter(it -> it.namesNode(node))
                .map(Placement::partitionIndex)
                .toList());
  }

  public MemberList getMemberList() {
    return memberList;
  }

  public ControlState getControl() {
    return control;
  }

  /** Returns the members that have been absent for {@code node.absence_timeout_ms}. */
  public Set<NodeId> getOverdueNodes() {
    return overdueNodes;
  }

  /** Returns whether hints are deleted without a replica, so that a spare copy has no use. */
  public boolean hasOverdueReplica(Placement placement) {
    return !overdueNodes.isEmpty() && !Collections.disjoint(overdueNodes, placement.replicas());
  }

  Set<NodeId> getWithdrawnNodes() {
    return withdrawnNodes;
  }

  public Holders getHolders() {
    return new Holders(this);
  }

  public Fences getFences() {
    Fences cached = fences;
    if (cached == null) {
      cached = Fences.of(memberList, control.absence());
      fences = cached;
    }
    return cached;
  }

  public long getClusterId() {
    return clusterId;
  }

  /** Returns the origin of new generated actors, whose floor alone a context may raise. */
  public ClusterOrigin getGeneratedOrigin() {
    return ClusterOrigin.LOCAL.withLossEpoch(control.lossEpoch());
  }

  public long getEpoch() {
    return epoch;
  }

  public int getPartitionCount() {
    return placements.length;
  }

  public int getPartitionIndex(int slot) {
    return slot >>> slotShift;
  }

  /** Returns the first slot of a partition; for the partition count, the slot count. */
  public int getFirstSlot(int partitionIndex) {
    return partitionIndex << slotShift;
  }

  public Placement getPlacement(int partitionIndex) {
    return placements[partitionIndex];
  }

  /** Returns all placements, ordered by partition index. */
  public List<Placement> getPlacements() {
    return Collections.unmodifiableList(Arrays.asList(placements));
  }

  /** Returns the placements that this view does not share with {@code base}; all if it is null. */
  @SuppressWarnings("ReferenceEquality") // Views share what is unchanged.
  public List<Placement> listChangedPlacements(@Nullable ClusterView base) {
    if (base == null) {
      return getPlacements();
    }
    List<Placement> changed = new ArrayList<>();
    for (int index = 0; base != this && index < placements.length; index++) {
      if (placements[index] != base.placements[index]) {
        changed.add(placements[index]);
      }
    }
    return changed;
  }

  /** Returns the placements that have an unfinished transfer, ordered by partition index. */
  public List<Placement> getTransferringPlacements() {
    List<Placement> cached = transferringPlacements;
    if (cached == null) {
      cached = Arrays.stream(placements).filter(it -> it.transfer() != null).toList();
      transferringPlacements = cached;
    }
    return cached;
  }

  /** Returns the members in ring order. The list is the same object until they change. */
  public List<Member> getMembers() {
    return memberList.getMembers();
  }

  public @Nullable Member getMember(NodeId node) {
    return memberList.getMember(node);
  }

  public boolean isBanned(NodeId node) {
    return memberList.isBanned(node);
  }

  /** Returns the owners that are not banned: usable ones first, and among them {@code selfId}. */
  public List<NodeId> listOwners(Placement placement, Predicate<NodeId> isUsable, NodeId selfId) {
    List<NodeId> owners = new ArrayList<>(placement.replicas());
    if (placement.transfer() != null) {
      owners.add(placement.requireTransfer().target());
    }
    owners.removeIf(this::isBanned);
    owners.sort(
        Comparator.comparing((NodeId node) -> !isUsable.test(node))
            .thenComparing(node -> !node.equals(selfId)));
    return owners;
  }

  public List<NodeId> getBannedIds() {
    return memberList.getBannedIds();
  }

  /** Returns whether the two acknowledged copies of a write must be on distinct hosts. */
  public boolean spansThreeHosts() {
    return memberList.spansThreeHosts() || !getLeavingFallbacks().isEmpty();
  }

  /**
   * Invariant: each host that counts for {@link #spansThreeHosts} has a node that accepts hints.
   */
  public boolean acceptsHints(NodeId node) {
    Member member = getMember(node);
    return member != null
        && (member.state() == MemberState.ACTIVE || getLeavingFallbacks().contains(node));
  }

  /**
   * Returns the leaving members, if the cluster spans three hosts only with them. During a rolling
   * upgrade, one without a partition takes no hints, since it is banned without {@link
   * MemberState#DRAINING}.
   */
  List<NodeId> getLeavingFallbacks() {
    List<NodeId> cached = leavingFallbacks;
    if (cached == null) {
      List<Member> leaving = memberList.getMembers(MemberState.LEAVING);
      List<Member> members =
          Stream.concat(memberList.getMembers(MemberState.ACTIVE).stream(), leaving.stream())
              .toList();
      cached =
          !memberList.spansThreeHosts() && memberList.spansThreeHosts(members)
              ? leaving.stream().map(Member::id).toList()
              : List.of();
      leavingFallbacks = cached;
    }
    return cached;
  }

  /** Returns whether copies on the two nodes count as one. Below three hosts, none do. */
  public boolean sharesHost(NodeId left, NodeId right) {
    if (!spansThreeHosts()) {
      return false;
    }
    Member leftMember = getMember(left);
    Member rightMember = getMember(right);
    return leftMember == null
        || rightMember == null
        || getHostId(leftMember).equals(getHostId(rightMember));
  }

  public String getHostId(Member member) {
    return memberList.getHosts().getHostId(member.descriptor());
  }

  /** Returns the number of hosts that count for {@link #spansThreeHosts}. */
  public int countHosts() {
    return memberList
        .getHosts()
        .countHosts(getMembers().stream().filter(member -> acceptsHints(member.id())).toList());
  }

  /**
   * Returns, sorted, the other nodes that are a replica or transfer target of a partition of which
   * {@code node} is one too. Banned nodes are left out.
   */
  public List<NodeId> getPeers(NodeId node) {
    return shareCache.computeIfAbsent(node, this::computeShare).peers();
  }

  /**
   * Returns the other members that can acknowledge a request together with {@code node}: its peers,
   * and all members on other hosts. Banned nodes are left out.
   */
  public List<NodeDescriptor> listPartners(NodeId node) {
    return getMembers().stream()
        .map(Member::descriptor)
        .filter(other -> !other.id().equals(node) && !isBanned(other.id()))
        .filter(other -> !sharesHost(node, other.id()) || getPeers(node).contains(other.id()))
        .toList();
  }

  /** Returns whether {@code process} may have left its recorded host. A reboot looks the same. */
  public boolean hasUnrecordedHost(NodeDescriptor process) {
    Member member = getMember(process.id());
    return member != null
        && process.hostIdentity().mayDifferFrom(member.descriptor().hostIdentity());
  }

  /** Returns whether the name of {@code node} belongs to a member at another host or port. */
  public boolean hasAddressConflict(NodeDescriptor node) {
    Member member = getMember(node.id());
    return member != null && !member.descriptor().hasSameNameAndAddress(node);
  }

  /** Returns, ascending, the partitions of which {@code node} is a replica (not a target). */
  public List<Integer> getOwnedPartitions(NodeId node) {
    return shareCache.computeIfAbsent(node, this::computeShare).partitionIndexes();
  }

  private NodeShare computeShare(NodeId node) {
    List<Integer> partitionIndexes = new ArrayList<>();
    Set<NodeId> peers = new TreeSet<>();
    for (Placement placement : placements) {
      boolean isReplica = placement.isReplica(node);
      if (isReplica) {
        partitionIndexes.add(placement.partitionIndex());
      }
      if (isReplica || placement.isTransferTarget(node)) {
        peers.addAll(placement.replicas());
        peers.addAll(placement.getNextReplicas());
      }
    }
    peers.removeIf(peer -> peer.equals(node) || isBanned(peer));
    return new NodeShare(List.copyOf(partitionIndexes), List.copyOf(peers));
  }
}
