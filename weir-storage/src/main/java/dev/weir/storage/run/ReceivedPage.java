package dev.weir.storage.run;

import dev.weir.core.codec.Wire;
import dev.weir.core.store.ExpiryRange;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.RunPage;
import dev.weir.core.store.StoreException;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.KeyStateCodec;
import dev.weir.core.version.Version;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A decoded page of another store; {@link PageWriter} gives the format. Its value blocks stay
 * compressed, and {@link BlockCodec} bounds each decompression. Blocking; one thread at a time.
 */
public final class ReceivedPage {
  /** The decoded entries take about this many times the bytes of their rows. */
  private static final int HEAP_BYTES_PER_ROW_BYTE = 6;

  /** Its payload is in the page's content. */
  private record Block(int contentBytes, int payloadIndex, int payloadBytes) {}

  /** {@code stateIndex} and {@code stateBytes} locate the encoded state in the rows. */
  private record Row(int stateIndex, int stateBytes, @Nullable Block block, int offset) {}

  private final byte[] content;
  private final byte[] rowContent;
  private final List<KeyEntry> entries = new ArrayList<>();
  private final List<Row> rows = new ArrayList<>();

  /** For each entry, the stamp of its only version, or -1. */
  private final long[] stampsMs;

  /** Returns about the heap that the constructor will take. */
  public static long estimateHeapBytes(RunPage page) {
    try {
      return (long) HEAP_BYTES_PER_ROW_BYTE * Wire.readVarInt(Wire.wrapBytes(page.content()));
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw new StoreException("malformed page: " + e.getMessage());
    }
  }

  /**
   * Throws if the page is damaged or inconsistent, so that {@link #writeRun} cannot fail for that.
   */
  public ReceivedPage(RunPage page) throws IOException {
    content = page.content();
    try {
      ByteBuf input = Wire.wrapBytes(content);
      int length = content.length - Integer.BYTES;
      checkField(input.getInt(length) == PageWriter.computeChecksum(content, length), "checksum");
      rowContent = new byte[Wire.readVarInt(input.writerIndex(length))];
      int entryCount = Wire.readVarInt(input);
      var valueBlocks = new Block[Wire.readCount(input)];
      Arrays.setAll(valueBlocks, i -> readBlock(input));
      for (ByteBuffer output = ByteBuffer.wrap(rowContent); output.hasRemaining(); ) {
        Block block = readBlock(input);
        checkField(
            block.payloadBytes() > 0 && block.contentBytes() <= output.remaining(), "row block");
        output.put(decodeBlock(block));
      }
      readRows(entryCount, valueBlocks);
      stampsMs = new long[entries.size()];
      Arrays.setAll(
          stampsMs,
          i ->
              entries.get(i).state().versions().size() == 1
                  ? entries.get(i).state().versions().get(0).timestampMs()
                  : -1);
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw new IOException("malformed page: " + e.getMessage(), e);
    }
  }

  private static void checkField(boolean isValid, String fieldName) {
    if (!isValid) {
      throw new IllegalArgumentException("invalid " + fieldName);
    }
  }

  private static Block readBlock(ByteBuf input) {
    int contentBytes = Wire.readVarInt(input);
    int payloadBytes = Wire.readCount(input);
    checkField(payloadBytes <= contentBytes + 1L, "payloadBytes");
    var block = new Block(contentBytes, input.readerIndex(), payloadBytes);
    input.skipBytes(payloadBytes);
    return block;
  }

  private byte[] decodeBlock(Block block) throws CorruptBlockException {
    return BlockCodec.decodePayload(
        content, block.payloadIndex(), block.payloadBytes(), block.contentBytes());
  }

  private void readRows(int entryCount, Block[] valueBlocks) {
    ByteBuf input = Wire.wrapBytes(rowContent);
    long[] endOffsets = new long[valueBlocks.length];
    for (int i = 0; i < entryCount; i++) {
      Key key = Key.CODEC.decode(input);
      checkField(i == 0 || entries.get(i - 1).key().compareTo(key) <= 0, "key order");
      int stateIndex = input.readerIndex();
      KeyState state = KeyStateCodec.METADATA.decode(input);
      int stateBytes = input.readerIndex() - stateIndex;
      int blockIndex = Wire.readVarInt(input) - 1;
      Block block = blockIndex < 0 ? null : valueBlocks[blockIndex];
      int offset = block == null ? 0 : Wire.readVarInt(input);
      if (block != null) {
        checkField(offset >= endOffsets[blockIndex], "value offset");
        endOffsets[blockIndex] = offset + state.getValueBytes();
        checkField(endOffsets[blockIndex] <= block.contentBytes(), "value length");
      }
      entries.add(new KeyEntry(key, state));
      rows.add(
          new Row(
              stateIndex,
              stateBytes,
              block == null || block.payloadBytes() == 0 ? null : block,
              offset));
    }
    checkField(!input.isReadable(), "entry count");
  }

  /** Returns the entries without their values, in key order. */
  public List<KeyEntry> getEntries() {
    return entries;
  }

