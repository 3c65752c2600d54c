package dev.weir.core.ring;

import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/** A partition keeps its quorum without any one zone only if its replicas are in distinct zones. */
public final class ZoneRedundancy {
  private ZoneRedundancy() {}

  /** {@code members} lists every replica of {@code placements}. */
  public static long countExposedPartitions(MemberList members, List<Placement> placements) {
    return placements.stream()
        .filter(
            placement ->
                placement.replicas().stream()
                        .map(
                            node ->
                                Objects.requireNonNull(members.getMember(node)).descriptor().zone())
                        .distinct()
                        .count()
                    < Placement.REPLICA_COUNT)
        .count();
  }

  /** Returns the number of members in each zone, without those that are being removed. */
  public static SortedMap<String, Integer> countNodesByZone(MemberList members) {
    SortedMap<String, Integer> counts = new TreeMap<>();
    members.getMembers().stream()
        .filter(member -> !member.state().isRemoved())
        .forEach(member -> counts.merge(member.descriptor().zone(), 1, Integer::sum));
    return counts;
  }
}
