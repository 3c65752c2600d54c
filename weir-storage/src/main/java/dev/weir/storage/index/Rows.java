package dev.weir.storage.index;

import dev.weir.core.codec.Wire;
import dev.weir.core.store.KeyBound;
import dev.weir.core.store.Store;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.KeyStateCodec;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The rows of the index database. Integers in row keys are big-endian.
 *
 * <pre>
 * 0 partition:u16 runId:i64                            {@link dev.weir.storage.run.StoredRun}
 * 1 partition:u16 orderHash:u64 key                    the key's state, with value locations
 * 2 partition:u16 bucket:i64 generation:i64 number:i32 keys with a version stamped in the bucket
 * 3 partition:u16                                      {@link PartitionSummary}
 * 4                                                    {@link Manifest}
 * 4 0                                                  present unless {@link IndexMigration} is due
 * 5 partition:u16 number:i64                           {@link FilterRows}
 * </pre>
 */
public final class Rows {
  static final byte RUN = 0;
  public static final byte STATE = 1;
  public static final byte WRITE_TIME = 2;
  static final byte PARTITION = 3;
  static final byte[] MANIFEST_KEY = {4};
  static final byte[] FORMAT_KEY = {4, 0};
  static final byte[] FORMAT_VALUE = {2};
  public static final byte FILTER = 5;

  private static final int BUCKET_SHIFT = Long.numberOfTrailingZeros(Store.TIME_INDEX_WIDTH_MS);

  private static final int POSITION_OFFSET = 3;
  private static final int SUFFIX_OFFSET = POSITION_OFFSET + Long.BYTES;

  /** A row of the database. */
  public record Row(byte[] key, byte[] value) {}

  /** The current row of a scan. Each call copies its result out of the database. */
  public interface LazyRow {
    byte[] key();

    byte[] value();
  }

  private Rows() {}

  public static long getBucket(long timeMs) {
    return Math.max(0, timeMs) >> BUCKET_SHIFT;
  }

  /** Returns the first time after {@code bucket}, saturated. */
  public static long getBucketEndMs(long bucket) {
    return bucket >= getBucket(Long.MAX_VALUE) ? Long.MAX_VALUE : (bucket + 1) << BUCKET_SHIFT;
  }

  private static ByteBuffer createKey(byte type, int partitionIndex, int suffixBytes) {
    return ByteBuffer.allocate(POSITION_OFFSET + suffixBytes)
        .put(type)
        .putChar((char) partitionIndex);
  }

  /** Returns the lower bound of the partition's rows of {@code type}. */
  public static byte[] encodePrefix(byte type, int partitionIndex) {
    return createKey(type, partitionIndex, 0).array();
  }

  /**
   * Returns the lower bound of the rows at {@code position}, which is a hash, a bucket or a number.
   */
  public static byte[] encodePrefix(byte type, int partitionIndex, long position) {
    return createKey(type, partitionIndex, Long.BYTES).putLong(position).array();
  }

  /** Returns the lowest row key above {@code rowKey}. */
  public static byte[] getSuccessor(byte[] rowKey) {
    return Arrays.copyOf(rowKey, rowKey.length + 1);
  }

  public static byte[] encodeStateKey(int partitionIndex, Key key) {
    return encodeStateBound(partitionIndex, KeyBound.below(key));
  }

  static byte[] encodeStateBound(int partitionIndex, KeyBound bound) {
    return createKey(STATE, partitionIndex, Long.BYTES + bound.bytes().length)
        .putLong(bound.orderHash())
        .put(bound.bytes())
        .array();
  }

  static byte[] encodeListKey(int partitionIndex, long bucket, long generation, int number) {
    return createKey(WRITE_TIME, partitionIndex, 2 * Long.BYTES + Integer.BYTES)
        .putLong(bucket)
        .putLong(generation)
        .putInt(number)
        .array();
  }

  static int decodePartitionIndex(byte[] rowKey) {
    return ByteBuffer.wrap(rowKey).getChar(1);
  }

  /**
   * Returns the order hash of a state row, the bucket of a key list or the number of a filter row.
   */
  public static long decodePosition(byte[] rowKey) {
    return ByteBuffer.wrap(rowKey).getLong(POSITION_OFFSET);
  }

  public static Key decodeStateKey(byte[] rowKey) {
    return new Key(Arrays.copyOfRange(rowKey, SUFFIX_OFFSET, rowKey.length));
  }

  public static KeyState decodeState(byte[] value) {
    return KeyStateCodec.WITH_LOCATIONS.fromBytes(value);
  }

  public static List<Key> decodeKeyList(byte[] value) {
    var keys = new ArrayList<Key>();
    for (ByteBuf input = Wire.wrapBytes(value); input.isReadable(); ) {
      keys.add(Key.CODEC.decode(input));
    }
    return keys;
  }
}
