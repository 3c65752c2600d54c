package dev.weir.storage.index;

import dev.weir.core.version.Key;
import dev.weir.protocol.Slots;
import dev.weir.storage.run.KeyZone;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An off-heap Bloom filter of key hashes. A hash sets 4 bits in the one word that its top bits
 * select, so a probe is one cache miss. One thread adds; another may probe meanwhile, because bits
 * are never cleared. The layout is part of the storage format.
 */
final class KeyFilter {
  private static final int MAX_ZONE_COUNT = 16;

  private final ByteBuf memory;

  /**
   * A view of {@link #memory} whose accesses are short enough for their cache misses to overlap.
   */
  private final ByteBuffer words;

  private final long wordCount;
  private long setBitCount;

  /** The bits that were set when the scan that built this filter finished. */
  long initialBitCount;

  /**
   * Cover every key that has a hash tag, or are null in a filter of format 4. A key that ends in a
   * later time than all stored keys is in none, so it needs no lookup however full the filter is.
   */
  volatile @Nullable List<KeyZone> zones = List.of();

  KeyFilter(int wordCount) {
    int byteCount = wordCount * Long.BYTES;
    this.wordCount = wordCount;
    this.memory = Unpooled.directBuffer(byteCount, byteCount).writeZero(byteCount);
    this.words = memory.nioBuffer();
  }

  private int getOffset(long hash) {
    return (int) (((hash >>> 32) * wordCount) >>> 32) * Long.BYTES;
  }

  /** A shift uses the low 6 bits of its distance. */
  private static long getMask(long hash) {
    return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12) | 1L << (hash >>> 18);
  }

  boolean mayContain(Key key) {
    if ((getMask(key.getHash()) & ~words.getLong(getOffset(key.getHash()))) != 0) {
      return false;
    }
    List<KeyZone> currentZones = zones;
    return currentZones == null || !hasTag(key) || KeyZone.containsKey(currentZones, key);
  }

  private static boolean hasTag(Key key) {
    return Slots.findTagEnd(key.getBytes()) >= 0;
  }

  /** Returns {@code zones} extended by {@code key}. */
  static List<KeyZone> coverKey(List<KeyZone> zones, Key key) {
    return hasTag(key) ? KeyZone.ofKey(key).addTo(zones, MAX_ZONE_COUNT) : zones;
  }

  void addZones(List<KeyZone> addedZones) {
    List<KeyZone> extended = zones;
    if (extended != null) {
      for (KeyZone zone : addedZones) {
        extended = zone.addTo(extended, MAX_ZONE_COUNT);
      }
      zones = extended;
    }
  }

  /** Returns whether the filter changed. */
  boolean addHash(long hash) {
    long word = words.getLong(getOffset(hash));
    long newBits = getMask(hash) & ~word;
    if (newBits != 0) {
      words.putLong(getOffset(hash), word | newBits);
      setBitCount += Long.bitCount(newBits);
    }
    return newBits != 0;
  }

  /** Consumes {@code input} into words that are still zero. */
  void loadWords(int firstWordIndex, ByteBuffer input) {
    for (int offset = firstWordIndex * Long.BYTES; input.hasRemaining(); offset += Long.BYTES) {
      long word = input.getLong();
      words.putLong(offset, word);
      setBitCount += Long.bitCount(word);
    }
  }

  byte[] copyWords(int firstWordIndex, int maxWordCount) {
    int copiedCount = Math.min(maxWordCount, getWordCount() - firstWordIndex);
    return ByteBufUtil.getBytes(memory, firstWordIndex * Long.BYTES, copiedCount * Long.BYTES);
  }

  long getSetBitCount() {
    return setBitCount;
  }

  int getWordCount() {
    return (int) wordCount;
  }

  /** Returns the fraction of bits that are set. */
  double getFill() {
    return (double) setBitCount / (wordCount * Long.SIZE);
  }

  long getByteCount() {
    return wordCount * Long.BYTES;
  }

  void release() {
    words.limit(0); // A later access must throw, not read freed memory.
    memory.release();
  }
}
