package dev.weir.core.version;

/**
 * Identifies one stamped write on every replica. It omits the dot's origin and the horizon, which a
 * merge can change.
 */
public final class WriteFingerprint {
  private WriteFingerprint() {}

  public static long computeFingerprint(long keyHash, Version version) {
    Dot dot = version.dot();
    long dotHash =
        Key.HASHER.hashLongLongLongToLong(
            keyHash, Key.HASHER.hashBytesToLong(dot.actor().id()), dot.getHash());
    return Key.HASHER.hashLongLongLongToLong(dotHash, version.timestampMs(), version.expiresAtMs());
  }
}
