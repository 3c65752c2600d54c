package dev.weir.bench.layout;

import dev.weir.core.store.KeyBound;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.KeyRange;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/** One way to store the history of a partition, as {@link LayoutBenchmark} drives it. */
interface HistoryLayout extends AutoCloseable {
  /** Durably adds {@code entries}, which are in key order, to the open period. */
  void flushEntries(List<KeyEntry> entries) throws IOException, RocksDBException;

  /** Closes the open period, and merges its flushes if the layout does that. */
  void closePeriod() throws IOException, RocksDBException;

  /** Removes the oldest period, and passes each of its keys to {@code collector}. */
  void expirePeriod(BiConsumer<Key, KeyState> collector) throws IOException, RocksDBException;

  /** Passes the values of {@code range} to {@code consumer}, with no cached block. */
  void readRange(KeyRange range, BiConsumer<Key, byte[]> consumer)
      throws IOException, RocksDBException;

  @Override
  void close() throws IOException;

  static byte[] encodeRowKey(KeyBound bound) {
    return ByteBuffer.allocate(Long.BYTES + bound.bytes().length)
        .putLong(bound.orderHash())
        .put(bound.bytes())
        .array();
  }

  static Key decodeRowKey(byte[] rowKey) {
    return new Key(Arrays.copyOfRange(rowKey, Long.BYTES, rowKey.length));
  }

  /** Passes the rows of {@code range} to {@code consumer}. */
  static void scanRows(RocksIterator rows, KeyRange range, RowConsumer consumer)
      throws IOException, RocksDBException {
    for (rows.seek(encodeRowKey(range.lower())); rows.isValid(); rows.next()) {
      Key key = decodeRowKey(rows.key());
      if (!range.contains(key)) {
        break;
      }
      consumer.acceptRow(key, rows.value());
    }
    rows.status();
  }

  /** Receives rows, and may do I/O. */
  interface RowConsumer {
    void acceptRow(Key key, byte[] value) throws IOException, RocksDBException;
  }
}
