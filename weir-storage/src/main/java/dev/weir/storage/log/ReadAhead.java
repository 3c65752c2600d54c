package dev.weir.storage.log;

import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Turns repair's many small reads of one region of a segment into one large read. The values that a
 * replica missed are adjacent on disk, but are fetched partition by partition, so the region is
 * kept in the operating system's page cache in between. Blocking and thread-safe.
 *
 * <p>That cache can be stale, because commits use direct I/O. Only a frame that passes its checksum
 * is returned, and a failure here is no evidence of corruption.
 */
public final class ReadAhead {
  private static final int REGION_BYTES = 128 << 10;

  /** These reads cost about as much as the region, which bounds the waste on scattered values. */
  static final int DIRECT_READ_COUNT = 3;

  /** Tracks up to 8 GiB of regions. A collision restarts a region's count. */
  private static final int SLOT_BITS = 16;

  private final SegmentFiles files;
  private final FrameFormat format;

  /** A region's address, plus its number of reads in the low bits. */
  private final AtomicLongArray slots = new AtomicLongArray(1 << SLOT_BITS);

  private final ThreadLocal<ByteBuffer> regionBuffers =
      ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(REGION_BYTES));

  public ReadAhead(SegmentFiles files, FrameFormat format) {
    this.files = files;
    this.format = format;
  }

  /** Returns whether {@code frame} now holds the valid frame of {@code address}. */
  public boolean tryReadFrame(long address, byte[] frame) throws IOException {
    long regionAddress = address & -REGION_BYTES;
    long earlierReadCount = countRead(regionAddress);
    if (earlierReadCount < DIRECT_READ_COUNT || frame.length > REGION_BYTES) {
      return false;
    }
    try (FileChannel channel = FileChannel.open(files.getPath(Addresses.getSegmentId(address)))) {
      if (earlierReadCount == DIRECT_READ_COUNT) {
        channel.read(regionBuffers.get().clear(), Addresses.getOffset(regionAddress));
      }
      channel.read(ByteBuffer.wrap(frame), Addresses.getOffset(address));
    } catch (NoSuchFileException e) {
      return false;
    }
    return format.isValid(address, ByteBuffer.wrap(frame));
  }

  /** Returns the region's earlier reads, up to one more than {@link #DIRECT_READ_COUNT}. */
  private long countRead(long regionAddress) {
    int slotIndex = (int) (HashCommon.murmurHash3(regionAddress) >>> (Long.SIZE - SLOT_BITS));
    long previous =
        slots.getAndUpdate(
            slotIndex,
            slot ->
                regionAddress + Math.min(getReadCount(slot, regionAddress), DIRECT_READ_COUNT) + 1);
    return getReadCount(previous, regionAddress);
  }

  private static long getReadCount(long slot, long regionAddress) {
    return (slot & -REGION_BYTES) == regionAddress ? slot - regionAddress : 0;
  }
}
