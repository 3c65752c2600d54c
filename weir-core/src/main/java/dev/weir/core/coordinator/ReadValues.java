package dev.weir.core.coordinator;

import dev.weir.core.version.Dot;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.ReadTime;
import dev.weir.core.version.StateParts;
import dev.weir.core.version.Version;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/** Holds one copy of each live value that the replicas of a large key have sent to one read. */
final class ReadValues {
  /** Selects the values to ask for, whatever the replicas' clocks say. */
  final ReadTime time;

  private final Map<Dot, Version> values = new HashMap<>();
  private long maxCopyBytes;

  ReadValues(ReadTime time) {
    this.time = time;
  }

  /** Takes over the values of {@code copy}, and returns its metadata. */
  KeyState detachValues(KeyState copy) {
    maxCopyBytes = Math.max(maxCopyBytes, copy.getValueBytes(time::isLive));
    for (Version version : copy.versions()) {
      if (version.value() != null && time.isLive(version)) {
        values.putIfAbsent(version.dot(), version);
      }
    }
    return copy.toMetadata();
  }

  /** Keeps the values that {@code isHeld} accepts, or none if those exceed {@code maxBytes}. */
  void retainValues(Predicate<Dot> isHeld, long maxBytes) {
    values.keySet().removeIf(isHeld.negate());
    if (values.values().stream().mapToLong(Version::valueLength).sum() > maxBytes) {
      values.clear();
    }
  }

  KeyState attachValues(KeyState metadata) {
    return StateParts.attachValues(metadata, values::get);
  }

  /** Returns the limit at which every replica so far would have sent its live values. */
  long getMaxCopyBytes() {
    return maxCopyBytes;
  }
}
