package dev.weir.storage.index;

import dev.weir.core.version.Key;
import io.netty.buffer.ByteBuf;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * An off-heap block of cache entries, each at a multiple of 8 bytes:
 *
 * <pre>
 * entry = entryBytes:i32 stateBytes:i32 slotHash:i32 partitionIndex:u16 keyBytes:u16 flags:u8
 *         timeTag:u16 key state unused [runLocation:i64]
 * </pre>
 *
 * <p>Written by the event loop until its generation is frozen; after that any thread may read it.
 */
final class Chunk {
  /** The usual capacity. A larger entry gets a chunk of its own. */
  static final int CHUNK_BYTES = 256 << 10;

  static final int RUN_LOCATION_BYTES = Long.BYTES;

  private static final int OFFSET_BITS = 15;
  private static final int CACHE_LINE_BYTES = 64;
  private static final int ALIGNMENT = 8;
  private static final int STATE_BYTES_OFFSET = 4;
  private static final int SLOT_HASH_OFFSET = 8;
  private static final int PARTITION_OFFSET = 12;
  private static final int KEY_BYTES_OFFSET = 14;
  private static final int FLAGS_OFFSET = 16;
  private static final int TIME_TAG_OFFSET = 17;
  private static final int KEY_OFFSET = 19;

  /** Lets a state whose varints grow stay in its entry. */
  private static final int SLACK_BYTES = 3;

  private static final VarHandle NATIVE_LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  final int id;
  private final ByteBuffer buffer;
  long generationNumber;
  int indexInGeneration;
  int usedBytes;

  /** The number of entries that the cache's table refers to. */
  int liveCount;

  Chunk(int id, int capacity) {
    this.id = id;
    this.buffer = ByteBuffer.allocateDirect(capacity).order(ByteOrder.nativeOrder());
  }

  /** Packs a chunk's id, or its index in a generation, with an entry's offset. */
  static int toReference(int chunkNumber, int offset) {
    return chunkNumber << OFFSET_BITS | offset / ALIGNMENT;
  }

  static int getChunkNumber(int reference) {
    return reference >>> OFFSET_BITS;
  }

  static int getOffset(int reference) {
    return (reference & ((1 << OFFSET_BITS) - 1)) * ALIGNMENT;
  }

  static int computeEntryBytes(Key key, int stateBytes) {
    return (KEY_OFFSET + key.getBytes().length + stateBytes + SLACK_BYTES + ALIGNMENT - 1)
        & -ALIGNMENT;
  }

  int getCapacity() {
    return buffer.capacity();
  }

  /** Appends an entry without a state or flags, and returns its offset. */
  int addEntry(int entryBytes, int slotHash, int partitionIndex, Key key) {
    int offset = usedBytes;
    usedBytes += entryBytes;
    liveCount++;
    buffer
        .putInt(offset, entryBytes)
        .putInt(offset + SLOT_HASH_OFFSET, slotHash)
        .putChar(offset + PARTITION_OFFSET, (char) partitionIndex)
        .putChar(offset + KEY_BYTES_OFFSET, (char) key.getBytes().length)
        .put(offset + FLAGS_OFFSET, (byte) 0)
        .putChar(offset + TIME_TAG_OFFSET, TimeTags.UNKNOWN)
        .put(offset + KEY_OFFSET, key.getBytes());
    return offset;
  }

  int getEntryBytes(int offset) {
    return buffer.getInt(offset);
  }

  /** Reads the first three cache lines of an entry. The result has no meaning. */
  int touchEntry(int offset) {
    int lastOffset = getCapacity() - 1;
    return buffer.get(offset)
        + buffer.get(Math.min(offset + CACHE_LINE_BYTES, lastOffset))
        + buffer.get(Math.min(offset + 2 * CACHE_LINE_BYTES, lastOffset));
  }

  int getSlotHash(int offset) {
    return buffer.getInt(offset + SLOT_HASH_OFFSET);
  }

  int getFlags(int offset) {
    return buffer.get(offset + FLAGS_OFFSET);
  }

  void setFlags(int offset, int flags) {
    buffer.put(offset + FLAGS_OFFSET, (byte) flags);
  }

  /** Only a run candidate has room for this field. */
  long getRunLocation(int offset) {
    return buffer.getLong(offset + getEntryBytes(offset) - RUN_LOCATION_BYTES);
  }

  void setRunLocation(int offset, long location) {
    buffer.putLong(offset + getEntryBytes(offset) - RUN_LOCATION_BYTES, location);
  }

  char getTimeTag(int offset) {
    return buffer.getChar(offset + TIME_TAG_OFFSET);
  }

  void setTimeTag(int offset, char tag) {
    buffer.putChar(offset + TIME_TAG_OFFSET, tag);
  }

  boolean hasKey(int offset, int partitionIndex, Key key) {
    byte[] bytes = key.getBytes();
    if (buffer.getChar(offset + PARTITION_OFFSET) != partitionIndex
        || buffer.getChar(offset + KEY_BYTES_OFFSET) != bytes.length) {
      return false;
    }
    int i = 0;
    for (; i <= bytes.length - Long.BYTES; i += Long.BYTES) {
      if (buffer.getLong(offset + KEY_OFFSET + i) != (long) NATIVE_LONGS.get(bytes, i)) {
        return false;
      }
    }
    for (; i < bytes.length; i++) {
      if (buffer.get(offset + KEY_OFFSET + i) != bytes[i]) {
        return false;
      }
    }
    return true;
  }

  Key readKey(int offset) {
    byte[] bytes = new byte[buffer.getChar(offset + KEY_BYTES_OFFSET)];
    buffer.get(offset + KEY_OFFSET, bytes);
    return new Key(bytes);
  }

  private int getStateOffset(int offset) {
    return offset + KEY_OFFSET + buffer.getChar(offset + KEY_BYTES_OFFSET);
  }

  boolean canHoldState(int offset, int stateBytes) {
    return getStateOffset(offset) + stateBytes <= offset + getEntryBytes(offset);
  }

  void writeState(int offset, byte[] state, int stateBytes) {
    buffer.putInt(offset + STATE_BYTES_OFFSET, stateBytes);
    buffer.put(getStateOffset(offset), state, 0, stateBytes);
  }

  /** Appends the entry's state to the heap buffer {@code target}. */
  void copyState(int offset, ByteBuf target) {
    int stateBytes = buffer.getInt(offset + STATE_BYTES_OFFSET);
    target.ensureWritable(stateBytes);
    buffer.get(getStateOffset(offset), target.array(), target.writerIndex(), stateBytes);
    target.writerIndex(target.writerIndex() + stateBytes);
  }

  byte[] readState(int offset) {
    byte[] state = new byte[buffer.getInt(offset + STATE_BYTES_OFFSET)];
    buffer.get(getStateOffset(offset), state);
    return state;
  }
}
