package dev.weir.client;

import dev.weir.protocol.Reply;
import dev.weir.protocol.SlotTable;
import dev.weir.protocol.SlotTable.Range;
import dev.weir.protocol.Slots;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** An immutable snapshot of {@code CLUSTER SLOTTABLE}, with resolved addresses. */
final class Topology {
  private final List<Range> ranges;
  private final List<InetSocketAddress> nodes;
  private final List<List<InetSocketAddress>> replicasBySlot;
  private final int[] firstNodeIndexBySlot = new int[Slots.SLOT_COUNT];

  /** Slots outside {@code ranges} go to {@code seeds}, since any node accepts any key. */
  private Topology(List<Range> ranges, List<InetSocketAddress> seeds) {
    this.ranges = ranges;
    replicasBySlot = new ArrayList<>(Collections.nCopies(Slots.SLOT_COUNT, seeds));
    for (Range range : ranges) {
      Collections.fill(
          replicasBySlot.subList(range.firstSlot(), range.lastSlot() + 1), range.replicas());
    }
    nodes = replicasBySlot.stream().flatMap(List::stream).distinct().toList();
    // Only first replicas are numbered, so that consecutive numbers spread over the event loops.
    Map<InetSocketAddress, Integer> indexes = new HashMap<>();
    Arrays.setAll(
        firstNodeIndexBySlot,
        slot -> indexes.computeIfAbsent(getReplicas(slot).get(0), unused -> indexes.size()));
  }

  static Topology createFromSeeds(List<InetSocketAddress> seeds) {
    return new Topology(List.of(), seeds);
  }

  /** Returns the topology in {@code reply}, or this one if it is equal. Blocks on name lookups. */
  Topology applyReply(Reply reply, List<InetSocketAddress> seeds) {
    Map<InetSocketAddress, InetSocketAddress> resolved = new HashMap<>();
    List<Range> newRanges = new ArrayList<>();
    for (Range range : SlotTable.decode(Replies.getBytes(reply)).ranges()) {
      List<InetSocketAddress> replicas =
          range.replicas().stream()
              .map(address -> resolved.computeIfAbsent(address, Topology::resolveAddress))
              .toList();
      if (!replicas.isEmpty()) {
        newRanges.add(new Range(range.firstSlot(), range.lastSlot(), replicas));
      }
    }
    return newRanges.equals(ranges) ? this : new Topology(newRanges, seeds);
  }

  /** Blocks on the name lookup. The result is unresolved if the lookup fails. */
  static InetSocketAddress resolveAddress(InetSocketAddress address) {
    return address.isUnresolved()
        ? new InetSocketAddress(address.getHostString(), address.getPort())
        : address;
  }

  List<InetSocketAddress> getNodes() {
    return nodes;
  }

  List<InetSocketAddress> getReplicas(int slot) {
    return replicasBySlot.get(slot);
  }

  /** Returns a number that is equal for exactly the slots that have the same first replica. */
  int getFirstNodeIndex(int slot) {
    return firstNodeIndexBySlot[slot];
  }

  /** One event loop sends all that a node coordinates, which gives the largest batches. */
  int getEventLoopIndex(int slot, int eventLoopCount) {
    return getFirstNodeIndex(slot) % eventLoopCount;
  }
}
