package dev.weir.core.clock;

/**
 * The timeline tag of a confirmed clock's write: a hash of its issuer, one bit for each silent
 * replica of a direct write, and the bits 10. An unconfirmed timeline's tag is odd.
 *
 * <p>Invariant: two replicas give a direct write the same tag only within a second of hearing each
 * other. A lagging replica's range therefore has no other writes than those with a receipt.
 */
final class IssuerTag {
  private static final int SILENCE_SHIFT = 2;
  private static final int SILENCE_BITS = 0b111 << SILENCE_SHIFT;
  private static final int HASH_SHIFT = 5;

  private IssuerTag() {}

  static int createTag(long issuerHash, int silentReplicaMask) {
    return ((int) issuerHash << HASH_SHIFT)
        | ((silentReplicaMask << SILENCE_SHIFT) & SILENCE_BITS)
        | 2;
  }

  /** Returns the part of {@code tag} on which all recipients of a write agree. */
  static int clearSilentReplicas(int tag) {
    return (tag & 1) == 0 ? tag & ~SILENCE_BITS : tag;
  }
}
