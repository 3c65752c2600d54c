package dev.weir.bench.layout;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import dev.weir.core.codec.Wire;
import dev.weir.core.runtime.Futures;
import dev.weir.core.store.KeyBound;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.KeyRange;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.KeyStateCodec;
import dev.weir.storage.io.DiskFaults;
import dev.weir.storage.log.Addresses;
import dev.weir.storage.log.DirectIo;
import dev.weir.storage.log.FrameFormat;
import dev.weir.storage.log.SegmentFiles;
import dev.weir.storage.log.SegmentWriter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompactionOptionsUniversal;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.EnvOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SstFileWriter;

/** Values in compressed blocks that are never merged, and one index row for each key. */
final class IndexedBlockLayout implements HistoryLayout {
  private static final FrameFormat FORMAT = new FrameFormat(1);
  private static final int VALUES_PER_BLOCK = 32;

  /** A row starts with {@code address:i64 compressedBytes:i32 contentBytes:i32 offset:i32}. */
  private static final int REFERENCE_BYTES = 20;

  private final Path checkpointFile;
  private final SegmentFiles files;
  private final BloomFilter filter = new BloomFilter(10);
  private final CompactionOptionsUniversal compaction =
      new CompactionOptionsUniversal()
          .setSizeRatio(30)
          .setMinMergeWidth(4)
          .setMaxSizeAmplificationPercent(50);
  private final Options options =
      new Options()
          .setCreateIfMissing(true)
          .setCompactionStyle(CompactionStyle.UNIVERSAL)
          .setCompactionOptionsUniversal(compaction)
          .setLevel0FileNumCompactionTrigger(10)
          .setNumLevels(20)
          .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
          .setCompressionType(CompressionType.LZ4_COMPRESSION)
          .setTableFormatConfig(
              new BlockBasedTableConfig().setNoBlockCache(true).setFilterPolicy(filter));
  private final EnvOptions environment = new EnvOptions();
  private final ZstdCompressCtx compressor = new ZstdCompressCtx().setLevel(1);
  private final ZstdDecompressCtx decompressor = new ZstdDecompressCtx();
  private final RocksDB index;
  private SegmentWriter segment;
  private int oldestSegmentId = 1;

  IndexedBlockLayout(Path directory) throws IOException, RocksDBException {
    checkpointFile = directory.resolve("checkpoint.sst");
    files = new SegmentFiles(directory, DirectIo.createOpener(directory), new DiskFaults());
    index = RocksDB.open(options, directory.resolve("index").toString());
    segment = new SegmentWriter(files, FORMAT, oldestSegmentId);
  }

  private SstFileWriter createWriter() throws RocksDBException {
    var writer = new SstFileWriter(environment, options);
    writer.open(checkpointFile.toString());
    return writer;
  }

  private void ingestRows(SstFileWriter writer) throws RocksDBException {
    writer.finish();
    try (var ingestion = new IngestExternalFileOptions()) {
      index.ingestExternalFile(List.of(checkpointFile.toString()), ingestion.setMoveFiles(true));
    }
  }

  @Override
  public void flushEntries(List<KeyEntry> entries) throws IOException, RocksDBException {
    try (SstFileWriter writer = createWriter()) {
      for (List<KeyEntry> block : Futures.splitList(entries, VALUES_PER_BLOCK)) {
        writeBlock(block, writer);
      }
      segment.syncFrames();
      ingestRows(writer);
    }
  }

  private void writeBlock(List<KeyEntry> entries, SstFileWriter writer)
      throws IOException, RocksDBException {
    var content =
        ByteBuffer.allocate(
            (int) entries.stream().mapToLong(entry -> entry.state().getValueBytes()).sum());
    entries.forEach(entry -> content.put(entry.state().versions().get(0).value()));
    byte[] compressed = compressor.compress(content.array());
    long address = segment.appendFrame(output -> output.writeBytes(compressed));
    ByteBuf row = Wire.createBuffer(128);
    int offset = 0;
    for (KeyEntry entry : entries) {
      row.clear().writeLong(address).writeInt(compressed.length).writeInt(content.capacity());
      KeyStateCodec.METADATA.encode(entry.state(), row.writeInt(offset));
      writer.put(
          HistoryLayout.encodeRowKey(KeyBound.below(entry.key())), ByteBufUtil.getBytes(row));
      offset += (int) entry.state().getValueBytes();
    }
  }

  private static KeyState decodeState(byte[] row) {
    return KeyStateCodec.METADATA.decode(Wire.wrapBytes(row).skipBytes(REFERENCE_BYTES));
  }

  @Override
  public void closePeriod() {
    segment = new SegmentWriter(files, FORMAT, segment.getSegmentId() + Addresses.ID_STEP);
  }

  @Override
  public void expirePeriod(BiConsumer<Key, KeyState> collector)
      throws IOException, RocksDBException {
    try (SstFileWriter writer = createWriter();
        RocksIterator rows = index.newIterator()) {
      HistoryLayout.scanRows(
          rows,
          KeyRange.ALL,
          (key, row) -> {
            if (Addresses.getSegmentId(ByteBuffer.wrap(row).getLong()) == oldestSegmentId) {
              collector.accept(key, decodeState(row));
              writer.delete(HistoryLayout.encodeRowKey(KeyBound.below(key)));
            }
          });
      ingestRows(writer);
    }
    files.removeSegment(oldestSegmentId, false);
    oldestSegmentId += Addresses.ID_STEP;
  }

  @Override
  public void readRange(KeyRange range, BiConsumer<Key, byte[]> consumer)
      throws IOException, RocksDBException {
    var contentByAddress = new Long2ObjectLinkedOpenHashMap<byte[]>();
    try (RocksIterator rows = index.newIterator()) {
      HistoryLayout.scanRows(
          rows,
          range,
          (key, row) -> {
            ByteBuffer reference = ByteBuffer.wrap(row);
            long address = reference.getLong();
            int compressedBytes = reference.getInt();
            int contentBytes = reference.getInt();
            int offset = reference.getInt();
            if (!contentByAddress.containsKey(address)) {
              byte[] compressed = new byte[compressedBytes];
              files.readBytes(
                  address + FrameFormat.FRAME_HEADER_BYTES, compressed, compressedBytes);
              contentByAddress.put(address, decompressor.decompress(compressed, contentBytes));
            }
            int endOffset = offset + (int) decodeState(row).getValueBytes();
            consumer.accept(
                key, Arrays.copyOfRange(contentByAddress.get(address), offset, endOffset));
            if (contentByAddress.size() > 1024) {
              contentByAddress.removeFirst();
            }
          });
    }
  }

  @Override
  public void close() throws IOException {
    index.close();
    compressor.close();
    decompressor.close();
    environment.close();
    options.close();
    compaction.close();
    filter.close();
    files.close();
  }
}
