package dev.weir.core.context;

import dev.weir.core.codec.Codec;

/**
 * What one node's {@link StampClock} tells another's. It stays true however late it arrives.
 *
 * @param stampMs 0 if the clock has not started
 * @param horizonFloorMs the least horizon of a write that the node accepts
 * @param wallOffsetMs stamp minus wall time, when the clock was last known to be the cluster's
 * @param continuousSinceMs see {@link dev.weir.core.version.ReadTime}
 * @param discontinuityOffsetMs stamp minus wall time, when that discontinuity was recorded
 */
public record StampState(
    long stampMs,
    long horizonMs,
    long horizonFloorMs,
    long wallOffsetMs,
    long continuousSinceMs,
    long discontinuityOffsetMs) {
  public static final StampState NOT_STARTED = new StampState(0, 0, 0, 0, 0, 0);
  public static final Codec<StampState> CODEC = Codec.json(StampState.class);
}
