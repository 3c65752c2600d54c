package dev.weir.storage;

import dev.weir.storage.log.SegmentFiles;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;

/** The files and tails of segments that neither the checkpoint nor the replayed log refers to. */
final class UnreferencedValues {
  private final IntList segmentIds = new IntArrayList();
  private final Int2LongMap knownBytesBySegmentId = new Int2LongOpenHashMap();

  void addSegment(int segmentId) {
    segmentIds.add(segmentId);
  }

  void addTail(int segmentId, long knownBytes) {
    knownBytesBySegmentId.put(segmentId, knownBytes);
  }

  /** Blocks. */
  void discardValues(SegmentFiles files) throws IOException {
    for (int segmentId : segmentIds) {
      files.removeSegment(segmentId, false);
    }
    for (Int2LongMap.Entry tail : knownBytesBySegmentId.int2LongEntrySet()) {
      files.truncateSegment(tail.getIntKey(), tail.getLongValue());
    }
  }
}
