package dev.weir.storage.run;

import dev.weir.core.codec.Wire;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.KeyStateCodec;
import dev.weir.core.version.Version;
import dev.weir.protocol.Slots;
import dev.weir.storage.log.SegmentWriter;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.ints.Int2DoubleLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes runs, one after another, to two segments that they share: one for keys and one for values.
 * The values can then be freed before the keys, and a merge can leave them where they are.
 * Blocking; one thread at a time.
 */
public final class RunWriter {
  public static final int MAX_KEY_BYTES = 256;

  /** A value with a shorter TTL is freed about as soon as its log segment. */
  private static final long MIN_TTL_MS = 30_000;

  public static final int MAX_VALUE_BYTES = 32 << 10;
  public static final int MAX_ENTRY_COUNT = 1 << 20;
  public static final int MAX_VALUE_SEGMENT_COUNT = 64;

  /** From this size on, a value block ends with its tag, so that a range reads fewer blocks. */
  private static final int MIN_VALUE_BLOCK_BYTES = 28 << 10;

  private static final int MAX_VALUE_BLOCK_BYTES = 56 << 10;

  /** From this count on, a key block ends with a value block. */
  private static final int MIN_KEYS_PER_BLOCK = 192;

  private static final int MAX_KEYS_PER_BLOCK = 256;
  private static final int MAX_ZONE_COUNT = 4;
  private static final int MAX_KEY_BLOCK_BYTES = 64 << 10;

  /** What is known about the run that is being written. */
  private static final class OpenRun {
    final ByteBuf directoryRecords = Wire.createBuffer(256);
    final LongArrayList keyHashes = new LongArrayList();
    List<KeyZone> zones = List.of();
    final Int2DoubleLinkedOpenHashMap bytesByValueSegment = new Int2DoubleLinkedOpenHashMap();
    int blockCount;
    int tagCount;
    long keyBytes;
    long firstOrderHash;
    @Nullable Key firstKeyOfBlock;
    @Nullable Key lastKey;
  }

  private final BlockWriter keyWriter;
  final BlockWriter valueWriter;
  private final KeyBlock.Builder keyBlock = new KeyBlock.Builder();
  private final ByteBuf valueBlock = Wire.createBuffer(4096);
  private boolean isValueBlockOpen;
  private OpenRun run = new OpenRun();

  public RunWriter(SegmentWriter keySegment, SegmentWriter valueSegment) {
    keyWriter = new BlockWriter(keySegment);
    valueWriter = new BlockWriter(valueSegment);
  }

  /**
   * Adds an entry whose value is {@code length} bytes of {@code source}. {@code key} has a hash tag
   * and follows the previous key, and {@code state} has one version.
   */
  public void addEntry(Key key, KeyState state, byte[] source, int offset, int length)
      throws IOException {
    addEntry(key, toEncoder(state), source, offset, length);
  }

  static Consumer<ByteBuf> toEncoder(KeyState state) {
    return output -> KeyStateCodec.METADATA.encode(state, output);
  }

  /** {@code state} writes the form of {@link KeyStateCodec#METADATA}. */
  void addEntry(Key key, Consumer<ByteBuf> state, byte[] source, int offset, int length)
      throws IOException {
    startEntry(key, length);
    keyBlock.addEntry(
        key,
        state,
        new ValueReference(KeyBlock.Builder.OPEN_BLOCK, valueBlock.writerIndex(), length));
    valueBlock.writeBytes(source, offset, length);
    isValueBlockOpen = true;
  }

  /** Adds an entry whose value stays in a block of another run. */
  void addEntry(Key key, Consumer<ByteBuf> state, ValueReference value) throws IOException {
    startEntry(key, 0);
    keyBlock.addEntry(key, state, value);
    run.bytesByValueSegment.addTo(value.block().getSegmentId(), value.estimateStoredBytes());
  }

  private void startEntry(Key key, int valueBytes) throws IOException {
    if (run.lastKey != null && run.lastKey.compareTo(key) >= 0) {
      throw new IllegalArgumentException(
          "keys are out of order at entryIndex=" + run.keyHashes.size());
    }
    boolean isNewTag = run.lastKey == null || run.lastKey.getOrderHash() != key.getOrderHash();
    if (valueBlock.writerIndex() + valueBytes > MAX_VALUE_BLOCK_BYTES
        || (isNewTag && valueBlock.writerIndex() >= MIN_VALUE_BLOCK_BYTES)) {
      finishValueBlock();
    }
    if (keyBlock.getEntryCount() >= (isValueBlockOpen ? MAX_KEYS_PER_BLOCK : MIN_KEYS_PER_BLOCK)
        || keyBlock.getContentBytes() >= MAX_KEY_BLOCK_BYTES) {
      finishKeyBlock();
    }
    if (run.lastKey == null) {
      run.firstOrderHash = key.getOrderHash();
    }
    if (run.firstKeyOfBlock == null) {
      run.firstKeyOfBlock = key;
    }
    run.lastKey = key;
    run.tagCount += isNewTag ? 1 : 0;
    run.keyHashes.add(key.getHash());
    run.zones = KeyZone.ofKey(key).addTo(run.zones, MAX_ZONE_COUNT);
  }

