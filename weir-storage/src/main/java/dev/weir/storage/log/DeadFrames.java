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

  /** Frames die in random order, so their bits are set in batches, whose cache misses overlap. */
  private final int[] pendingGranules = new int[32];

  private int pendingCount;

  DeadFrames() {
    this(new BitSet());
  }

  private DeadFrames(BitSet granules) {
    this.granules = granules;
  }

  void setDead(long address, int frameBytes, boolean isDead) {
    if (frameBytes < GRANULE_BYTES) {
      return;
    }
    int granule = Addresses.getOffset(address) / GRANULE_BYTES;
    if (!isDead || pendingCount == pendingGranules.length) {
      flushPendingGranules();
    }
    if (isDead) {
      pendingGranules[pendingCount++] = granule;
    } else if (granules.get(granule)) {
      granules.clear(granule);
    }
  }

  private void flushPendingGranules() {
    while (pendingCount > 0) {
      granules.set(pendingGranules[--pendingCount]);
    }
  }

  public boolean isDead(long address, int frameBytes) {
    flushPendingGranules();
    return frameBytes >= GRANULE_BYTES
        && granules.get(Addresses.getOffset(address) / GRANULE_BYTES);
  }

  DeadFrames copy() {
    flushPendingGranules();
    return new DeadFrames((BitSet) granules.clone());
  }
}
