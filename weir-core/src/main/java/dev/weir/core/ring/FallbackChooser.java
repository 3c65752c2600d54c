package dev.weir.core.ring;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Chooses the fallbacks of a partition. They are the nodes nearest to its replicas, so that few
 * nodes are related to any one. Each zone gets holders on two hosts, so that it can write while it
 * is isolated.
 */
final class FallbackChooser {
  private static final int MIN_HOLDER_COUNT = Placement.REPLICA_COUNT + 4;

  /** With more zones than this, only the zones of the replicas get two holders. */
  private static final int MAX_COVERED_ZONE_COUNT = 5;

  private final NodeLayout layout;
  private final boolean coversAllZones;

  FallbackChooser(NodeLayout layout) {
    this.layout = layout;
    this.coversAllZones = layout.countZones() <= MAX_COVERED_ZONE_COUNT;
  }

  /**
   * The fallbacks among {@code preferredNodes} come first. The order rotates with {@code
   * partitionIndex}, which spreads the hints of an absent replica.
   */
  List<Integer> chooseFallbacks(
      int partitionIndex, List<Integer> replicas, IntList preferredNodes) {
    List<Integer> candidates = listCandidates(replicas);
    List<Integer> holders = new ArrayList<>(replicas);
    for (int node : candidates) {
      if ((coversAllZones || countZoneHosts(node, replicas) > 0)
          && countZoneHosts(node, holders) < Placement.QUORUM_SIZE
          && !sharesHostWithAny(node, holders)) {
        holders.add(node);
      }
    }
    // The first pass takes only nodes on a host that has no holder yet.
    for (int pass = 0; pass < 2; pass++) {
      for (int node : candidates) {
        if (holders.size() < MIN_HOLDER_COUNT
            && !holders.contains(node)
            && (pass == 1 || !sharesHostWithAny(node, holders))) {
          holders.add(node);
        }
      }
    }
    List<Integer> fallbacks = holders.subList(replicas.size(), holders.size());
    Collections.rotate(fallbacks, HashCommon.murmurHash3(partitionIndex));
    fallbacks.sort(Comparator.comparing(node -> !preferredNodes.contains((int) node)));
    return fallbacks;
  }

  /** Orders the nodes near the replicas by their distance from the farthest one. */
  private List<Integer> listCandidates(List<Integer> replicas) {
    return IntStream.range(0, layout.getNeighbourCount(2 * layout.getSpan()))
        .mapToObj(index -> layout.getNeighbour(replicas.get(0), index))
        .filter(node -> !replicas.contains(node))
        .sorted(Comparator.comparingInt(node -> getMaxDistance(node, replicas)))
        .toList();
  }

  private int getMaxDistance(int node, List<Integer> replicas) {
    int distance = 0;
    for (int replica : replicas) {
      distance = Math.max(distance, layout.getDistance(node, replica));
    }
    return distance;
  }

  /** Counts the hosts of those {@code holders} that are in the zone of {@code node}. */
  private int countZoneHosts(int node, List<Integer> holders) {
    int count = 0;
    for (int index = 0; index < holders.size(); index++) {
      int holder = holders.get(index);
      if (layout.getZone(holder) == layout.getZone(node)
          && !sharesHostWithAny(holder, holders.subList(0, index))) {
        count++;
      }
    }
    return count;
  }

  private boolean sharesHostWithAny(int node, List<Integer> holders) {
    for (int holder : holders) {
      if (layout.sharesHost(node, holder)) {
        return true;
      }
    }
    return false;
  }
}
