package dev.weir.storage.index;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;

/**
 * An off-heap Bloom filter of key hashes. A hash sets 4 bits in the one word that its top bits
 * select, so a probe is one cache miss. One thread adds; another may probe meanwhile, because bits
 * are never cleared. The layout is part of the storage format.
 */
final class KeyFilter {
  private final ByteBuf memory;

  /**
   * A view of {@link #memory} whose accesses are short enough for their cache misses to overlap.
   */
  private final ByteBuffer words;

  private final long wordCount;
  private long setBitCount;

  /** The bits that were set when the scan that built this filter finished. */
  long initialBitCount;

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

  boolean mayContain(long hash) {
    return (getMask(hash) & ~words.getLong(getOffset(hash))) == 0;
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
