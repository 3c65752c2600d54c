package dev.weir.core.version;

import java.util.function.Predicate;

/**
 * Hides a restarted sequence from quorum reads for as long as the key remembers the higher one.
 *
 * <p>Fallbacks cannot check a sequence, so they store a restart that the replicas would refuse.
 * Until a copy is complete beyond the higher sequence's bound, a write that this sequence covers
 * can still arrive. Its marker would replace the restart and leave no value.
 *
 * <p>Invariant: a higher sequence that a quorum read knows of replaces no value that the read
 * returns. A restart that got {@code OK} beside that sequence is never early: two replicas were
 * complete beyond its bound, and a refilled copy adopts the complete time of its sources. Or they
 * had purged the key, which they do only {@code purgeDelayMs} after that bound.
 */
public final class EarlyRestarts {
  private EarlyRestarts() {}

  /** {@code state} has every write with a horizon below {@code completeTimeMs}. */
  public static boolean hasEarlyRestart(KeyState state, long completeTimeMs, long purgeDelayMs) {
    for (int i = 0; i < state.versions().size(); i++) {
      if (isEarlyRestart(state, state.versions().get(i), completeTimeMs, purgeDelayMs)) {
        return true;
      }
    }
    return false;
  }

  /** Returns {@code state} without those values and their markers, which no context may cover. */
  public static KeyState hideValues(KeyState state, long completeTimeMs, long purgeDelayMs) {
    if (!hasEarlyRestart(state, completeTimeMs, purgeDelayMs)) {
      return state;
    }
    Predicate<Version> isEarly =
        version -> isEarlyRestart(state, version, completeTimeMs, purgeDelayMs);
    return new KeyState(
        ReadContext.removeVersions(state, isEarly),
        state.retainVersions(isEarly.negate()).versions());
  }

  private static boolean isEarlyRestart(
      KeyState state, Version version, long completeTimeMs, long purgeDelayMs) {
    if (version.kind() == Version.Kind.TOMBSTONE || !version.dot().actor().origin().isLocal()) {
      return false;
    }
    long boundMs = state.getReplacingBoundMs(version.dot());
    return boundMs >= completeTimeMs && version.timestampMs() - boundMs <= purgeDelayMs;
  }
}
