package dev.weir.storage.run;

import dev.weir.storage.log.FrameFormat;
import dev.weir.storage.log.SegmentFiles;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * A direct-mapped cache of decoded key blocks. It has no lock that a background reader could hold.
 * Segment ids are not reused while the process runs, so no entry is ever stale. Thread-safe.
 */
public final class BlockCache implements BlockSource {
  /** The usual size of a decoded key block. The longest keys take three times as much. */
  private static final int SLOT_BYTES = 32 << 10;

  private record Entry(long address, KeyBlock block) {}

  private final SegmentFiles files;
  private final FrameFormat format;
  private final AtomicReferenceArray<Entry> slots;

  public BlockCache(SegmentFiles files, FrameFormat format, long capacityBytes) {
    this.files = files;
    this.format = format;
    slots = new AtomicReferenceArray<>((int) Math.max(1, capacityBytes / SLOT_BYTES));
  }

  BlockSource createSequentialReader() {
    return new BlockReader(files, format, BlockReader.READ_AHEAD_BYTES);
  }

  @Override
  public byte[] readContent(BlockAddress block) throws IOException {
    return new BlockReader(files, format, 0).readContent(block);
  }

  @Override
  public KeyBlock readKeyBlock(BlockAddress block) throws IOException {
    int slotIndex = Math.floorMod(HashCommon.mix(block.address()), slots.length());
    Entry entry = slots.get(slotIndex);
    if (entry == null || entry.address() != block.address()) {
      entry = new Entry(block.address(), new KeyBlock(readContent(block)));
      slots.set(slotIndex, entry);
    }
    return entry.block();
  }
}
