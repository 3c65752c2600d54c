package dev.weir.storage.run;

import dev.weir.core.version.Key;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.ByteBuffer;

/**
 * The Bloom filter of a run's key hashes: 64-bit words, in one of which a hash sets 5 bits. About
 * 1% of absent keys pass. Immutable.
 */
final class RunFilter {
  private static final int BITS_PER_KEY = 12;

  private final ByteBuffer words;

  RunFilter(byte[] content) {
    words = ByteBuffer.wrap(content);
  }

  static byte[] encodeHashes(LongList hashes) {
    var words = ByteBuffer.allocate((hashes.size() * BITS_PER_KEY / Long.SIZE + 1) * Long.BYTES);
    for (int i = 0; i < hashes.size(); i++) {
      long hash = remixHash(hashes.getLong(i));
      int offset = getOffset(words, hash);
      words.putLong(offset, words.getLong(offset) | getMask(hash));
    }
    return words.array();
  }

  /** Makes the false positives independent of those of the partition's filter. */
  private static long remixHash(long keyHash) {
    return HashCommon.mix(keyHash);
  }

  private static int getOffset(ByteBuffer words, long hash) {
    return (int) (((hash >>> 32) * (words.capacity() / Long.BYTES)) >>> 32) * Long.BYTES;
  }

  /** A shift uses the low 6 bits of its distance. */
  private static long getMask(long hash) {
    return 1L << hash
        | 1L << (hash >>> 6)
        | 1L << (hash >>> 12)
        | 1L << (hash >>> 18)
        | 1L << (hash >>> 24);
  }

  boolean mayContain(Key key) {
    long hash = remixHash(key.getHash());
    return (getMask(hash) & ~words.getLong(getOffset(words, hash))) == 0;
  }
}
