package dev.weir.core.store;

import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.RangeCoverage;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * Iterates over the entries of one block of a {@link ChangeLog}.
 *
 * <p>An entry is {@code partitionIndex:u16 flagsAndKeyBytes:u16 valueBytes:i32 stampMs:i64 key}.
 */
public final class ChangeEntries {
  static final int HEADER_BYTES = 16;

  private static final int FILL_FLAG = 1 << 15;
  private static final int SINGLE_WRITE_FLAG = 1 << 14;
  private static final int KEY_BYTES_MASK = SINGLE_WRITE_FLAG - 1;

  private final ChangeBlock block;
  private final ByteBuffer content;
  private final CRC32C crc = new CRC32C();
  private int crcOffset;
  private int entryOffset;
  private int nextOffset;

  ChangeEntries(ChangeBlock block, byte[] content, int offset) {
    this.block = block;
    this.content = ByteBuffer.wrap(content);
    this.nextOffset = offset;
  }

  /** Returns the entry's stamp. */
  static long appendEntry(
      ByteBuffer output, int partitionIndex, Key key, KeyState state, boolean isFill) {
    long stampMs = 0;
    long valueBytes = 0;
    for (int i = 0; i < state.versions().size(); i++) {
      Version version = state.versions().get(i);
      stampMs = Math.max(stampMs, version.timestampMs());
      valueBytes += version.valueLength();
    }
    int flags = isFill ? FILL_FLAG | (isSingleWrite(state) ? SINGLE_WRITE_FLAG : 0) : 0;
    output
        .putChar((char) partitionIndex)
        .putChar((char) (flags | key.getBytes().length))
        .putInt((int) Math.min(valueBytes, Integer.MAX_VALUE))
        .putLong(stampMs)
        .put(key.getBytes());
    return stampMs;
  }

  /** A further counter or a floor may be all that remains of a collected delete. */
  private static boolean isSingleWrite(KeyState state) {
    VersionVector vector = state.vector();
    return state.versions().size() == 1
        && vector.countEntries() == 1
        && vector.getFloors().isEmpty()
        && !(vector.getCoverages().get(0) instanceof RangeCoverage ranges
            && ranges.limits()[0] != ranges.getLastCounter());
  }

  /** Moves to the next entry, and returns false at the end of the block. */
  public boolean nextEntry() {
    if (nextOffset >= block.contentBytes()) {
      return false;
    }
    entryOffset = nextOffset;
    nextOffset += HEADER_BYTES + (content.getChar(entryOffset + 2) & KEY_BYTES_MASK);
    return true;
  }

  public int getPartitionIndex() {
    return content.getChar(entryOffset);
  }

  /** Returns whether the copy of the partition was not caught up at the time of the change. */
  public boolean isFill() {
    return (content.getChar(entryOffset + 2) & FILL_FLAG) != 0;
  }

  /**
   * Returns whether {@link #isFill} holds and the state was one write. Any other state may result
   * from a collected delete that is later than {@link #getStampMs}.
   */
  public boolean isFillOfSingleWrite() {
    return (content.getChar(entryOffset + 2) & SINGLE_WRITE_FLAG) != 0;
  }

  public int getValueBytes() {
    return content.getInt(entryOffset + 4);
  }

  /** Returns the highest stamp of the versions after the change. */
  public long getStampMs() {
    return content.getLong(entryOffset + 8);
  }

  /** Returns false only if {@code glob} does not match the key. It takes constant time. */
  public boolean mayMatch(Glob glob) {
    return nextOffset == entryOffset + HEADER_BYTES
        || glob.acceptsLastByte(content.get(nextOffset - 1));
  }

  public byte[] copyKey() {
    return Arrays.copyOfRange(content.array(), entryOffset + HEADER_BYTES, nextOffset);
  }

  /** Returns the position after the current entry. */
  public ChangePosition getPosition() {
    crc.update(content.array(), crcOffset, nextOffset - crcOffset);
    crcOffset = nextOffset;
    return new ChangePosition(
        block.runId(), block.number(), nextOffset, block.startChecksum() + (int) crc.getValue());
  }
}
