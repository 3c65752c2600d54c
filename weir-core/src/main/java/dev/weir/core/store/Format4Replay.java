package dev.weir.core.store;

import dev.weir.core.version.Format4;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.OriginRules;

/** Replays a delta that a release up to 0.4.1 has logged, with the result that it had there. */
public final class Format4Replay {
  private Format4Replay() {}

  /**
   * Those releases logged a client write before they had decided it, and in the same record type as
   * a repair.
   *
   * @param mayLackRefusal whether the log has lost a commit, which may have refused {@code delta}.
   *     If it was a repair, the catch-up repeats it.
   * @return {@code current} if {@code delta} changes nothing
   */
  public static KeyState replayDelta(KeyState current, KeyState delta, boolean mayLackRefusal) {
    if (delta.versions().size() == 1) {
      if (WriteRule.findRefusal(current, delta.versions().get(0)) == null) {
        return mergeDelta(current, OriginRules.routeWrite(current, delta));
      }
      if (mayLackRefusal) {
        return current;
      }
    }
    return mergeDelta(current, delta);
  }

  private static KeyState mergeDelta(KeyState current, KeyState delta) {
    return WriteRule.completeJoin(current, delta, Format4.mergeStates(current, delta));
  }
}
