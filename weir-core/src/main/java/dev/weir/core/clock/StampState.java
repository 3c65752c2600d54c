package dev.weir.core.clock;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.weir.core.codec.Codec;
import dev.weir.core.version.Downtime;
import dev.weir.core.version.StampLag;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Objects;

/**
 * What one node's {@link ClusterMonotonicClock} tells another's. Its times stay true however late
 * it arrives.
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
    boolean mayHaveStopped,
    StampExtension extension) {
  public static final StampState NOT_STARTED =
      new StampState(0, 0, 0, Timeline.INITIAL, Downtime.NONE, true, StampExtension.NONE);

  /**
   * The form at the end of a buffer. A peer of protocol 5 ignores the bytes after its own fields.
   */
  public static final Codec<StampState> TRAILING_CODEC =
      Codec.of(StampState::encodeWithExtension, StampState::decodeWithExtension);

  /** The form inside a message. The {@link StampTrailer} of its frame has the rest. */
  public static final Codec<StampState> CODEC =
      Codec.of(
          (state, output) ->
              state
                  .withTimeline(state.timeline.dropWrites(), StampExtension.NONE)
                  .encodeBase(output),
          StampState::decodeBase);

  /** Earlier releases ignore the list at its end. */
  private static final Codec<StampState> JSON_CODEC =
      Codec.of(
          (state, output) -> {
            TRAILING_CODEC.encode(state, output);
            if (!state.timeline.listWritesByTimeline().isEmpty()) {
              TimelineWrites.LIST_CODEC.encode(state.timeline.listWritesByTimeline(), output);
            }
          },
          input -> {
            StampState state = TRAILING_CODEC.decode(input);
            return input.isReadable()
                ? state.withWritesByTimeline(TimelineWrites.LIST_CODEC.decode(input))
                : state;
          });

  /** In the year 2248. A timeline id has room for no higher stamp. */
  static final long MAX_STAMP_MS = (1L << 43) - 2;

  /** A blob may omit both records. */
  public StampState {
    timeline = Objects.requireNonNullElse(timeline, Timeline.INITIAL);
    downtime = Objects.requireNonNullElse(downtime, Downtime.NONE);
  }

  /** Returns the state from which a cluster's first clock starts. */
  public static StampState createInitial(long stampMs, long horizonMs, Downtime downtime) {
    return new StampState(
        stampMs, horizonMs, horizonMs, Timeline.INITIAL, downtime, false, StampExtension.NONE);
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

  private void encodeBase(ByteBuf output) {
    output.writeLong(stampMs).writeLong(horizonMs).writeLong(horizonFloorMs);
    Timeline.CODEC.encode(timeline, output);
    Downtime.CODEC.encode(downtime, output);
    output.writeBoolean(mayHaveStopped);
  }

  private static StampState decodeBase(ByteBuf input) {
    return new StampState(
        input.readLong(),
        input.readLong(),
        input.readLong(),
        Timeline.CODEC.decode(input),
        Downtime.CODEC.decode(input),
        input.readBoolean(),
        StampExtension.NONE);
  }

  private void encodeWithExtension(ByteBuf output) {
    encodeFields(output, /* hasWrites= */ !timeline.equals(timeline.dropWrites()));
  }

  /** Writes the longest form of {@link #TRAILING_CODEC}, which other bytes may follow. */
  public void encodeAllFields(ByteBuf output) {
    encodeFields(output, /* hasWrites= */ true);
  }

  /** Returns this state for a recipient that knows its lag. */
  public StampState dropLag() {
    return withTimeline(
        new Timeline(timeline.id(), timeline.unconfirmed(), StampLag.NONE), extension);
  }

  /** See {@link Timeline#listOtherTimelineIds}. */
  public StampState withOtherTimelineIds(List<Long> ids) {
    return withTimeline(timeline.withOtherTimelineIds(ids), extension);
  }

  /** See {@link Timeline#listWritesByTimeline}. */
  public StampState withWritesByTimeline(List<TimelineWrites> entries) {
    return withTimeline(timeline.withWritesByTimeline(entries), extension);
  }

  private void encodeFields(ByteBuf output, boolean hasWrites) {
    encodeBase(output);
    if (hasWrites || !extension.equals(StampExtension.NONE)) {
      timeline.encodeExtension(output);
      StampExtension.CODEC.encode(extension, output);
    }
    if (hasWrites) {
      timeline.encodeTagsAndGaps(output);
    }
  }

  private static StampState decodeWithExtension(ByteBuf input) {
    StampState base = decodeBase(input);
    if (!input.isReadable()) {
      return base;
    }
    Timeline timeline = base.timeline.decodeExtension(input);
    StampExtension extension = StampExtension.CODEC.decode(input);
    return base.withTimeline(
        input.isReadable() ? timeline.decodeTagsAndGaps(input) : timeline, extension);
  }

  private StampState withTimeline(Timeline newTimeline, StampExtension newExtension) {
    return new StampState(
        stampMs, horizonMs, horizonFloorMs, newTimeline, downtime, mayHaveStopped, newExtension);
  }

  /** The form inside JSON messages, which is a quarter of the size. */
  @JsonValue
  byte[] encode() {
    return JSON_CODEC.toBytes(this);
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static StampState decode(byte[] bytes) {
    return JSON_CODEC.fromBytes(bytes);
  }
}
