package dev.weir.protocol;

import com.dynatrace.hash4j.hashing.Hashing;

/** Maps keys to slots as Redis Cluster does, so that stock cluster clients route to a replica. */
public final class Slots {
  public static final int SLOT_COUNT = 16_384;

  private static final int CRC16_XMODEM_POLYNOMIAL = 0x1021;
  private static final char[] CRC16_TABLE = buildCrc16Table();

  private Slots() {}

  /** Returns the slot of {@code key}. Of a key with a hash tag, only the tag is hashed. */
  public static int getSlot(byte[] key) {
    int tagEnd = findTagEnd(key);
    int crc =
        tagEnd < 0
            ? computeCrc16(key, 0, key.length)
            : computeCrc16(key, findTagStart(key), tagEnd);
    return crc & (SLOT_COUNT - 1);
  }

  /**
   * Returns which of {@code shardCount} equal ranges of consecutive slots has {@code key}, from 0.
   * Such a range has few replicas, so a client that writes only its keys sends large batches.
   *
   * @throws IllegalArgumentException unless {@code shardCount} is from 1 to {@link #SLOT_COUNT}
   */
  public static int getShardIndex(byte[] key, int shardCount) {
    if (shardCount < 1 || shardCount > SLOT_COUNT) {
      throw new IllegalArgumentException(
          "shardCount=" + shardCount + " is outside 1.." + SLOT_COUNT);
    }
    return getSlot(key) * shardCount / SLOT_COUNT;
  }

  /** Returns a hash of the hash tag of {@code key}, or of the whole key if it has none. */
  public static long hashTag(byte[] key) {
    int tagEnd = findTagEnd(key);
    int start = tagEnd < 0 ? 0 : findTagStart(key);
    return Hashing.xxh3_64()
        .hashBytesToLong(key, start, (tagEnd < 0 ? key.length : tagEnd) - start);
  }

  /** Returns the index of the first byte of the hash tag, for a {@code key} that has one. */
  public static int findTagStart(byte[] key) {
    return findByte(key, 0, '{') + 1;
  }

  /**
   * Returns the index of the brace that closes the hash tag of {@code key}, or -1. A hash tag is
   * one or more bytes between the first opening brace and the next closing brace.
   */
  public static int findTagEnd(byte[] key) {
    int start = findTagStart(key);
    int end = findByte(key, start, '}');
    return end < key.length && end > start ? end : -1;
  }

  /** Returns an index of at least {@code bytes.length} if {@code target} is absent. */
  private static int findByte(byte[] bytes, int fromIndex, char target) {
    int index = fromIndex;
    while (index < bytes.length && bytes[index] != target) {
      index++;
    }
    return index;
  }

  private static int computeCrc16(byte[] bytes, int fromIndex, int toIndex) {
    int crc = 0;
    for (int index = fromIndex; index < toIndex; index++) {
      crc = (crc << 8) ^ CRC16_TABLE[((crc >>> 8) ^ bytes[index]) & 0xff];
    }
    return crc & 0xffff;
  }

  private static char[] buildCrc16Table() {
    char[] table = new char[256];
    for (int index = 0; index < table.length; index++) {
      int crc = index << 8;
      for (int bit = 0; bit < 8; bit++) {
        crc = (crc & 0x8000) == 0 ? crc << 1 : (crc << 1) ^ CRC16_XMODEM_POLYNOMIAL;
      }
      table[index] = (char) crc;
    }
    return table;
  }
}
