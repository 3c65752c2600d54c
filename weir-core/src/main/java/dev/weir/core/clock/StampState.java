package dev.weir.core.clock;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.weir.core.codec.Codec;

/**
 * What one node's {@link ClusterMonotonicClock} tells another's. Its times stay true however late
 * it arrives.
 *
 * @param stampMs 0 if the clock has not started
 * @param measuredMs see {@link ClusterMonotonicClock#getMeasuredMillis}
 * @param horizonFloorMs the least horizon of a write that the node accepts
 * @param lastSkipMs see {@link ClockSkip#stampMs}
 * @param estimateMs 0 while the clock runs; else its value if the node's downtime counts
 * @param isConfirmed whether no member's clock can be ahead of this one
 */
public record StampState(
    long stampMs,
    long measuredMs,
    long horizonMs,
    long horizonFloorMs,
    long lastSkipMs,
    long estimateMs,
    boolean isConfirmed) {
  public static final StampState NOT_STARTED = createInitial(0, 0);

  public static final Codec<StampState> CODEC =
      Codec.of(
          (state, output) ->
              output
                  .writeLong(state.stampMs)
                  .writeLong(state.measuredMs)
                  .writeLong(state.horizonMs)
                  .writeLong(state.horizonFloorMs)
                  .writeLong(state.lastSkipMs)
                  .writeLong(state.estimateMs)
                  .writeBoolean(state.isConfirmed),
          input ->
              new StampState(
                  input.readLong(),
                  input.readLong(),
                  input.readLong(),
                  input.readLong(),
                  input.readLong(),
                  input.readLong(),
                  input.readBoolean()));

  /** In the year 2248. */
  static final long MAX_STAMP_MS = (1L << 43) - 2;

  /** Returns the state from which a cluster's first clock starts. */
  public static StampState createInitial(long stampMs, long horizonMs) {
    return new StampState(
        stampMs,
        /* measuredMs= */ stampMs,
        horizonMs,
        horizonMs,
        /* lastSkipMs= */ stampMs,
        /* estimateMs= */ 0,
        false);
  }

  /** Returns whether the node has not counted the time of its reboot or suspension yet. */
  public boolean isStopped() {
    return estimateMs != 0;
  }

  /**
   * Returns whether a started clock can have this state. Times never fall, so any other state would
   * spread, be saved, and make every node refuse every write.
   */
  boolean isPlausible() {
    return isPlausible(stampMs, measuredMs)
        && horizonMs <= stampMs
        && horizonFloorMs <= stampMs
        && lastSkipMs <= stampMs
        && estimateMs >= 0
        && estimateMs <= MAX_STAMP_MS;
  }

  static boolean isPlausible(long stampMs, long measuredMs) {
    return Math.min(stampMs, measuredMs) > 0 && Math.max(stampMs, measuredMs) <= MAX_STAMP_MS;
  }

  /** The form inside JSON messages, which is half the size. */
  @JsonValue
  byte[] encode() {
    return CODEC.toBytes(this);
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static StampState decode(byte[] bytes) {
    return CODEC.fromBytes(bytes);
  }
}
