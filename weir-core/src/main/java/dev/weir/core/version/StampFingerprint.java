package dev.weir.core.version;

/**
 * Separates writes with one stamp without their keys. The high bits are the stamp, so fingerprints
 * sort by it. The low bits are a hash of the dot without its origin, which a replica may change.
 */
public final class StampFingerprint {
  private static final int HASH_BITS = 20;

  private StampFingerprint() {}

  public static long computeFingerprint(Version version) {
    Dot dot = version.dot();
    long hash = Key.HASHER.hashBytesToLong(dot.actor().id()) ^ dot.getHash();
    return (version.timestampMs() << HASH_BITS) | (hash >>> (Long.SIZE - HASH_BITS));
  }

  public static long getStampMs(long fingerprint) {
    return fingerprint >>> HASH_BITS;
  }
}
