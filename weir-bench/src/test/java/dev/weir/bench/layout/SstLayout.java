package dev.weir.bench.layout;

import dev.weir.core.store.KeyBound;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.KeyRange;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.KeyStateCodec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.BiConsumer;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;
import org.rocksdb.SstFileWriter;

/** The same flushes and merges as {@link SortedRunLayout}, in RocksDB's table files. */
final class SstLayout implements HistoryLayout {
  private record Table(Path file, SstFileReader reader) {
    void deleteFile() throws IOException {
      reader.close();
      Files.delete(file);
    }
  }

  private record Head(byte[] rowKey, SstFileReaderIterator rows) {}

  private final Path directory;
  private final BloomFilter filter = new BloomFilter(10);
  private final CompressionOptions compression = new CompressionOptions().setLevel(1);
  private final Options options =
      new Options()
          .setCompressionType(CompressionType.ZSTD_COMPRESSION)
          .setCompressionOptions(compression)
          .setTableFormatConfig(
              new BlockBasedTableConfig()
                  .setBlockSize(32 << 10)
                  .setNoBlockCache(true)
                  .setFilterPolicy(filter));
  private final EnvOptions environment = new EnvOptions();
  private final ReadOptions readOptions = new ReadOptions();
  private final List<Table> flushedTables = new ArrayList<>();
  private final List<Table> mergedTables = new ArrayList<>();
  private int fileCount;

  SstLayout(Path directory) {
    this.directory = directory;
  }

  private SstFileWriter createWriter() throws RocksDBException {
    var writer = new SstFileWriter(environment, options);
    writer.open(directory.resolve(++fileCount + ".sst").toString());
    return writer;
  }

  private Table finishTable(SstFileWriter writer) throws RocksDBException {
    writer.finish();
    var table = new Table(directory.resolve(fileCount + ".sst"), new SstFileReader(options));
    table.reader().open(table.file().toString());
    return table;
  }

  @Override
  public void flushEntries(List<KeyEntry> entries) throws RocksDBException {
    try (SstFileWriter writer = createWriter()) {
      for (KeyEntry entry : entries) {
        writer.put(
            HistoryLayout.encodeRowKey(KeyBound.below(entry.key())),
            KeyStateCodec.WITH_VALUES.toBytes(entry.state()));
      }
      flushedTables.add(finishTable(writer));
    }
  }

  @Override
  public void closePeriod() throws IOException, RocksDBException {
    var heads =
        new PriorityQueue<Head>(Comparator.comparing(Head::rowKey, Arrays::compareUnsigned));
    for (Table table : flushedTables) {
      SstFileReaderIterator rows = table.reader().newIterator(readOptions);
      rows.seekToFirst();
      heads.add(new Head(rows.key(), rows));
    }
    try (SstFileWriter writer = createWriter()) {
      for (Head head; (head = heads.poll()) != null; ) {
        writer.put(head.rowKey(), head.rows().value());
        head.rows().next();
        if (head.rows().isValid()) {
          heads.add(new Head(head.rows().key(), head.rows()));
        } else {
          head.rows().close();
        }
      }
      mergedTables.add(finishTable(writer));
    }
    for (Table table : flushedTables) {
      table.deleteFile();
    }
    flushedTables.clear();
  }

  private void scanTable(Table table, KeyRange range, BiConsumer<Key, KeyState> consumer) {
    try (SstFileReaderIterator rows = table.reader().newIterator(readOptions)) {
      for (rows.seek(HistoryLayout.encodeRowKey(range.lower())); rows.isValid(); rows.next()) {
        Key key = HistoryLayout.decodeRowKey(rows.key());
        if (!range.contains(key)) {
          break;
        }
        consumer.accept(key, KeyStateCodec.WITH_VALUES.fromBytes(rows.value()));
      }
    }
  }

  @Override
  public void expirePeriod(BiConsumer<Key, KeyState> collector) throws IOException {
    Table table = mergedTables.remove(0);
    scanTable(table, KeyRange.ALL, collector);
    table.deleteFile();
  }

  @Override
  public void readRange(KeyRange range, BiConsumer<Key, byte[]> consumer) {
    for (Table table : mergedTables) {
      scanTable(
          table, range, (key, state) -> consumer.accept(key, state.versions().get(0).value()));
    }
  }

  @Override
  public void close() {
    mergedTables.forEach(table -> table.reader().close());
    readOptions.close();
    environment.close();
    options.close();
    compression.close();
    filter.close();
  }
}
