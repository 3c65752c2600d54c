package dev.weir.storage.recovery;

import dev.weir.core.runtime.Futures;
import dev.weir.storage.io.ChecksummedFile;
import dev.weir.storage.state.DataLossTracker;
import dev.weir.storage.state.StoreResources;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/**
 * Keeps the ids of damaged segments across a restart, after which only the scrub would find them
 * again. An id stays until its segment is removed, because a crash can undo a sweep. Event loop
 * only.
 */
public final class DamagedSegmentsFile {
  private final StoreResources resources;
  private final DataLossTracker dataLoss;
  private final Path file;
  private IntSet savedIds;
  private boolean isWriting;

  /** Blocks. Adds the saved segments that have live values to those of {@code dataLoss}. */
  public DamagedSegmentsFile(StoreResources resources, DataLossTracker dataLoss) {
    this.resources = resources;
    this.dataLoss = dataLoss;
    file = resources.directory.resolve("damaged-segments");
    savedIds = readIds();
    savedIds
        .intStream()
        .filter(segmentId -> resources.segments.getLiveBytes(segmentId) > 0)
        .forEach(dataLoss.damagedSegmentIds::add);
  }

  private IntSet readIds() {
    try {
      var content = ByteBuffer.wrap(ChecksummedFile.readContent(file)).asIntBuffer();
      int[] ids = new int[content.remaining()];
      content.get(ids);
      return new IntOpenHashSet(ids);
    } catch (IOException e) {
      return IntSet.of();
    }
  }

  /** The next call repeats a failed write. */
  public void saveIfChanged() {
    var ids = new IntOpenHashSet(savedIds);
    ids.addAll(dataLoss.damagedSegmentIds);
    ids.removeIf((int segmentId) -> !resources.segments.hasSegment(segmentId));
    if (isWriting || ids.equals(savedIds)) {
      return;
    }
    isWriting = true;
    ByteBuffer content = ByteBuffer.allocate(Integer.BYTES * ids.size());
    content.asIntBuffer().put(ids.toIntArray());
    Futures.detachFuture(
        resources.loop,
        resources
            .fileThread
            .run(() -> ChecksummedFile.replaceContent(file, content.array()))
            .handle(
                (unused, failure) -> {
                  isWriting = false;
                  savedIds = failure == null ? ids : savedIds;
                  return null;
                }));
  }
}
