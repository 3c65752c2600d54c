package dev.weir.core.ring;

import static dev.weir.core.ring.Placement.REPLICA_COUNT;

import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.net.NodeId;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * The placement constraints of one member list, with nodes as integers. Active nodes are numbered
 * in ring order from 0, and departing nodes follow them.
 */
final class NodeLayout {
  /** Replicas are at most this many ring positions apart, which bounds a node's peers to 16. */
  static final int DEFAULT_SPAN = 8;

  /** With 3 zones, a third of the nodes within the span share the zone and are never peers. */
  private static final int THREE_ZONE_SPAN = 11;

  /** Penalties, in rising order of importance. Each position beyond the span costs 1. */
  static final int ZONE_PENALTY = 1 << 16;

  private static final int HOST_PENALTY = 1 << 20;
  private static final int DEPARTING_PENALTY = 1 << 24;

  /** Zones count as too few if separating replicas would load a node beyond this times the mean. */
  private static final double MAX_ZONE_OVERLOAD = 2.0;

  private final List<NodeId> ids = new ArrayList<>();
  private final Object2IntOpenHashMap<NodeId> numbersById = new Object2IntOpenHashMap<>();
  private final int activeCount;
  private final int[] positions;
  private final int[] hosts;
  private final int[] zones;
  private final int maxPerHost;
  private final int maxPerZone;
  private final double[] shares;
  private final int span;

  NodeLayout(MemberList memberList) {
    List<Member> active = memberList.getMembers(MemberState.ACTIVE);
    activeCount = active.size();
    active.forEach(member -> ids.add(member.id()));
    positions = new int[memberList.getMembers().size()];
    int position = 0;
    for (Member member : memberList.getMembers()) {
      if (member.state() == MemberState.ACTIVE) {
        positions[position] = position;
        position++;
      } else {
        positions[ids.size()] = position % activeCount;
        ids.add(member.id());
      }
    }
    ids.forEach(id -> numbersById.put(id, numbersById.size()));
    hosts = numberDomains(active, memberList.getHosts()::getHostId);
    zones = numberDomains(active, NodeDescriptor::zone);
    maxPerHost = computeMinPerDomain(hosts);
    int zoneLimit = computeMinPerDomain(zones);
    double overloadedShare =
        Math.max(
            MAX_ZONE_OVERLOAD * REPLICA_COUNT / activeCount,
            Arrays.stream(computeShares(REPLICA_COUNT)).max().orElseThrow());
    while (Arrays.stream(computeShares(zoneLimit)).max().orElseThrow() > overloadedShare + 1e-9) {
      zoneLimit++;
    }
    maxPerZone = zoneLimit;
    shares = computeShares(maxPerZone);
    boolean hasThreeZones =
        maxPerZone == 1 && Arrays.stream(zones).allMatch(zone -> zone < REPLICA_COUNT);
    span =
        Math.max(
            hasThreeZones ? THREE_ZONE_SPAN : DEFAULT_SPAN,
            Math.max(computeMinSpan(hosts, maxPerHost), computeMinSpan(zones, maxPerZone)));
  }

  private static int[] numberDomains(
      List<Member> members, Function<NodeDescriptor, String> getDomain) {
    Map<String, Integer> numbers = new HashMap<>();
    return members.stream()
        .map(member -> getDomain.apply(member.descriptor()))
        .mapToInt(domain -> numbers.computeIfAbsent(domain, name -> numbers.size()))
        .toArray();
  }

  private static int computeMinPerDomain(int[] domains) {
    int domainCount = Arrays.stream(domains).max().orElseThrow() + 1;
    return (REPLICA_COUNT + domainCount - 1) / domainCount;
  }

  /** Returns the span at which every stretch of the ring holds enough distinct domains. */
  private int computeMinSpan(int[] domains, int maxPerDomain) {
    int requiredCount = (REPLICA_COUNT + maxPerDomain - 1) / maxPerDomain;
    int longest = 0;
    for (int start = 0; start < activeCount; start++) {
      int second = -1;
      int distinctCount = 1;
      int length = 0;
      while (distinctCount < requiredCount) {
        int domain = domains[(start + ++length) % activeCount];
        if (domain != domains[start] && domain != second) {
          second = domain;
          distinctCount++;
        }
      }
      longest = Math.max(longest, length);
    }
    return longest;
  }

