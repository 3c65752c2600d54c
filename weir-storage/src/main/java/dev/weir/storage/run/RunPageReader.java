package dev.weir.storage.run;

import dev.weir.core.codec.Wire;
import dev.weir.core.store.KeyBound;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.KeyRange;
import dev.weir.core.store.RunPage;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.KeyStateCodec;
import dev.weir.core.version.Version;
import dev.weir.storage.log.FrameFormat;
import dev.weir.storage.log.SegmentFiles;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads a {@link RunPage} without decompressing a value. One use; blocking.
 *
 * <p>A merged run interleaves the values of many blocks. So a page takes blocks up to its size, and
 * then only the further entries of those blocks. Its cursor tells the next page which entries these
 * were.
 *
 * <pre>
 * cursor = entryIndex blockCount (address:i64 lastEntryIndex)...
 * </pre>
 */
public final class RunPageReader {
  /** The receiver's event loop handles a page in two tasks of under 1 ms. */
  private static final int MAX_ENTRY_COUNT = 4096;

  /** Ends the search for the rest of a block, whose last entries may be dead. */
  private static final int MAX_LOOKAHEAD_COUNT = 4096;

  /** Bounds the time of a page whose filter selects few entries. */
  private static final int MAX_EXAMINED_COUNT = 16_384;

  /** The remainder of a page is for the further entries of its blocks. */
  public static final double BLOCK_FRACTION = 0.875;

  private final Run run;
  private final BlockReader keyReader;
  private final BlockReader valueReader;

  /** By block address: the index of its last entry that a page has taken. */
  private final Long2IntOpenHashMap lastIndexes = new Long2IntOpenHashMap();

  /** By block: its number in the page. */
  private final Map<BlockAddress, Integer> blockNumbers = new LinkedHashMap<>();

  private final PageWriter page = new PageWriter();
  private final boolean includesValues;
  private final Predicate<KeyEntry> filter;
  private final IntPredicate isExpiredSegment;
  private int entryCount;
  private long pageBytes;

  /** The values in a segment that {@code isExpiredSegment} accepts are sent as expired. */
  public RunPageReader(
      Run run,
      SegmentFiles files,
      FrameFormat format,
      boolean includesValues,
      Predicate<KeyEntry> filter,
      IntPredicate isExpiredSegment) {
    this.run = run;
    this.includesValues = includesValues;
    this.filter = filter;
    this.isExpiredSegment = isExpiredSegment;
    keyReader = new BlockReader(files, format, BlockReader.READ_AHEAD_BYTES);
    valueReader = new BlockReader(files, format, BlockReader.READ_AHEAD_BYTES);
    lastIndexes.defaultReturnValue(-1);
  }

  public RunPage readPage(byte @Nullable [] cursor, long maxBytes) throws IOException {
    KeyRange range =
        cursor == null
            ? KeyRange.ALL
            : KeyRange.ALL.raiseLower(KeyBound.below(run.findKey(decodeCursor(cursor), keyReader)));
    int nextIndex = selectEntries(new RunCursor(run, range, keyReader), maxBytes);
    addValueBlocks();
    return page.finishPage(nextIndex < 0 ? null : encodeCursor(nextIndex));
  }

  /** Returns the index of the first live entry that no page has taken, or -1. */
  private int selectEntries(RunCursor entry, long maxBytes) throws IOException {
    int nextIndex = -1;
    int unfinishedBlockCount = 0;
    for (int examinedCount = 0; entry.nextEntry(); examinedCount++) {
      int index = entry.getEntryIndex();
      ValueReference value = entry.getValue();
      BlockAddress block = value.block();
      if (index <= lastIndexes.get(block.address())) {
        continue;
      }
      if (entryCount == MAX_ENTRY_COUNT
          || examinedCount >= MAX_EXAMINED_COUNT
          || (pageBytes >= maxBytes && blockNumbers.size() != 1)) {
        return nextIndex < 0 ? index : nextIndex;
      }
      boolean isTaken = blockNumbers.containsKey(block);
      if (nextIndex >= 0 && !isTaken) {
        if (unfinishedBlockCount <= 0 || index - nextIndex > MAX_LOOKAHEAD_COUNT) {
          break;
        }
        continue;
      }
      byte[] encodedState = entry.getEncodedState();
      KeyState state = KeyStateCodec.METADATA.fromBytes(encodedState);
      if (filter.test(new KeyEntry(entry.getKey(), state))) {
        if (isExpiredSegment.test(block.getSegmentId())) {
          addEntry(
              entry.getKey(),
              KeyStateCodec.METADATA.toBytes(state.mapVersions(RunPageReader::expireVersion)),
              PageWriter.NO_BLOCK,
              0);
        } else if (!includesValues || state.versions().get(0).isUnconfirmed()) {
          // A row's uptime means nothing to the receiver. Its fetch by key gets the copy's age.
          addEntry(entry.getKey(), encodedState, PageWriter.NO_BLOCK, 0);
        } else if (isTaken || tryTakeBlock(block, maxBytes)) {
          unfinishedBlockCount += isTaken ? 0 : 1;
          isTaken = true;
          addEntry(
              entry.getKey(),
              encodedState,
              Objects.requireNonNull(blockNumbers.get(block)),
              value.offset());
        } else {
          nextIndex = index;
        }
      }
      if (isTaken) {
        lastIndexes.put(block.address(), index);
        unfinishedBlockCount -= value.offset() + value.length() == block.contentBytes() ? 1 : 0;
      }
    }
    return nextIndex;
  }

  private static Version expireVersion(Version version) {
    Version expired = version.toExpired();
    return version.isUnconfirmed() ? expired.withCopyAge(-version.getTtlMs()) : expired;
  }

  private boolean tryTakeBlock(BlockAddress block, long maxBytes) {
    boolean hasRoom =
        blockNumbers.isEmpty()
            || (pageBytes + block.frameBytes() <= BLOCK_FRACTION * maxBytes
                && entryCount <= BLOCK_FRACTION * MAX_ENTRY_COUNT);
    if (hasRoom) {
      blockNumbers.put(block, blockNumbers.size() + 1);
      pageBytes += block.frameBytes();
    }
    return hasRoom;
  }

  private void addEntry(Key key, byte[] encodedState, int blockNumber, int offset) {
    page.startEntry(key).writeBytes(encodedState);
    page.finishEntry(blockNumber, offset);
    entryCount++;
    pageBytes += RunPage.ENTRY_COST_BYTES;
  }

  /** Reads the blocks in the order of their addresses, and adds them in that of their numbers. */
  private void addValueBlocks() throws IOException {
    Map<BlockAddress, ByteBuffer> payloads = new HashMap<>();
    for (BlockAddress block :
        blockNumbers.keySet().stream()
            .sorted(Comparator.comparingLong(BlockAddress::address))
            .toList()) {
      ByteBuffer payload = readPayload(block);
      payloads.put(block, ByteBuffer.allocate(payload.remaining()).put(payload).flip());
    }
    page.reserveBlockBytes((int) pageBytes);
    for (BlockAddress block : blockNumbers.keySet()) {
      page.addValueBlock(Objects.requireNonNull(payloads.get(block)), block.contentBytes());
    }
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
