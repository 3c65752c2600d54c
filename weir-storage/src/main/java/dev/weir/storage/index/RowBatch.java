package dev.weir.storage.index;

import dev.weir.core.codec.Wire;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/** Row changes in any order, which it sorts for a checkpoint file. No row has an empty value. */
final class RowBatch {
  private static final byte[] DELETED = {};

  private final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
  private final ByteBuf output = Wire.createBuffer(256);
  private long byteCount;

  void put(byte[] key, byte[] value) {
    rows.put(key, value);
    byteCount += key.length + value.length;
  }

  void putEncoded(byte[] key, Consumer<ByteBuf> encoder) {
    encoder.accept(output.clear());
    put(key, ByteBufUtil.getBytes(output));
  }

  void delete(byte[] key) {
    put(key, DELETED);
  }

  long getByteCount() {
    return byteCount;
  }

  void writeRows(SstFileWriter writer, Runnable pacer) throws RocksDBException {
    for (Map.Entry<byte[], byte[]> row : rows.entrySet()) {
      if (row.getValue().length == 0) {
        writer.delete(row.getKey());
      } else {
        writer.put(row.getKey(), row.getValue());
      }
      pacer.run();
    }
  }
}
