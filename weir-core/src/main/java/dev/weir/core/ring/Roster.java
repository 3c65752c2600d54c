package dev.weir.core.ring;

import dev.weir.core.net.NodeId;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The members in ring order and the banned ids. Immutable, and shared by successive views. */
public final class Roster {
  private final List<Member> members;
  private final Map<NodeId, Integer> indexesById = new HashMap<>();
  private final List<NodeId> bannedIds;
  private final Set<NodeId> bannedSet;
  private final boolean spansThreeHosts;

  public Roster(Collection<Member> members, Collection<NodeId> bannedIds) {
    this.members = List.copyOf(members);
    this.bannedIds = List.copyOf(bannedIds);
    this.bannedSet = Set.copyOf(bannedIds);
    members.forEach(member -> indexesById.put(member.id(), indexesById.size()));
    this.spansThreeHosts =
        members.stream()
                .filter(member -> member.state() != MemberState.LOST)
                .map(member -> member.descriptor().host())
                .distinct()
                .count()
            >= Placement.REPLICA_COUNT;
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

  public boolean hasState(NodeId node, MemberState state) {
    Member member = getMember(node);
    return member != null && member.state() == state;
  }

  public boolean isBanned(NodeId node) {
    return bannedSet.contains(node);
  }

  public List<NodeId> getBannedIds() {
    return bannedIds;
  }

  boolean spansThreeHosts() {
    return spansThreeHosts;
  }
}
