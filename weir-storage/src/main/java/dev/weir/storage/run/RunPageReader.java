package dev.weir.storage.run;

import dev.weir.core.codec.Wire;
import dev.weir.core.store.KeyBound;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.KeyRange;
import dev.weir.core.store.RunPage;
import dev.weir.core.store.RunStore;
import dev.weir.storage.log.FrameFormat;
import dev.weir.storage.log.SegmentFiles;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Reads a {@link RunPage} without decompressing a value. One use; blocking.
 *
 * <p>A merged run interleaves the values of many blocks. So a page takes blocks up to its size, and
 * then only the further entries of those blocks. Its cursor tells the next page which entries these
 * were.
 *
 * <pre>
 * values = blockCount (contentBytes payloadBytes payload)... (blockIndex offset)... crc32c:i32
 * cursor = entryIndex blockCount (address:i64 lastEntryIndex)...
 * </pre>
 *
 * <p>A block that is freed or corrupt has an empty payload.
 */
public final class RunPageReader {
  /** The event loops of both nodes handle a page in a few tasks of about 1 ms. */
  private static final int MAX_ENTRY_COUNT = 4096;

  /** Ends the search for the rest of a block, whose last entries may be dead. */
  private static final int MAX_LOOKAHEAD_COUNT = 4096;

  /** The remainder of a page is for the further entries of its blocks. */
  public static final double BLOCK_FRACTION = 0.875;

  private final Run run;
  private final BlockReader keyReader;
  private final BlockReader valueReader;

  /** By block address: the index of its last entry that a page has taken. */
  private final Long2IntOpenHashMap lastIndexes = new Long2IntOpenHashMap();

  private final Set<BlockAddress> blocks = new HashSet<>();
  private final List<KeyEntry> entries = new ArrayList<>();
  private final List<ValueReference> values = new ArrayList<>();

  public RunPageReader(Run run, SegmentFiles files, FrameFormat format) {
    this.run = run;
    keyReader = new BlockReader(files, format, BlockReader.READ_AHEAD_BYTES);
    valueReader = new BlockReader(files, format, BlockReader.READ_AHEAD_BYTES);
    lastIndexes.defaultReturnValue(-1);
  }

  /** The states have their locations. */
  public RunPage readPage(byte @Nullable [] cursor, long maxBytes) throws IOException {
    KeyRange range =
        cursor == null
            ? KeyRange.ALL
            : KeyRange.ALL.raiseLower(KeyBound.below(run.findKey(decodeCursor(cursor), keyReader)));
    int nextIndex = selectEntries(new RunCursor(run, range, keyReader), maxBytes);
    return new RunPage(entries, encodeValues(), nextIndex < 0 ? null : encodeCursor(nextIndex));
  }

  /** Returns the index of the first live entry that no page has taken, or -1. */
  private int selectEntries(RunCursor entry, long maxBytes) throws IOException {
    int nextIndex = -1;
    int unfinishedBlockCount = 0;
    long pageBytes = 0;
    while (entry.nextEntry()) {
      int index = entry.getEntryIndex();
      ValueReference value = entry.getValue();
      BlockAddress block = value.block();
      if (index <= lastIndexes.get(block.address())) {
        continue;
      }
      if (entries.size() == MAX_ENTRY_COUNT || (pageBytes >= maxBytes && blocks.size() > 1)) {
        return nextIndex < 0 ? index : nextIndex;
      }
      if (!blocks.contains(block)) {
        boolean hasRoom =
            pageBytes + block.frameBytes() <= BLOCK_FRACTION * maxBytes
                && entries.size() <= BLOCK_FRACTION * MAX_ENTRY_COUNT;
        if (nextIndex < 0 && !hasRoom && !blocks.isEmpty()) {
          nextIndex = index;
        }
        if (nextIndex >= 0) {
          if (unfinishedBlockCount <= 0 || index - nextIndex > MAX_LOOKAHEAD_COUNT) {
            break;
          }
          continue;
        }
        blocks.add(block);
        unfinishedBlockCount++;
        pageBytes += block.frameBytes();
      }
      entries.add(new KeyEntry(entry.getKey(), entry.getState()));
      values.add(value);
      lastIndexes.put(block.address(), index);
      pageBytes += RunStore.ENTRY_COST_BYTES + entry.getKey().getBytes().length;
      unfinishedBlockCount -= value.offset() + value.length() == block.contentBytes() ? 1 : 0;
    }
    return nextIndex;
  }

  private byte[] encodeValues() throws IOException {
    List<BlockAddress> sorted =
        blocks.stream().sorted(Comparator.comparingLong(BlockAddress::address)).toList();
    ByteBuf output =
        Wire.createBuffer(
            sorted.stream().mapToInt(BlockAddress::frameBytes).sum()
                + Long.BYTES * (values.size() + 2));
    Wire.writeVarLong(output, sorted.size());
    var indexesByAddress = new Long2IntOpenHashMap();
    for (BlockAddress block : sorted) {
      indexesByAddress.put(block.address(), indexesByAddress.size());
      ByteBuffer payload = readPayload(block);
      Wire.writeVarLong(output, block.contentBytes());
      Wire.writeVarLong(output, payload.remaining());
      output.writeBytes(
          payload.array(), payload.arrayOffset() + payload.position(), payload.remaining());
    }
    for (ValueReference value : values) {
      Wire.writeVarLong(output, indexesByAddress.get(value.block().address()));
      Wire.writeVarLong(output, value.offset());
    }
    return ByteBufUtil.getBytes(
        output.writeInt(computeChecksum(output.array(), output.writerIndex())));
  }

  static int computeChecksum(byte[] bytes, int length) {
    var crc = new CRC32C();
    crc.update(bytes, 0, length);
    return (int) crc.getValue();
  }

  /** The receiver fetches the keys of an omitted block one by one, which reports any damage. */
  private ByteBuffer readPayload(BlockAddress block) throws IOException {
    try {
      return valueReader.readPayload(block);
    } catch (CorruptBlockException e) {
      return ByteBuffer.allocate(0);
    }
  }

  private byte[] encodeCursor(int nextIndex) {
    lastIndexes.values().removeIf((int index) -> index < nextIndex);
    ByteBuf output = Wire.createBuffer(64);
    Wire.writeVarLong(output, nextIndex);
    Wire.writeVarLong(output, lastIndexes.size());
    lastIndexes.forEach((address, index) -> Wire.writeVarLong(output.writeLong(address), index));
    return ByteBufUtil.getBytes(output);
  }

  private int decodeCursor(byte[] cursor) throws IOException {
    try {
      ByteBuf input = Wire.wrapBytes(cursor);
      int entryIndex = Objects.checkIndex(Wire.readVarInt(input), run.getLayout().entryCount());
      for (int remaining = Wire.readCount(input); remaining > 0; remaining--) {
        lastIndexes.put(input.readLong(), Wire.readVarInt(input));
      }
      return entryIndex;
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw new IOException("malformed cursor for runId=" + run.getId(), e);
    }
  }
}
