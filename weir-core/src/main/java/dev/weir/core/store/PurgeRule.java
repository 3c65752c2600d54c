package dev.weir.core.store;

import dev.weir.core.version.KeyState;
import java.util.function.LongFunction;

/** Combines a partition's watermark and its purge time. Every {@link Store} calls it. */
public final class PurgeRule {
  private PurgeRule() {}

  /**
   * Above the watermark a key is dropped whole or not at all, because repair still needs a
   * tombstone beside a surviving sibling to find its delete.
   *
   * @param collectAt collects one key's state at a given time
   */
  public static KeyState collectOrPurge(
      LongFunction<KeyState> collectAt, long watermarkMs, long purgeTimeMs) {
    return purgeTimeMs > watermarkMs && collectAt.apply(purgeTimeMs).isEmpty()
        ? KeyState.EMPTY
        : collectAt.apply(watermarkMs);
  }
}
