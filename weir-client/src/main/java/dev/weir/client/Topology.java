package dev.weir.client;

import dev.weir.protocol.Reply;
import dev.weir.protocol.Slots;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** An immutable snapshot of {@code CLUSTER SLOTS}, with resolved addresses. */
final class Topology {
  /** The first replica is the node to try first. */
  private record SlotRange(int firstSlot, int lastSlot, List<InetSocketAddress> replicas) {}

  private final List<SlotRange> ranges;
  private final List<InetSocketAddress> nodes;
  private final List<List<InetSocketAddress>> replicasBySlot;
  private final int[] firstNodeIndexBySlot = new int[Slots.SLOT_COUNT];

  /** Slots outside {@code ranges} go to {@code seeds}, since any node accepts any key. */
  private Topology(List<SlotRange> ranges, List<InetSocketAddress> seeds) {
    this.ranges = ranges;
    replicasBySlot = new ArrayList<>(Collections.nCopies(Slots.SLOT_COUNT, seeds));
    for (SlotRange range : ranges) {
      Collections.fill(replicasBySlot.subList(range.firstSlot, range.lastSlot + 1), range.replicas);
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
    List<SlotRange> newRanges = new ArrayList<>();
    for (Reply rangeReply : Replies.getElements(reply)) {
      List<Reply> fields = Replies.getElements(rangeReply);
      List<InetSocketAddress> replicas =
          fields.stream()
              .skip(2)
              .map(Topology::parseAddress)
              .map(address -> resolved.computeIfAbsent(address, Topology::resolveAddress))
              .toList();
      if (!replicas.isEmpty()) {
        newRanges.add(
            new SlotRange(
                Math.toIntExact(Replies.getInteger(fields.get(0))),
                Math.toIntExact(Replies.getInteger(fields.get(1))),
                replicas));
      }
    }
    return newRanges.equals(ranges) ? this : new Topology(newRanges, seeds);
  }

  private static InetSocketAddress parseAddress(Reply reply) {
    List<Reply> fields = Replies.getElements(reply);
    String host = Replies.getText(fields.get(0));
    if (host.isEmpty()) {
      throw new IllegalArgumentException("a replica has an empty host");
    }
    return InetSocketAddress.createUnresolved(
        host, Math.toIntExact(Replies.getInteger(fields.get(1))));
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

  /** One event loop carries all regular traffic to a node, which gives the largest batches. */
  int getEventLoopIndex(int slot, int eventLoopCount) {
    return getFirstNodeIndex(slot) % eventLoopCount;
  }
}
