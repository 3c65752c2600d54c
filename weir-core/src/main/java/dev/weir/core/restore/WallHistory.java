package dev.weir.core.restore;

import dev.weir.core.version.BackwardStep;
import dev.weir.core.version.Marker;

/**
 * What a source's wall clocks had shown before a copy. A write with a later wall time than the copy
 * follows a rollback of all disks, unless it precedes a backward step of those clocks.
 *
 * @param maxWallMs the highest wall time so far, or {@link Long#MAX_VALUE} if it is unknown
 * @param preStepOffsetMs see {@link Marker#preStepOffsetMs}
 */
public record WallHistory(long maxWallMs, long preStepOffsetMs) {
  public static final WallHistory UNKNOWN = new WallHistory(Long.MAX_VALUE, Marker.NO_STEP);

  /** A step has no effect once {@code wallMs} has passed the time from before it. */
  public static WallHistory of(BackwardStep step, long wallMs) {
    return step.wallMs() > wallMs
        ? new WallHistory(step.wallMs(), step.stampMs() - step.wallMs())
        : new WallHistory(wallMs, Marker.NO_STEP);
  }

  /** For a link, whose page is later than every earlier copy, whatever the wall times are. */
  public WallHistory omitMaxWallTime() {
    return new WallHistory(UNKNOWN.maxWallMs, preStepOffsetMs);
  }
}
