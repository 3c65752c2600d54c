package dev.weir.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The reply of {@code CLUSTER SLOTTABLE}: the ranges of {@code CLUSTER SLOTS}, with each address
 * written once. weir-client/README.md has the layout.
 */
public record SlotTable(List<Range> ranges) {
  /** The first replica is the node to try first. Decoded addresses are unresolved. */
  public record Range(
      int firstSlot,
      int lastSlot,
      List<InetSocketAddress> replicas,
      List<InetSocketAddress> fallbacks) {
    public Range(int firstSlot, int lastSlot, List<InetSocketAddress> replicas) {
      this(firstSlot, lastSlot, replicas, List.of());
    }
  }

  public byte[] encode() {
    Map<InetSocketAddress, Integer> indexes = new LinkedHashMap<>();
    ByteBuf encodedRanges = Unpooled.buffer();
    for (Range range : ranges) {
      writeEntry(range.firstSlot(), range.lastSlot(), range.replicas(), indexes, encodedRanges);
      if (!range.fallbacks().isEmpty()) {
        // A client that knows no fallbacks ignores an entry without slots.
        writeEntry(
            range.lastSlot() + 1, range.lastSlot(), range.fallbacks(), indexes, encodedRanges);
      }
    }
    ByteBuf output = Unpooled.buffer().writeShort(indexes.size());
    for (InetSocketAddress address : indexes.keySet()) {
      byte[] host = address.getHostString().getBytes(UTF_8);
      output.writeShort(host.length).writeBytes(host).writeShort(address.getPort());
    }
    return ByteBufUtil.getBytes(output.writeBytes(encodedRanges));
  }

  private static void writeEntry(
      int firstSlot,
      int lastSlot,
      List<InetSocketAddress> nodes,
      Map<InetSocketAddress, Integer> indexes,
      ByteBuf output) {
    output.writeShort(firstSlot).writeShort(lastSlot).writeByte(nodes.size());
    for (InetSocketAddress node : nodes) {
      output.writeShort(indexes.computeIfAbsent(node, unused -> indexes.size()));
    }
  }

  /** Throws {@link IllegalArgumentException} or {@link IndexOutOfBoundsException} if malformed. */
  public static SlotTable decode(byte[] bytes) {
    ByteBuf input = Unpooled.wrappedBuffer(bytes);
    List<InetSocketAddress> addresses = new ArrayList<>();
    for (int count = input.readUnsignedShort(); count > 0; count--) {
      String host = input.readCharSequence(input.readUnsignedShort(), UTF_8).toString();
      if (host.isEmpty()) {
        throw new IllegalArgumentException("a replica has an empty host");
      }
      addresses.add(InetSocketAddress.createUnresolved(host, input.readUnsignedShort()));
    }
    List<Range> ranges = new ArrayList<>();
    while (input.isReadable()) {
      int firstSlot = input.readUnsignedShort();
      int lastSlot = input.readUnsignedShort();
      List<InetSocketAddress> nodes = new ArrayList<>();
      for (int count = input.readUnsignedByte(); count > 0; count--) {
        nodes.add(addresses.get(input.readUnsignedShort()));
      }
      if (firstSlot == lastSlot + 1) {
        Range range = ranges.remove(ranges.size() - 1);
        ranges.add(new Range(range.firstSlot(), range.lastSlot(), range.replicas(), nodes));
      } else {
        ranges.add(new Range(firstSlot, lastSlot, nodes));
      }
    }
    return new SlotTable(ranges);
  }
}
