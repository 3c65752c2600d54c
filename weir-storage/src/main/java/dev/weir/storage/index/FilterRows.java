package dev.weir.storage.index;

import dev.weir.core.codec.Codec;
import dev.weir.core.codec.Wire;
import dev.weir.storage.run.KeyZone;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/**
 * The stored copy of one partition's key filter, which spares a start the scan of all keys. Row 0
 * is the header; the next rows are an image of the filter's words; each later one has the hashes
 * that one checkpoint added. Rows from the header's count on are obsolete.
 *
 * <p>Invariant: if the header exists, the copy holds every key of the partition in the database,
 * because a checkpoint writes both atomically. Checkpoint thread only.
 */
final class FilterRows {
  private static final int WORDS_PER_ROW = 8192;

  /** The header is {@code wordCount:i32 rowCount:i32 initialBitCount:i64 [zones]}. */
  private static final Codec<List<KeyZone>> ZONES_CODEC = Codec.listOf(KeyZone.CODEC);

  private final int partitionIndex;

  /** The hashes that changed the filter since the last durable checkpoint. */
  private final LongArrayList newHashes = new LongArrayList();

  /** Whether the durable rows and {@link #newHashes} together equal the filter in memory. */
  private boolean isCurrent;

  private int rowCount;
  private long hashCount;

  FilterRows(int partitionIndex) {
    this.partitionIndex = partitionIndex;
  }

  private byte[] encodeRowKey(int rowNumber) {
    return Rows.encodePrefix(Rows.FILTER, partitionIndex, rowNumber);
  }

  /** Returns the stored filter, or null if there is none of at most {@code maxBytes}. */
  @Nullable KeyFilter loadFilter(IndexDatabase database, long maxBytes) throws IOException {
    byte[] headerRow = database.readValue(encodeRowKey(0));
    if (headerRow == null) {
      return null;
    }
    ByteBuf header = Wire.wrapBytes(headerRow);
    int wordCount = header.readInt();
    rowCount = header.readInt();
    if ((long) wordCount * Long.BYTES > maxBytes) {
      return null;
    }

    var filter = new KeyFilter(wordCount);
    filter.initialBitCount = header.readLong();
    filter.zones = header.isReadable() ? ZONES_CODEC.decode(header) : null;
    try {
      database.scanRows(
          encodeRowKey(1),
          encodeRowKey(rowCount),
          row -> {
            long firstWordIndex = (Rows.decodePosition(row.key()) - 1) * WORDS_PER_ROW;
            ByteBuffer input = ByteBuffer.wrap(row.value());
            if (firstWordIndex < wordCount) {
              filter.loadWords((int) firstWordIndex, input);
            }
            for (; input.hasRemaining(); hashCount++) {
              filter.addHash(input.getLong());
            }
            return true;
          });
    } catch (IOException e) {
      filter.release();
      throw e;
    }
    isCurrent = true;
    return filter;
  }

  void addHash(long hash) {
    newHashes.add(hash);
  }

  /** Records that the filter in memory is a new one, which only an image can describe. */
  void invalidateRows() {
    isCurrent = false;
  }

  /** Returns whether the hashes take more space, and time to load, than a new image would. */
  boolean hasMoreHashesThanWords(KeyFilter filter) {
    return isCurrent && hashCount > filter.getWordCount();
  }

  /**
   * Writes the changes to a checkpoint file. A retry writes them again.
   *
   * @param filter null deletes the stored copy
   * @return what to run once that file is durable
   */
  Runnable writeChanges(SstFileWriter writer, @Nullable KeyFilter filter, Runnable pacer)
      throws RocksDBException {
    if (filter == null) {
      deleteRows(writer, 0, Math.max(1, rowCount));
      return () -> markDurable(false, 0, 0);
    }
    if (isCurrent) {
      if (!newHashes.isEmpty()) {
        return writeHashes(writer, filter);
      }
      writeHeader(writer, filter, rowCount); // A key can extend a zone and set no bit.
      return () -> {};
    }

    int newRowCount = 1 + (filter.getWordCount() + WORDS_PER_ROW - 1) / WORDS_PER_ROW;
    writeHeader(writer, filter, newRowCount);
    for (int rowNumber = 1; rowNumber < newRowCount; rowNumber++) {
      writer.put(
          encodeRowKey(rowNumber),
          filter.copyWords((rowNumber - 1) * WORDS_PER_ROW, WORDS_PER_ROW));
      pacer.run();
    }
    deleteRows(writer, newRowCount, rowCount);
    return () -> markDurable(true, newRowCount, 0);
  }

  private Runnable writeHashes(SstFileWriter writer, KeyFilter filter) throws RocksDBException {
    ByteBuffer hashes = ByteBuffer.allocate(newHashes.size() * Long.BYTES);
    hashes.asLongBuffer().put(newHashes.elements(), 0, newHashes.size());
    writeHeader(writer, filter, rowCount + 1);
    writer.put(encodeRowKey(rowCount), hashes.array());
    return () -> markDurable(true, rowCount + 1, hashCount + newHashes.size());
  }

  private void writeHeader(SstFileWriter writer, KeyFilter filter, int newRowCount)
      throws RocksDBException {
    ByteBuf header = Wire.createBuffer(64);
    header.writeInt(filter.getWordCount()).writeInt(newRowCount).writeLong(filter.initialBitCount);
    List<KeyZone> zones = filter.zones;
    if (zones != null) {
      ZONES_CODEC.encode(zones, header);
    }
    writer.put(encodeRowKey(0), ByteBufUtil.getBytes(header));
  }

  private void deleteRows(SstFileWriter writer, int firstNumber, int endNumber)
      throws RocksDBException {
    for (int rowNumber = firstNumber; rowNumber < endNumber; rowNumber++) {
      writer.delete(encodeRowKey(rowNumber));
    }
  }

  private void markDurable(boolean hasCopy, int newRowCount, long newHashCount) {
    isCurrent = hasCopy;
    rowCount = newRowCount;
    hashCount = newHashCount;
    newHashes.clear();
    newHashes.trim();
  }
}
