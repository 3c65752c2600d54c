package dev.weir.core.request.range;

import dev.weir.core.codec.Wire;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.store.ScanFilter;
import dev.weir.core.version.Key;
import dev.weir.protocol.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import org.jspecify.annotations.Nullable;

/**
 * The position of a scan. It refers to no state on any node.
 *
 * <p>Its {@link CursorToken} holds the slot (2 bytes), whether a key follows (1), and the key.
 *
 * @param slot the first slot of the partition in which the scan continues
 * @param lastKey the key after which it continues; null at the start of the partition
 */
public record ScanCursor(long clusterId, ScanFilter filter, int slot, @Nullable Key lastKey) {
  /** Also makes a token start with a letter, so that no command line takes it for an option. */
  private static final byte FORMAT = 1;

  private static final int FIXED_BYTES = 3;
  private static final int MAX_TOKEN_BYTES = 2 * Limits.MAX_KEY_BYTES;

  /** {@code lastKey} is null or a key of the partition {@code partitionIndex}. */
  public static ScanCursor ofPosition(
      ClusterView view, ScanFilter filter, int partitionIndex, @Nullable Key lastKey) {
    return new ScanCursor(view.getClusterId(), filter, view.getFirstSlot(partitionIndex), lastKey);
  }

  public String encodeToken() {
    ByteBuf content = Wire.createBuffer(64).writeShort(slot).writeBoolean(lastKey != null);
    if (lastKey != null) {
      content.writeBytes(lastKey.getBytes());
    }
    return new CursorToken(clusterId, CursorToken.hashFilter(filter), content).encodeText(FORMAT);
  }

  /** Throws {@link IllegalArgumentException} unless a scan with {@code filter} gave the token. */
  public static ScanCursor parseToken(byte[] text, ScanFilter filter) {
    CursorToken token = text.length > MAX_TOKEN_BYTES ? null : CursorToken.parseText(text, FORMAT);
    if (token == null || token.content().readableBytes() < FIXED_BYTES) {
      throw new IllegalArgumentException(
          "it is damaged or does not come from a scan; omit it for the first page");
    }
    ByteBuf content = token.content();
    int slot = content.readUnsignedShort();
    if (token.filterHash() != CursorToken.hashFilter(filter) || slot > filter.lastSlot()) {
      throw new IllegalArgumentException(
          "it comes from a scan with other options; repeat that scan's SLOTS, MATCH and PERSISTENT");
    }
    Key lastKey = content.readBoolean() ? new Key(ByteBufUtil.getBytes(content)) : null;
    return new ScanCursor(token.clusterId(), filter, slot, lastKey);
  }
}
