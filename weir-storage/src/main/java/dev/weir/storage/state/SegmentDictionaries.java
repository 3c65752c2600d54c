package dev.weir.storage.state;

import dev.weir.protocol.direct.ValueDictionary;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/** Decides which dictionaries the open log segment stores. Event loop only. */
final class SegmentDictionaries {
  /** The values of further dictionaries are logged uncompressed. */
  private static final int MAX_COUNT = 256;

  /** One dictionary in the open segment. */
  static final class Usage {
    private long plainBytes;

    /** The address of its frame, or 0. */
    long address;
  }

  private final IdentityHashMap<ValueDictionary, Usage> usages = new IdentityHashMap<>();
  private int segmentId;

  /**
   * Counts a value, and returns null if it must be logged uncompressed. A dictionary is stored only
   * after its values have taken as much of the segment, so it at most doubles their bytes.
   */
  @Nullable Usage recordValue(int openSegmentId, ValueDictionary dictionary, int plainLength) {
    if (openSegmentId != segmentId) {
      segmentId = openSegmentId;
      usages.clear();
    }
    Usage usage = usages.get(dictionary);
    if (usage == null) {
      if (usages.size() == MAX_COUNT) {
        return null;
      }
      usage = new Usage();
      usages.put(dictionary, usage);
    }
    usage.plainBytes += plainLength;
    return usage.plainBytes > dictionary.getBytes().length ? usage : null;
  }
}