  /** Returns each node's fraction of the partitions: equal, except in domains at their limit. */
  private double[] computeShares(int zoneLimit) {
    double[] result = new double[activeCount];
    boolean[] capped = new boolean[activeCount];
    do {
      double remaining = REPLICA_COUNT;
      int uncappedCount = 0;
      for (int node = 0; node < activeCount; node++) {
        remaining -= capped[node] ? result[node] : 0;
        uncappedCount += capped[node] ? 0 : 1;
      }
      for (int node = 0; node < activeCount; node++) {
        result[node] = capped[node] ? result[node] : remaining / uncappedCount;
      }
    } while (capDomains(hosts, maxPerHost, result, capped)
        || capDomains(zones, zoneLimit, result, capped));
    return result;
  }

  private boolean capDomains(int[] domains, int limit, double[] result, boolean[] capped) {
    double[] sums = new double[activeCount];
    for (int node = 0; node < activeCount; node++) {
      sums[domains[node]] += result[node];
    }
    boolean changed = false;
    for (int node = 0; node < activeCount; node++) {
      if (sums[domains[node]] > limit + 1e-9) {
        result[node] *= limit / sums[domains[node]];
        capped[node] = true;
        changed = true;
      }
    }
    return changed;
  }

  /** Returns how badly three distinct nodes violate the constraints; 0 if they meet all. */
  int getPenalty(int a, int b, int c) {
    int departingCount = (isActive(a) ? 0 : 1) + (isActive(b) ? 0 : 1) + (isActive(c) ? 0 : 1);
    int low = Math.min(positions[a], Math.min(positions[b], positions[c]));
    int high = Math.max(positions[a], Math.max(positions[b], positions[c]));
    int middle = positions[a] + positions[b] + positions[c] - low - high;
    int largestGap = Math.max(activeCount - high + low, Math.max(middle - low, high - middle));
    return departingCount * DEPARTING_PENALTY
        + Math.max(0, countMaxPerDomain(hosts, a, b, c) - maxPerHost) * HOST_PENALTY
        + Math.max(0, countMaxPerDomain(zones, a, b, c) - maxPerZone) * ZONE_PENALTY
        + Math.max(0, activeCount - largestGap - span);
  }

  private int countMaxPerDomain(int[] domains, int a, int b, int c) {
    int pairCount =
        (sharesDomain(domains, a, b) ? 1 : 0)
            + (sharesDomain(domains, a, c) ? 1 : 0)
            + (sharesDomain(domains, b, c) ? 1 : 0);
    return Math.min(REPLICA_COUNT, pairCount + 1);
  }

  private boolean sharesDomain(int[] domains, int a, int b) {
    return isActive(a) && isActive(b) && domains[a] == domains[b];
  }

  boolean sharesHost(int a, int b) {
    return sharesDomain(hosts, a, b);
  }

  int getZone(int node) {
    return zones[node];
  }

  int countZones() {
    return Arrays.stream(zones).max().orElseThrow() + 1;
  }

  /** Returns the number of ring positions between two nodes. */
  int getDistance(int a, int b) {
    int distance = Math.abs(positions[a] - positions[b]);
    return Math.min(distance, activeCount - distance);
  }

  boolean isActive(int node) {
    return node < activeCount;
  }

  int getActiveCount() {
    return activeCount;
  }

  int getNodeCount() {
    return ids.size();
  }

  int getSpan() {
    return span;
  }

  /** Returns the fraction of all partitions of which active {@code node} should be a replica. */
  double getShare(int node) {
    return shares[node];
  }

  /**
   * Returns the active node at offset 0, +1, -1, +2, ... from {@code node}, for index -1, 0, 1, 2,
   * ...
   */
  int getNeighbour(int node, int index) {
    int offset = (index + 2) / 2 * (index % 2 == 0 ? 1 : -1);
    return Math.floorMod(positions[node] + offset, activeCount);
  }

  /** Returns how many neighbour indexes cover every active node within {@code distance}. */
  int getNeighbourCount(int distance) {
    return Math.min(2 * distance, activeCount - 1);
  }

  NodeId getId(int node) {
    return ids.get(node);
  }

  /** Returns -1 for a node outside the member list. */
  int getNumber(NodeId id) {
    return numbersById.getOrDefault(id, -1);
  }
}
