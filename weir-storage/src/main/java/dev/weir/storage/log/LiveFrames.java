package dev.weir.storage.log;

import it.unimi.dsi.fastutil.chars.CharArrays;
import java.util.BitSet;

/**
 * Where the value frames that the index refers to start in one segment, so that garbage collection
 * reads only those parts. It is not stored.
 *
 * <p>Invariant: every live frame starts in a live granule. A dead frame may too.
 */
public final class LiveFrames {
  public static final int GRANULE_BYTES = 256;

  public static final int NO_OFFSET = -1;

  private BitSet granules = new BitSet();

  /** Granules in which two live frames have started. They stay live. */
  private BitSet sharedGranules = new BitSet();

  /** By block: the bytes from the start of its first value frame to its end, or 0. */
  private char[] tailBytesByBlock = {};

  /**
   * Frames die in random order, so their bits are cleared in batches, whose cache misses overlap.
   */
  private final int[] deadGranules = new int[32];

  private int deadCount;

  void addFrame(int offset) {
    clearDeadGranules();
    if (granules.get(offset / GRANULE_BYTES)) {
      sharedGranules.set(offset / GRANULE_BYTES);
    }
    granules.set(offset / GRANULE_BYTES);
    int block = offset / Addresses.BLOCK_BYTES;
    tailBytesByBlock = CharArrays.grow(tailBytesByBlock, block + 1);
    int tailBytes = Addresses.BLOCK_BYTES - offset % Addresses.BLOCK_BYTES;
    tailBytesByBlock[block] = (char) Math.max(tailBytesByBlock[block], tailBytes);
  }

  void removeFrame(int offset) {
    if (deadCount == deadGranules.length) {
      clearDeadGranules();
    }
    deadGranules[deadCount++] = offset / GRANULE_BYTES;
  }

  /** As {@link #removeFrame}, for the frames that start in {@code deadFrameGranules}. */
  void removeFrames(BitSet deadFrameGranules) {
    granules.andNot(deadFrameGranules);
    granules.or(sharedGranules);
  }

  private void clearDeadGranules() {
    while (deadCount > 0) {
      int granule = deadGranules[--deadCount];
      granules.set(granule, sharedGranules.get(granule));
    }
  }

  /** Returns the offset of the first live granule that ends after {@code offset}, if any. */
  public int findLiveGranule(int offset) {
    clearDeadGranules();
    int granule = granules.nextSetBit(offset / GRANULE_BYTES);
    return granule < 0 ? NO_OFFSET : granule * GRANULE_BYTES;
  }

  /** Returns the offset of the first value frame in the block of a live granule. */
  public int getFirstFrameOffset(int granuleOffset) {
    int block = granuleOffset / Addresses.BLOCK_BYTES;
    return (block + 1) * Addresses.BLOCK_BYTES - tailBytesByBlock[block];
  }

  LiveFrames copy() {
    clearDeadGranules();
    var copy = new LiveFrames();
    copy.granules = (BitSet) granules.clone();
    copy.sharedGranules = (BitSet) sharedGranules.clone();
    copy.tailBytesByBlock = tailBytesByBlock.clone();
    return copy;
  }
}