  private void finishValueBlock() throws IOException {
    if (isValueBlockOpen) {
      BlockAddress block = valueWriter.appendAdaptively(valueBlock);
      keyBlock.resolveOpenBlock(block);
      run.bytesByValueSegment.addTo(block.getSegmentId(), block.frameBytes());
      valueBlock.clear();
      isValueBlockOpen = false;
    }
  }

  private void finishKeyBlock() throws IOException {
    finishValueBlock();
    int entryCount = keyBlock.getEntryCount();
    long shareMask = computeShareMask();
    BlockAddress block = appendKeyData(keyBlock.finishBlock(), true);
    RunDirectory.writeRecord(
        run.directoryRecords,
        Objects.requireNonNull(run.firstKeyOfBlock),
        block,
        entryCount,
        shareMask);
    run.firstKeyOfBlock = null;
    run.blockCount++;
  }

  private long computeShareMask() {
    int[] segmentIds = run.bytesByValueSegment.keySet().toIntArray();
    long shareMask = 0;
    for (int i = 0; i < segmentIds.length; i++) {
      shareMask |= keyBlock.usesSegment(segmentIds[i]) ? 1L << i : 0;
    }
    return shareMask;
  }

  private BlockAddress appendKeyData(ByteBuf content, boolean shouldCompress) throws IOException {
    BlockAddress block = keyWriter.appendBlock(content, shouldCompress);
    run.keyBytes += block.frameBytes();
    return block;
  }

  /** Returns the number of entries since the last {@link #finishRun}. */
  public int getEntryCount() {
    return run.keyHashes.size();
  }

  /** Ends a run of at least one entry. It is readable after {@link #syncSegments}. */
  public RunLayout finishRun() throws IOException {
    finishKeyBlock();
    if (getEntryCount() > MAX_ENTRY_COUNT
        || run.bytesByValueSegment.size() > MAX_VALUE_SEGMENT_COUNT) {
      throw new IllegalStateException(
          "run is too large: entryCount=%d, valueSegmentCount=%d"
              .formatted(getEntryCount(), run.bytesByValueSegment.size()));
    }
    ByteBuf records = Wire.createBuffer(run.directoryRecords.writerIndex() + Long.BYTES);
    Wire.writeVarLong(records, run.blockCount);
    BlockAddress directory = appendKeyData(records.writeBytes(run.directoryRecords), false);
    BlockAddress filter =
        appendKeyData(Wire.wrapBytes(RunFilter.encodeHashes(run.keyHashes)), false);
    var layout =
        new RunLayout(
            getEntryCount(),
            run.tagCount,
            run.firstOrderHash,
            Objects.requireNonNull(run.lastKey).getOrderHash(),
            run.zones,
            directory,
            filter,
            new RunLayout.Share(directory.getSegmentId(), run.keyBytes),
            run.bytesByValueSegment.int2DoubleEntrySet().stream()
                .map(
                    entry ->
                        new RunLayout.Share(
                            entry.getIntKey(), Math.max(1, Math.round(entry.getDoubleValue()))))
                .toList());
    run = new OpenRun();
    return layout;
  }

  public void syncSegments() throws IOException {
    valueWriter.segment.syncFrames();
    keyWriter.segment.syncFrames();
  }

  /** Returns whether a run can hold {@code state}, all of which one collection removes. */
  public static boolean isEligible(Key key, KeyState state) {
    if (state.versions().size() != 1) {
      return false;
    }
    Version version = state.versions().get(0);
    return version.expiresAtMs() != Version.NEVER_EXPIRES
        && version.getTtlMs() >= MIN_TTL_MS
        && version.kind() == Version.Kind.VALUE
        && version.valueLength() <= RunWriter.MAX_VALUE_BYTES
        && key.getBytes().length <= RunWriter.MAX_KEY_BYTES
        && Slots.findTagEnd(key.getBytes()) >= 0
        && state.isCollectedWhole();
  }
}
