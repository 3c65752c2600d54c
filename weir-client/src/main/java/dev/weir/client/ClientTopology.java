package dev.weir.client;

import dev.weir.protocol.SlotTable;
import dev.weir.protocol.Slots;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** An immutable snapshot of {@code CLUSTER SLOTTABLE}, with resolved addresses. */
final class ClientTopology {
  private record Range(
      int firstSlot, int lastSlot, List<Endpoint> replicas, List<Endpoint> fallbacks) {}

  private final List<Range> ranges;
  private final List<Endpoint> nodes;
  private final List<List<Endpoint>> replicasBySlot;
  private final List<List<Endpoint>> fallbacksBySlot =
      new ArrayList<>(Collections.nCopies(Slots.SLOT_COUNT, List.of()));
  private final int[] firstNodeIndexBySlot = new int[Slots.SLOT_COUNT];
  private final int firstNodeCount;

  /** Slots outside {@code ranges} go to {@code seeds}, since any node accepts any key. */
  private ClientTopology(List<Range> ranges, List<Endpoint> seeds) {
    this.ranges = ranges;
    replicasBySlot = new ArrayList<>(Collections.nCopies(Slots.SLOT_COUNT, seeds));
    for (Range range : ranges) {
      Collections.fill(
          replicasBySlot.subList(range.firstSlot(), range.lastSlot() + 1), range.replicas());
      Collections.fill(
          fallbacksBySlot.subList(range.firstSlot(), range.lastSlot() + 1), range.fallbacks());
    }
    nodes = replicasBySlot.stream().flatMap(List::stream).distinct().toList();
    // Only first replicas are numbered, so that the event loops get equal shares.
    Map<Endpoint, Integer> indexes = new HashMap<>();
    Arrays.setAll(
        firstNodeIndexBySlot,
        slot -> indexes.computeIfAbsent(getReplicas(slot).get(0), unused -> indexes.size()));
    firstNodeCount = indexes.size();
  }

  static ClientTopology createFromSeeds(List<Endpoint> seeds) {
    return new ClientTopology(List.of(), seeds);
  }

  /** Returns the topology in {@code table}, or this one if it is equal. */
  ClientTopology applyTable(
      SlotTable table, Function<InetSocketAddress, Endpoint> resolver, List<Endpoint> seeds) {
    List<Range> newRanges = new ArrayList<>();
    for (SlotTable.Range range : table.ranges()) {
      List<Endpoint> replicas = range.replicas().stream().map(resolver).toList();
      if (!replicas.isEmpty()) {
        newRanges.add(
            new Range(
                range.firstSlot(),
                range.lastSlot(),
                replicas,
                range.fallbacks().stream().map(resolver).toList()));
      }
    }
    return newRanges.equals(ranges) ? this : new ClientTopology(newRanges, seeds);
  }

  /** Returns the node at the resolved {@code address}, under its advertised name if it has one. */
  Endpoint findEndpoint(InetSocketAddress address) {
    return nodes.stream()
        .filter(node -> node.address().equals(address))
        .findFirst()
        .orElseGet(() -> new Endpoint(address));
  }

  List<Endpoint> getNodes() {
    return nodes;
  }

  List<Endpoint> getReplicas(int slot) {
    return replicasBySlot.get(slot);
  }

  List<Endpoint> getFallbacks(int slot) {
    return fallbacksBySlot.get(slot);
  }

  /** Returns a number that is equal for exactly the slots that have the same first replica. */
  int getFirstNodeIndex(int slot) {
    return firstNodeIndexBySlot[slot];
  }

  /**
   * One event loop sends all that a node coordinates, which gives the largest batches. Neighbouring
   * slots share their replicas, so a loop with consecutive nodes needs the fewest connections.
   */
  int getEventLoopIndex(int slot, int eventLoopCount) {
    return getFirstNodeIndex(slot) * eventLoopCount / firstNodeCount;
  }
}
