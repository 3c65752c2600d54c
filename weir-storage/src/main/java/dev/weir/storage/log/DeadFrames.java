package dev.weir.storage.log;

import java.util.BitSet;

/**
 * Value frames of one segment that the index no longer refers to, so that garbage collection need
 * not look up their keys. It is not stored, and a frame that it does not list may be dead too.
 */
public final class DeadFrames {
  /** Two frames of at least this size never start in one granule. Smaller ones are not listed. */
  private static final int GRANULE_BYTES = 256;

  private final BitSet granules;

  DeadFrames() {
    this(new BitSet());
  }

  private DeadFrames(BitSet granules) {
    this.granules = granules;
  }

  void setDead(long address, int frameBytes, boolean isDead) {
    if (frameBytes >= GRANULE_BYTES) {
      granules.set(Addresses.getOffset(address) / GRANULE_BYTES, isDead);
    }
  }

  public boolean isDead(long address, int frameBytes) {
    return frameBytes >= GRANULE_BYTES
        && granules.get(Addresses.getOffset(address) / GRANULE_BYTES);
  }

  DeadFrames copy() {
    return new DeadFrames((BitSet) granules.clone());
  }
}
