package dev.weir.core.replica;

import dev.weir.core.net.NodeId;
import dev.weir.core.store.WriteRule;
import dev.weir.core.version.KeyState;
import java.util.List;

/** One replica's state of a key, in a quorum. {@link CopyTimes#isCompleteToWatermark} holds. */
public record ReplicaCopy(NodeId node, KeyState state, CopyTimes times) {
  /**
   * Merges the copies as of their highest watermark. A plain merge would let a tombstone that one
   * has not collected hide a restarted sequence, and would show a value whose tombstone another has
   * collected.
   */
  public static KeyState mergeCopies(List<ReplicaCopy> copies) {
    long watermarkMs = 0;
    for (ReplicaCopy copy : copies) {
      watermarkMs = Math.max(watermarkMs, copy.times.watermarkMs());
    }
    KeyState merged = KeyState.EMPTY;
    for (ReplicaCopy copy : copies) {
      if (copy.times.completeMs() >= watermarkMs) {
        merged = merged.merge(copy.state.collect(watermarkMs));
      }
    }
    for (ReplicaCopy copy : copies) {
      if (copy.times.completeMs() < watermarkMs) {
        merged = merged.merge(WriteRule.dropCollectedVersions(merged, copy.state, watermarkMs));
      }
    }
    return merged;
  }
}
