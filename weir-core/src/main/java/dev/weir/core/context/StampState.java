package dev.weir.core.context;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.weir.core.codec.Codec;
import dev.weir.core.version.Downtime;
import java.util.Objects;

/**
 * What one node's {@link StampClock} tells another's. Its times stay true however late it arrives.
 *
 * @param stampMs 0 if the clock has not started
 * @param horizonFloorMs the least horizon of a write that the node accepts
 * @param mayHaveStopped whether all nodes may have been down, for a time not yet in {@code
 *     downtime}
 */
public record StampState(
    long stampMs,
    long horizonMs,
    long horizonFloorMs,
    Timeline timeline,
    Downtime downtime,
    boolean mayHaveStopped) {
  public static final StampState NOT_STARTED =
      new StampState(0, 0, 0, Timeline.INITIAL, Downtime.NONE, true);

  public static final Codec<StampState> CODEC =
      Codec.of(
          (state, output) -> {
            output.writeLong(state.stampMs).writeLong(state.horizonMs);
            Timeline.CODEC.encode(state.timeline, output.writeLong(state.horizonFloorMs));
            Downtime.CODEC.encode(state.downtime, output);
            output.writeBoolean(state.mayHaveStopped);
          },
          input ->
              new StampState(
                  input.readLong(),
                  input.readLong(),
                  input.readLong(),
                  Timeline.CODEC.decode(input),
                  Downtime.CODEC.decode(input),
                  input.readBoolean()));

  /** In the year 2248. A timeline id has room for no higher stamp. */
  static final long MAX_STAMP_MS = (1L << 43) - 2;

  /** A blob may omit both records. */
  public StampState {
    timeline = Objects.requireNonNullElse(timeline, Timeline.INITIAL);
    downtime = Objects.requireNonNullElse(downtime, Downtime.NONE);
  }

  /** Returns the state from which a cluster's first clock starts. */
  public static StampState createInitial(long stampMs, long horizonMs, Downtime downtime) {
    return new StampState(stampMs, horizonMs, horizonMs, Timeline.INITIAL, downtime, false);
  }

  /**
   * Returns whether a clock can have this state. Times never fall, so any other state would spread,
   * be saved, and make every node refuse every write.
   */
  boolean isPlausible() {
    long lagMs = timeline.lag().lagMs();
    return stampMs >= 0
        && stampMs <= MAX_STAMP_MS
        && horizonMs <= stampMs
        && horizonFloorMs <= stampMs
        && lagMs >= 0
        && lagMs <= MAX_STAMP_MS;
  }

  /** The form inside JSON messages, which is a quarter of the size. */
  @JsonValue
  byte[] encode() {
    return CODEC.toBytes(this);
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static StampState decode(byte[] bytes) {
    return CODEC.fromBytes(bytes);
  }
}