  /** Returns the indexes of the entries that are live entries of {@code runs} too. */
  public BitSet findEqualEntries(List<StoredRun> runs, BlockSource blocks) {
    var equalIndexes = new BitSet();
    if (entries.isEmpty()) {
      return equalIndexes;
    }
    LongSummaryStatistics stamps =
        Arrays.stream(stampsMs).filter(stampMs -> stampMs >= 0).summaryStatistics();
    long firstHash = entries.get(0).key().getOrderHash();
    long lastHash = entries.get(entries.size() - 1).key().getOrderHash();
    for (StoredRun stored : runs) {
      if (!stored.scope.overlapsStamps(stamps.getMin(), stamps.getMax() + 1)
          || !stored.getLayout().overlapsHashes(firstHash, lastHash)) {
        continue;
      }
      var seeker = new RunSeeker(stored.run, blocks);
      try {
        for (int i = equalIndexes.nextClearBit(0);
            i < stampsMs.length;
            i = equalIndexes.nextClearBit(i + 1)) {
          if (stored.scope.overlapsStamps(stampsMs[i], stampsMs[i] + 1)
              && seeker.hasLiveEntry(entries.get(i))) {
            equalIndexes.set(i);
          }
        }
      } catch (IOException e) {
        // The lookup of the remaining keys reports it.
      }
    }
    return equalIndexes;
  }

  /**
   * Returns, by {@link RunScope#window}, the indexes of the selected entries that can form a run.
   */
  public Map<Long, BitSet> groupRunEntries(IntPredicate isSelected) {
    Map<Long, BitSet> indexesByWindow = new TreeMap<>();
    for (int i = 0; i < entries.size(); i++) {
      KeyEntry entry = entries.get(i);
      Block block = rows.get(i).block();
      if (block != null
          && block.contentBytes() <= BlockCodec.MAX_COMPRESSED_CONTENT_BYTES
          && (i == 0 || !entries.get(i - 1).key().equals(entry.key()))
          && RunWriter.isEligible(entry.key(), entry.state())
          // Its storage time must be that of this store.
          && !entry.state().versions().get(0).isUnconfirmed()
          && isSelected.test(i)) {
        indexesByWindow
            .computeIfAbsent(
                RunScope.getWindow(entry.state().versions().get(0)), unused -> new BitSet())
            .set(i);
      }
    }
    return indexesByWindow;
  }

  /** Writes at least one entry of one group of {@link #groupRunEntries}, and their value blocks. */
  public StoredRun writeRun(int partitionIndex, BitSet indexes, RunOutput output)
      throws IOException {
    Map<Block, BlockAddress> addresses = new HashMap<>();
    RunScope scope = RunScope.of(partitionIndex, entries.get(indexes.nextSetBit(0)).state());
    for (int i = indexes.nextSetBit(0); i >= 0; i = indexes.nextSetBit(i + 1)) {
      Row row = rows.get(i);
      Block block = Objects.requireNonNull(row.block());
      BlockAddress address = addresses.get(block);
      if (address == null) {
        address =
            output.writer.valueWriter.appendPayload(
                ByteBuffer.wrap(content, block.payloadIndex(), block.payloadBytes()),
                block.contentBytes());
        addresses.put(block, address);
      }
      KeyEntry entry = entries.get(i);
      Version version = entry.state().versions().get(0);
      output.writer.addEntry(
          entry.key(),
          states -> states.writeBytes(rowContent, row.stateIndex(), row.stateBytes()),
          new ValueReference(address, row.offset(), version.valueLength()));
      output.addExpiry(ExpiryRange.of(version, ExpiryRange.NO_UPTIME));
      scope = scope.merge(RunScope.of(partitionIndex, entry.state()));
    }
    return output.finishRun(scope);
  }

  /** Takes the indexes of entries with one version. Returns {@link Long#MAX_VALUE} for none. */
  public long findOldestStampMs(BitSet indexes) {
    return indexes.stream().mapToLong(i -> stampsMs[i]).min().orElse(Long.MAX_VALUE);
  }

  /** Returns the length of the values that the page has of the entries at {@code indexes}. */
  public long countValueBytes(BitSet indexes) {
    return indexes.stream()
        .filter(i -> rows.get(i).block() != null)
        .mapToLong(i -> entries.get(i).state().getValueBytes())
        .sum();
  }

  /** Returns the entries at {@code indexes}, with up to {@code maxValueBytes} of their values. */
  public List<KeyEntry> loadEntries(BitSet indexes, long maxValueBytes) throws IOException {
    var selected = new ArrayList<KeyEntry>(indexes.cardinality());
    Map<Block, IntList> positionsByBlock = new LinkedHashMap<>();
    var offsets = new IntArrayList();
    long remainingBytes = maxValueBytes;
    for (int i = indexes.nextSetBit(0); i >= 0; i = indexes.nextSetBit(i + 1)) {
      Block block = rows.get(i).block();
      long valueBytes = entries.get(i).state().getValueBytes();
      if (block != null && valueBytes <= remainingBytes) {
        remainingBytes -= valueBytes;
        positionsByBlock.computeIfAbsent(block, unused -> new IntArrayList()).add(selected.size());
      }
      selected.add(entries.get(i));
      offsets.add(rows.get(i).offset());
    }
    for (Map.Entry<Block, IntList> group : positionsByBlock.entrySet()) {
      ByteBuffer values = ByteBuffer.wrap(decodeBlock(group.getKey()));
      for (int position : group.getValue()) {
        selected.set(
            position,
            attachValues(selected.get(position), values.position(offsets.getInt(position))));
      }
    }
    return selected;
  }

  private static KeyEntry attachValues(KeyEntry entry, ByteBuffer values) {
    var versions = new ArrayList<Version>(entry.state().versions().size());
    for (Version version : entry.state().versions()) {
      byte[] value = new byte[version.valueLength()];
      values.get(value);
      versions.add(version.kind() == Version.Kind.VALUE ? version.withValue(value) : version);
    }
    return new KeyEntry(entry.key(), new KeyState(entry.state().vector(), versions));
  }
}
