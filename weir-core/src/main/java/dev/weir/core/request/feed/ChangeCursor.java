package dev.weir.core.request.feed;

import dev.weir.core.codec.Wire;
import dev.weir.core.net.NodeId;
import dev.weir.core.request.range.CursorToken;
import dev.weir.core.request.range.ScanCursor;
import dev.weir.core.store.ChangeLog;
import dev.weir.core.store.ChangePosition;
import dev.weir.core.store.ScanFilter;
import dev.weir.core.version.Key;
import dev.weir.protocol.CursorFlags;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A consumer's position in the change log of each owner of its slots. It refers to no state on any
 * node (journal/change-feed.md).
 *
 * <p>Invariant: a write that is still to be delivered has a stamp of at least {@code resolvedMs}.
 * Each node that holds it lists it after its position, unless that node's gap covers the stamp.
 *
 * @param skippedMs the time that the stamp clock had skipped when the cursor was issued
 * @param lossStampMs the latest data loss that preceded the first cursor, or 0
 * @param components by {@link #hashNode}
 * @param witnesses by {@link #hashNode}; empty in a cursor of release 0.4.0
 * @param scan the position of the scan that precedes the changes of {@code START}, or null
 * @param hasBacklog whether the next page can have entries at once
 * @param isCaughtUp as {@link CursorFlags#isCaughtUp}
 */
public record ChangeCursor(
    long clusterId,
    ScanFilter filter,
    long resolvedMs,
    long skippedMs,
    long lossStampMs,
    SortedMap<Long, Component> components,
    SortedMap<Long, CursorLogPosition> witnesses,
    @Nullable ScanCursor scan,
    boolean hasBacklog,
    boolean isCaughtUp) {
  private static final byte FORMAT = 2;

  /**
   * Precedes the witnesses. A proxy of release 0.4.0 parses each cursor that it forwards. It reads
   * this as a scan's slot and key, and ignores the rest. No slot is that high.
   */
  private static final int WITNESS_MARKER = 0xFFFF_0101;

  /**
   * Precedes each {@link CursorLogPosition#lostPeer}. A proxy of release 0.4.1 reads it as release
   * 0.4.0 reads {@link #WITNESS_MARKER}.
   */
  private static final int LOST_PEER_MARKER = 0xFFFF_0102;

  /**
   * Stands for {@code lossStampMs} and {@code skippedMs} among the components. Release 0.4.0
   * ignores it.
   */
  private static final long LOSS_HASH = 0;

  /** Enough for 2,000 nodes. */
  private static final int MAX_TOKEN_BYTES = 128 << 10;

  private static final String DAMAGED_MESSAGE =
      "it is damaged or does not come from the change feed; the first cursor is NOW or START";

  /**
   * The position in one node's log.
   *
   * @param gapStampMs entries up to this stamp were skipped
   */
  public record Component(ChangePosition position, long gapStampMs) {}

  /** A cursor is not caught up while a silent node may still show that it has expired. */
  public ChangeCursor {
    isCaughtUp = isCaughtUp && witnesses.values().stream().noneMatch(CursorLogPosition::isPeerLost);
  }

  public static long hashNode(NodeId node) {
    return Key.HASHER.hashCharsToLong(node.name());
  }

  boolean hasGap(NodeId node) {
    Component component = components.get(hashNode(node));
    return component == null || component.gapStampMs() >= resolvedMs;
  }

  ChangeCursor withInitialScan() {
    return withScan(new ScanCursor(clusterId, filter, filter.firstSlot(), null));
  }

  ChangeCursor withScan(@Nullable ScanCursor nextScan) {
    return new ChangeCursor(
        clusterId,
        filter,
        resolvedMs,
        skippedMs,
        lossStampMs,
        components,
        witnesses,
        nextScan,
        /* hasBacklog= */ true,
        /* isCaughtUp= */ false);
  }

  /**
   * Records that {@code holders} had the only copies of writes that were exported by {@code
   * stampMs}.
   */
  ChangeCursor withSoleCopies(Collection<NodeId> holders, long stampMs) {
    var next = new TreeMap<>(witnesses);
    for (NodeId node : holders) {
      next.put(
          hashNode(node),
          next.getOrDefault(hashNode(node), CursorLogPosition.EMPTY).withSoleCopy(stampMs));
    }
    return withWitnesses(next);
  }

  ChangeCursor withWitnesses(SortedMap<Long, CursorLogPosition> nextWitnesses) {
    return new ChangeCursor(
        clusterId,
        filter,
        resolvedMs,
        skippedMs,
        lossStampMs,
        components,
        nextWitnesses,
        scan,
        hasBacklog,
        isCaughtUp);
  }

  public String encodeToken() {
    char prefix = CursorFlags.encodePrefix(hasBacklog, isCaughtUp);
    ByteBuf content = Wire.createBuffer(256).writeByte(prefix);
    Wire.writeVarLong(content, resolvedMs);
    SortedMap<Long, Component> encoded = new TreeMap<>(components);
    if (lossStampMs > resolvedMs || skippedMs != 0) {
      encoded.put(
          LOSS_HASH,
          new Component(new ChangePosition(lossStampMs, skippedMs, 0, 0), ChangeLog.NO_STAMP));
    }
    Wire.writeVarLong(content, encoded.size());
    encoded.forEach(
        (nodeHash, component) -> {
          ChangePosition.CODEC.encode(component.position, content.writeLong(nodeHash));
          Wire.writeVarLong(content, Math.max(0, component.gapStampMs - resolvedMs + 1));
        });
    if (!witnesses.isEmpty()) {
      writeWitnesses(List.copyOf(components.keySet()), content.writeInt(WITNESS_MARKER));
    }
    if (scan != null) {
      content.writeShort(scan.slot());
      Key lastKey = scan.lastKey();
      if (lastKey != null) {
        Key.CODEC.encode(lastKey, content);
      }
    }
    return prefix
        + new CursorToken(clusterId, CursorToken.hashFilter(filter), content).encodeText(FORMAT);
  }

  /** A node is its index in the sorted {@code nodeHashes} plus 1, or else 0 and its hash. */
  private void writeWitnesses(List<Long> nodeHashes, ByteBuf output) {
    Wire.writeVarLong(output, witnesses.size());
    witnesses.forEach(
        (nodeHash, witness) -> {
          int index = Collections.binarySearch(nodeHashes, nodeHash);
          Wire.writeVarLong(output, Math.max(0, index + 1));
          CursorLogPosition.CODEC.encode(witness, index < 0 ? output.writeLong(nodeHash) : output);
        });
    witnesses.forEach(
        (nodeHash, witness) -> {
          CursorLogPosition.LostPeer peer = witness.lostPeer();
          if (peer != null) {
            output.writeInt(LOST_PEER_MARKER).writeLong(nodeHash).writeLong(peer.nodeHash());
            CursorLogPosition.POSITION_CODEC.encode(peer.position(), output);
          }
        });
  }

  private static SortedMap<Long, CursorLogPosition> readWitnesses(
      List<Long> nodeHashes, ByteBuf input) {
    SortedMap<Long, CursorLogPosition> witnesses = new TreeMap<>();
    for (int count = Wire.readCount(input); count > 0; count--) {
      int index = Wire.readVarInt(input) - 1;
      witnesses.put(
          index < 0 ? input.readLong() : nodeHashes.get(index),
          CursorLogPosition.CODEC.decode(input));
    }
    while (trySkipMarker(input, LOST_PEER_MARKER)) {
      long nodeHash = input.readLong();
      var peer =
          new CursorLogPosition.LostPeer(
              input.readLong(), CursorLogPosition.POSITION_CODEC.decode(input));
      witnesses.computeIfPresent(nodeHash, (hash, it) -> it.withPeerPosition(peer));
    }
    return witnesses;
  }

  private static boolean trySkipMarker(ByteBuf input, int marker) {
    boolean isPresent =
        input.isReadable(Integer.BYTES) && input.getInt(input.readerIndex()) == marker;
    input.skipBytes(isPresent ? Integer.BYTES : 0);
    return isPresent;
  }

  /** Throws {@link IllegalArgumentException} unless a feed with {@code filter} gave the token. */
  public static ChangeCursor parseToken(byte[] text, ScanFilter filter) {
    CursorToken token =
        text.length == 0 || text.length > MAX_TOKEN_BYTES
            ? null
            : CursorToken.parseText(Arrays.copyOfRange(text, 1, text.length), FORMAT);
    if (token == null || !token.content().isReadable() || token.content().readByte() != text[0]) {
      throw new IllegalArgumentException(DAMAGED_MESSAGE);
    }
    if (token.filterHash() != CursorToken.hashFilter(filter)) {
      throw new IllegalArgumentException(
          "it comes from a feed with other options; repeat that feed's SLOTS and MATCH");
    }
    try {
      return decodeContent(token, filter, Character.toString((char) text[0]));
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw new IllegalArgumentException(DAMAGED_MESSAGE, e);
    }
  }

  private static ChangeCursor decodeContent(CursorToken token, ScanFilter filter, String prefix) {
    ByteBuf input = token.content();
    long resolvedMs = Wire.readVarLong(input);
    SortedMap<Long, Component> components = new TreeMap<>();
    for (int count = Wire.readCount(input); count > 0; count--) {
      long nodeHash = input.readLong();
      ChangePosition position = ChangePosition.CODEC.decode(input);
      long gapMs = Wire.readVarLong(input);
      components.put(
          nodeHash,
          new Component(position, gapMs == 0 ? ChangeLog.NO_STAMP : resolvedMs + gapMs - 1));
    }
    Component loss = components.remove(LOSS_HASH);
    long lossStampMs = loss == null ? 0 : loss.position.runId();
    long skippedMs = loss == null ? 0 : loss.position.blockNumber();
    SortedMap<Long, CursorLogPosition> witnesses =
        trySkipMarker(input, WITNESS_MARKER)
            ? readWitnesses(List.copyOf(components.keySet()), input)
            : new TreeMap<>();
    ScanCursor scan = null;
    if (input.isReadable()) {
      int slot = Math.min(input.readUnsignedShort(), filter.lastSlot());
      Key lastKey = input.isReadable() ? Key.CODEC.decode(input) : null;
      scan = new ScanCursor(token.clusterId(), filter, slot, lastKey);
    }
    return new ChangeCursor(
        token.clusterId(),
        filter,
        resolvedMs,
        skippedMs,
        lossStampMs,
        components,
        witnesses,
        scan,
        CursorFlags.hasBacklog(prefix),
        CursorFlags.isCaughtUp(prefix));
  }
}
