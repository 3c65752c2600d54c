package dev.weir.bench.history;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.weir.protocol.Slots;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * One worker's vehicles, and the keys and values derived from them. Immutable.
 *
 * <p>Every key of a vehicle has the vehicle id as its hash tag. A value is 8 bytes of masked write
 * index followed by a pseudo-random stream seeded from the key and that index, so it identifies its
 * write and can be verified without being stored. The key contains the run id.
 */
public final class KeySpace {
  public static final int MIN_VALUE_SIZE = 16;
  private static final int INDEX_DIGIT_COUNT = 10;

  private final String keyPrefix;
  private final int valueSize;
  private final int[] vehicleIds;
  private final char[] slots;

  public KeySpace(String runId, int[] vehicleIds, int valueSize) {
    keyPrefix = "bench:" + runId + ":{";
    this.valueSize = valueSize;
    this.vehicleIds = vehicleIds.clone();
    slots = new char[vehicleIds.length];
    for (int index = 0; index < slots.length; index++) {
      slots[index] = (char) computeSlot(vehicleIds[index]);
    }
  }

  public static int computeSlot(int vehicleId) {
    return Slots.getSlot(Integer.toString(vehicleId).getBytes(US_ASCII));
  }

  public int getValueSize() {
    return valueSize;
  }

  public int getVehicleCount() {
    return vehicleIds.length;
  }

  public int getSlot(int vehicleIndex) {
    return slots[vehicleIndex];
  }

  /** {@code writeIndex} is part of a {@link KeyKind#HISTORY} key only. */
  public byte[] getKey(KeyKind kind, int vehicleIndex, long writeIndex) {
    int id = vehicleIds[vehicleIndex];
    String key =
        switch (kind) {
          case LATEST -> keyPrefix + id + "}:latest";
          case HISTORY -> keyPrefix + id + "}:" + formatIndex(writeIndex);
          case SHARED -> keyPrefix + id + "}:shared";
        };
    return key.getBytes(US_ASCII);
  }

  /** A fixed width makes byte order the write order, as a range read needs. */
  private static String formatIndex(long writeIndex) {
    String digits = Long.toString(writeIndex);
    return "0".repeat(Math.max(0, INDEX_DIGIT_COUNT - digits.length())) + digits;
  }

  public String getWriter(int vehicleIndex) {
    return "v" + vehicleIds[vehicleIndex];
  }

  public byte[] createValue(byte[] key, long writeIndex) {
    long keyHash = hashKey(key);
    ByteBuffer value = ByteBuffer.allocate(valueSize).putLong(writeIndex ^ keyHash);
    SplittableRandom random = new SplittableRandom(HashCommon.murmurHash3(keyHash + writeIndex));
    // SplittableRandom.nextBytes stores one byte at a time.
    while (value.remaining() >= Long.BYTES) {
      value.putLong(random.nextLong());
    }
    while (value.hasRemaining()) {
      value.put((byte) random.nextInt());
    }
    return value.array();
  }

  /** Returns the write index in {@code value}, or -1 if it is not an intact value of this key. */
  long decodeWriteIndex(byte[] key, byte[] value) {
    if (value.length != valueSize) {
      return -1;
    }
    long writeIndex = ByteBuffer.wrap(value).getLong() ^ hashKey(key);
    return writeIndex >= 0 && Arrays.equals(value, createValue(key, writeIndex)) ? writeIndex : -1;
  }

  private static long hashKey(byte[] key) {
    return Hashing.komihash5_0().hashBytesToLong(key);
  }
}
