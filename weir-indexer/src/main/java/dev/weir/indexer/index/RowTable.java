package dev.weir.indexer.index;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.weir.protocol.Slots;
import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenCustomHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The reports of all keys, in arrays. A key keeps its row until it is removed. An update stores no
 * reference, so the collector's pauses do not grow with the rate (journal/spatial-index.md).
 *
 * <p>Invariant: a free row has the position NaN, which no box contains. Thread ownership: as for
 * the lock of {@link SpatialIndex}.
 */
public final class RowTable {
  static final int NO_ROW = -1;

  private static final int INITIAL_CAPACITY = 1024;
  private static final int TIMESTAMP_OFFSET = 0;
  private static final int WRITER_OFFSET = 1;
  private static final int SEQUENCE_OFFSET = 2;
  private static final int EXPIRY_OFFSET = 3;
  private static final int VERSION_WORD_COUNT = 4;
  private static final byte[] NO_BYTES = {};

  /** Sequential ids collide under {@link Arrays#hashCode}. */
  public static final Hash.Strategy<byte[]> KEY_STRATEGY =
      new Hash.Strategy<>() {
        @Override
        public int hashCode(byte[] key) {
          return (int) Hashing.komihash5_0().hashBytesToLong(key);
        }

        @Override
        public boolean equals(byte[] first, byte[] second) {
          return Arrays.equals(first, second);
        }
      };

  private final ToLongFunction<byte[]> hasher;

  /** Unlike a map of keys, it reads no other key during a lookup, and none when it grows. */
  private final Long2IntMap rowsByHash = new Long2IntOpenHashMap();

  /** The keys whose hash another key had when they were added. */
  private final Object2IntMap<byte[]> collidingRows =
      new Object2IntOpenCustomHashMap<>(KEY_STRATEGY);

  private final Int2ObjectMap<Report> successors = new Int2ObjectOpenHashMap<>();
  private final IntArrayList freeRows = new IntArrayList();
  private byte[][] keys = new byte[INITIAL_CAPACITY][];
  private byte[][] fields = new byte[INITIAL_CAPACITY][];
  private double[] positions = new double[2 * INITIAL_CAPACITY];
  private long[] versions = new long[VERSION_WORD_COUNT * INITIAL_CAPACITY];
  private char[] slots = new char[INITIAL_CAPACITY];
  private int rowLimit;

  RowTable(ToLongFunction<byte[]> hasher) {
    this.hasher = hasher;
    rowsByHash.defaultReturnValue(NO_ROW);
    collidingRows.defaultReturnValue(NO_ROW);
  }

  int findRow(byte[] key) {
    int row = rowsByHash.get(hasher.applyAsLong(key));
    return row != NO_ROW && Arrays.equals(keys[row], key) ? row : collidingRows.getInt(key);
  }

  /**
   * Loads the memory of these keys' rows into the cache. Each loop has independent loads, so their
   * misses overlap. The caller must use the result, or the compiler would remove the loads.
   */
  long prefetchRows(List<SpatialIndex.Update> updates) {
    long[] hashes = updates.stream().mapToLong(it -> hasher.applyAsLong(it.key())).toArray();
    int[] rows = new int[hashes.length];
    for (int index = 0; index < rows.length; index++) {
      rows[index] = rowsByHash.get(hashes[index]);
    }
    long sum = 0;
    for (int row : rows) {
      if (row != NO_ROW) {
        sum += keys[row].length + fields[row].length + getTimestampMs(row) + getExpiryMs(row);
        sum += (long) getLongitude(row);
      }
    }
    return sum;
  }

  int getKeyCount() {
    return rowLimit - freeRows.size();
  }

  /** Returns a number above all rows. */
  int getRowLimit() {
    return rowLimit;
  }

  /** The caller must then {@link #setReport}. */
  int addRow(byte[] key) {
    int row = freeRows.isEmpty() ? rowLimit++ : freeRows.popInt();
    if (row == keys.length) {
      int capacity = row + row / 2;
      keys = Arrays.copyOf(keys, capacity);
      fields = Arrays.copyOf(fields, capacity);
      positions = Arrays.copyOf(positions, 2 * capacity);
      versions = Arrays.copyOf(versions, VERSION_WORD_COUNT * capacity);
      slots = Arrays.copyOf(slots, capacity);
    }
    keys[row] = key;
    fields[row] = NO_BYTES;
    slots[row] = (char) Slots.getSlot(key);
    if (rowsByHash.putIfAbsent(hasher.applyAsLong(key), row) != NO_ROW) {
      collidingRows.put(key, row);
    }
    return row;
  }

  void removeRow(int row) {
    if (!rowsByHash.remove(hasher.applyAsLong(keys[row]), row)) {
      collidingRows.removeInt(keys[row]);
    }
    successors.remove(row);
    keys[row] = NO_BYTES;
    fields[row] = NO_BYTES;
    Arrays.fill(positions, 2 * row, 2 * row + 2, Double.NaN);
    versions[VERSION_WORD_COUNT * row + EXPIRY_OFFSET] = Long.MAX_VALUE;
    freeRows.add(row);
  }

  boolean isFree(int row) {
    return Double.isNaN(getLongitude(row));
  }

  void setReport(int row, Report report) {
    positions[2 * row] = report.longitude();
    positions[2 * row + 1] = report.latitude();
    int index = VERSION_WORD_COUNT * row;
    versions[index + TIMESTAMP_OFFSET] = report.timestampMs();
    versions[index + WRITER_OFFSET] = report.writerHash();
    versions[index + SEQUENCE_OFFSET] = report.sequence();
    versions[index + EXPIRY_OFFSET] = report.expiresAtMs();
    byte[] values = report.fields();
    if (values.length > fields[row].length) {
      // The heap aligns arrays anyway, and the next value may have one more digit.
      fields[row] = new byte[(values.length | (Long.BYTES - 1)) + 1];
    }
    System.arraycopy(values, 0, fields[row], 0, values.length);
    if (report.successor() != null) {
      successors.put(row, report.successor());
    } else {
      successors.remove(row);
    }
  }

  /**
   * Returns whether the row has a later write of the same writer. A lower sequence with a later
   * timestamp is a restarted one.
   */
  boolean hasLaterReport(int row, Report report) {
    int index = VERSION_WORD_COUNT * row;
    return report.writerHash() == versions[index + WRITER_OFFSET]
        && report.sequence() < versions[index + SEQUENCE_OFFSET]
        && report.timestampMs() <= versions[index + TIMESTAMP_OFFSET];
  }

  /** Returns the table's own array, which never changes. */
  public byte[] getKey(int row) {
    return keys[row];
  }

  public double getLongitude(int row) {
    return positions[2 * row];
  }

  public double getLatitude(int row) {
    return positions[2 * row + 1];
  }

  public Match copyRow(int row) {
    return new Match(
        keys[row], getLongitude(row), getLatitude(row), fields[row].clone(), getTimestampMs(row));
  }

  long getTimestampMs(int row) {
    return versions[VERSION_WORD_COUNT * row + TIMESTAMP_OFFSET];
  }

  long getExpiryMs(int row) {
    return versions[VERSION_WORD_COUNT * row + EXPIRY_OFFSET];
  }

  @Nullable Report findSuccessor(int row) {
    return successors.get(row);
  }

  byte[] getFields(int row) {
    return fields[row];
  }

  int getSlot(int row) {
    return slots[row];
  }
}
