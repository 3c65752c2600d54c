package dev.weir.storage.recovery;

import dev.weir.storage.log.Addresses;
import dev.weir.storage.log.SegmentReader;
import dev.weir.storage.state.RecordFormat;
import dev.weir.storage.state.RecordFormat.Frame;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;

/**
 * Finds the logged deltas that were refused, before a replay reaches them. The replay cannot repeat
 * that decision, which may rest on a record after the delta.
 */
final class RefusalScan {
  private final LongSet refusedAddresses = new LongOpenHashSet();
  private long nextSequence = Long.MAX_VALUE;
  private boolean hasLostCommit;

  /** Reads all intact frames from the position of {@code reader} to the end of its segment. */
  void scanSegment(SegmentReader reader) throws IOException {
    scanFramesAfterDamage(reader);
    while (reader.nextCommit()) {
      hasLostCommit |= reader.getCommitSequence() > nextSequence;
      scanFrames(reader);
      nextSequence = reader.getCommitSequence() + (reader.isCommitComplete() ? 1 : 0);
      scanFramesAfterDamage(reader);
    }
  }

  private void scanFramesAfterDamage(SegmentReader reader) throws IOException {
    while (reader.skipToIntactFrame(RecordFormat::isPayloadPrefix)) {
      scanFrames(reader);
    }
  }

  private void scanFrames(SegmentReader reader) throws IOException {
    for (ByteBuffer payload; (payload = reader.nextFrame()) != null; ) {
      Frame frame = RecordFormat.decodeFrame(payload);
      if (frame.type() == RecordFormat.REFUSAL) {
        refusedAddresses.add(frame.body().getLong());
      }
    }
  }

  /** Returns whether refusals may be missing. A replay of the same commits then reports a loss. */
  boolean hasLostCommit() {
    return hasLostCommit;
  }

  List<Long> listRefusedAddresses(Set<Integer> segmentIds) {
    return refusedAddresses
        .longStream()
        .filter(it -> segmentIds.contains(Addresses.getSegmentId(it)))
        .boxed()
        .toList();
  }

  boolean isRefused(long deltaAddress) {
    return refusedAddresses.contains(deltaAddress);
  }
}
