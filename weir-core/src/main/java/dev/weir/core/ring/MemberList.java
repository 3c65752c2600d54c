package dev.weir.core.ring;

import dev.weir.core.net.NodeId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The members in ring order and the banned ids. Immutable, and shared by successive views. */
public final class MemberList {
  private final List<Member> members;
  private final Map<NodeId, Integer> indexesById;
  private final List<NodeId> bannedIds;
  private final Set<NodeId> bannedSet;
  private final List<NodeId> sortedUnbannedIds;
  private final HostMap hosts;
  private final boolean spansThreeHosts;

  public MemberList(Collection<Member> members, Collection<NodeId> bannedIds) {
    this.members = List.copyOf(members);
    this.bannedIds = List.copyOf(bannedIds);
    this.bannedSet = Set.copyOf(bannedIds);
    this.indexesById = new HashMap<>();
    members.forEach(member -> indexesById.put(member.id(), indexesById.size()));
    this.sortedUnbannedIds =
        members.stream().map(Member::id).filter(id -> !bannedSet.contains(id)).sorted().toList();
    this.hosts = new HostMap(members.stream().map(Member::descriptor).toList());
    this.spansThreeHosts = spansThreeHosts(getMembers(MemberState.ACTIVE));
  }

  /** Replaces the members of {@code base} that have the ids of {@code changed}. */
  MemberList(MemberList base, List<Member> changed) {
    List<Member> updated = new ArrayList<>(base.members);
    boolean hasNewDescriptor = false;
    for (Member member : changed) {
      hasNewDescriptor |=
          !updated.set(base.getIndex(member.id()), member).descriptor().equals(member.descriptor());
    }
    this.members = List.copyOf(updated);
    this.indexesById = base.indexesById;
    this.bannedIds = base.bannedIds;
    this.bannedSet = base.bannedSet;
    this.sortedUnbannedIds = base.sortedUnbannedIds;
    this.hosts =
        hasNewDescriptor
            ? new HostMap(members.stream().map(Member::descriptor).toList())
            : base.hosts;
    this.spansThreeHosts = spansThreeHosts(getMembers(MemberState.ACTIVE));
  }

  public List<Member> getMembers() {
    return members;
  }

  public List<Member> getMembers(MemberState state) {
    return members.stream().filter(member -> member.state() == state).toList();
  }

  public @Nullable Member getMember(NodeId node) {
    int index = getIndex(node);
    return index < 0 ? null : members.get(index);
  }

  /** Returns the index of {@code node} in {@link #getMembers()}, or -1. */
  public int getIndex(NodeId node) {
    return indexesById.getOrDefault(node, -1);
  }

  /** Returns the members that are not banned, sorted by name. */
  public List<NodeId> getSortedUnbannedIds() {
    return sortedUnbannedIds;
  }

  public boolean hasState(NodeId node, MemberState state) {
    Member member = getMember(node);
    return member != null && member.state() == state;
  }

  public boolean isLeaving(NodeId node) {
    return hasState(node, MemberState.LEAVING) || hasState(node, MemberState.DRAINING);
  }

  public HostMap getHosts() {
    return hosts;
  }

  public boolean isBanned(NodeId node) {
    return bannedSet.contains(node);
  }

  public List<NodeId> getBannedIds() {
    return bannedIds;
  }

  /** Returns this member list with the member of that id replaced; a lost member is banned too. */
  public MemberList withMember(Member member) {
    List<Member> updated = new ArrayList<>(members);
    updated.set(getIndex(member.id()), member);
    return new MemberList(
        updated, member.state() == MemberState.LOST ? addBan(member.id()) : bannedIds);
  }

  /** Returns this member list with {@code node} deleted and banned. */
  public MemberList withoutMember(NodeId node) {
    return new MemberList(
        members.stream().filter(it -> !it.id().equals(node)).toList(), addBan(node));
  }

  private List<NodeId> addBan(NodeId node) {
    return Stream.concat(bannedIds.stream(), Stream.of(node)).distinct().toList();
  }

  /** Counts only active members. */
  boolean spansThreeHosts() {
    return spansThreeHosts;
  }

  boolean spansThreeHosts(List<Member> members) {
    return members.stream()
            .map(it -> hosts.getHostId(it.descriptor()))
            .distinct()
            .limit(Placement.REPLICA_COUNT)
            .count()
        == Placement.REPLICA_COUNT;
  }
}
