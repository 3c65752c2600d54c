package dev.weir.storage.run;

import dev.weir.core.codec.Wire;
import dev.weir.core.store.ExpiryRange;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.RunPage;
import dev.weir.core.version.Version;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The entries of another store's {@link RunPage} that can form a run here. {@link RunPageReader}
 * gives the format. Its blocks are stored as they are; {@link BlockCodec} bounds each
 * decompression. One thread at a time.
 */
public final class ReceivedPage {
  private record Block(int contentBytes, ByteBuffer payload) {}

  private final List<Block> blocks = new ArrayList<>();
  private final List<KeyEntry> entries = new ArrayList<>();
  private final IntList pageIndexes = new IntArrayList();
  private final IntList blockIndexes = new IntArrayList();
  private final IntList offsets = new IntArrayList();

  /**
   * Throws if the page is damaged or inconsistent, so that {@link #writeRun} cannot fail halfway
   * for that.
   */
  public ReceivedPage(RunPage page, BitSet selectedIndexes) throws IOException {
    try {
      ByteBuf input = Wire.wrapBytes(page.values());
      int length = page.values().length - Integer.BYTES;
      checkField(
          input.getInt(length) == RunPageReader.computeChecksum(page.values(), length), "checksum");
      readBlocks(input.writerIndex(length));
      readEntries(input, page, selectedIndexes);
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw new IOException("malformed run page: " + e.getMessage(), e);
    }
  }

  private static void checkField(boolean isValid, String fieldName) {
    if (!isValid) {
      throw new IllegalArgumentException("invalid " + fieldName);
    }
  }

  private void readBlocks(ByteBuf input) {
    for (int remaining = Wire.readCount(input); remaining > 0; remaining--) {
      int contentBytes = Wire.readVarInt(input);
      int payloadBytes = Wire.readCount(input);
      checkField(contentBytes <= BlockCodec.MAX_COMPRESSED_CONTENT_BYTES, "contentBytes");
      checkField(payloadBytes <= contentBytes + 1, "payloadBytes");
      blocks.add(
          new Block(
              contentBytes, ByteBuffer.wrap(input.array(), input.readerIndex(), payloadBytes)));
      input.skipBytes(payloadBytes);
    }
  }

  private void readEntries(ByteBuf input, RunPage page, BitSet selectedIndexes) {
    int[] endOffsets = new int[blocks.size()];
    for (int i = 0; i < page.entries().size(); i++) {
      int blockIndex = Wire.readVarInt(input);
      int offset = Wire.readVarInt(input);
      Block block = blocks.get(blockIndex);
      KeyEntry entry = page.entries().get(i);
      if (!selectedIndexes.get(i)
          || !block.payload().hasRemaining()
          || !RunWriter.isEligible(entry.key(), entry.state())) {
        continue;
      }
      Version version = entry.state().versions().get(0);
      checkField(
          offset >= endOffsets[blockIndex]
              && offset <= block.contentBytes() - version.valueLength(),
          "value offset");
      endOffsets[blockIndex] = offset + version.valueLength();
      if (!entries.isEmpty()) {
        checkField(entries.get(entries.size() - 1).key().compareTo(entry.key()) < 0, "key order");
        checkField(RunScope.getWindow(version) == getWindow(), "expiry window");
      }
      entries.add(entry);
      pageIndexes.add(i);
      blockIndexes.add(blockIndex);
      offsets.add(offset);
    }
    checkField(!input.isReadable(), "entry count");
  }

  /** Returns the run's entries, in order. */
  public List<KeyEntry> getEntries() {
    return entries;
  }

  /** Returns the index that one of {@link #getEntries} has in the page. */
  public int getPageIndex(int entryIndex) {
    return pageIndexes.getInt(entryIndex);
  }

  /** Returns the {@link RunScope#window} of the entries, of which there is at least one. */
  public long getWindow() {
    return RunScope.getWindow(entries.get(0).state().versions().get(0));
  }

  /** Writes the entries, of which there is at least one, and the blocks that they need. Blocks. */
  public StoredRun writeRun(int partitionIndex, RunOutput output) throws IOException {
    var addresses = new BlockAddress[blocks.size()];
    RunScope scope = RunScope.of(partitionIndex, entries.get(0).state());
    for (int i = 0; i < entries.size(); i++) {
      int blockIndex = blockIndexes.getInt(i);
      if (addresses[blockIndex] == null) {
        Block block = blocks.get(blockIndex);
        addresses[blockIndex] =
            output.writer.valueWriter.appendPayload(block.payload(), block.contentBytes());
      }
      KeyEntry entry = entries.get(i);
      Version version = entry.state().versions().get(0);
      output.writer.addEntry(
          entry.key(),
          RunWriter.toEncoder(entry.state()),
          new ValueReference(addresses[blockIndex], offsets.getInt(i), version.valueLength()));
      output.addExpiry(ExpiryRange.of(version, ExpiryRange.NO_UPTIME));
      scope = scope.merge(RunScope.of(partitionIndex, entry.state()));
    }
    return output.finishRun(scope);
  }
}
