package dev.weir.core.clock;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.weir.core.codec.Codec;
import dev.weir.core.version.ClockProof;
import dev.weir.core.version.Interval;
import dev.weir.core.version.LagSource;
import dev.weir.core.version.StampLag;
import dev.weir.core.version.WriteRange;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What a node knows about the lag of its stamp clock, and of the clocks that stamped its writes.
 *
 * @param id shared by clocks that agree and have neither stopped nor jumped since
 * @param unconfirmed null if no member's clock can be ahead of this one
 */
public record Timeline(long id, @Nullable Unconfirmed unconfirmed, StampLag lag) {
  /**
   * What the next jump of the clock adds to {@link #lag}.
   *
   * @param timelineId the timeline that stamped {@code writes}. A jump to it is no lag.
   * @param earlierLagMs the sum of the earlier jumps since the clock was last confirmed
   */
  public record Unconfirmed(long timelineId, WriteRange writes, long earlierLagMs) {
    static final Unconfirmed EMPTY = new Unconfirmed(0, WriteRange.EMPTY, 0);

    boolean hasWrites() {
      return writes.maxBoundMs() != 0 || earlierLagMs != 0;
    }
  }

  static final Timeline INITIAL = new Timeline(0, Unconfirmed.EMPTY, StampLag.NONE);
  static final Codec<Timeline> CODEC = Codec.of(Timeline::encode, Timeline::decode);
  private static final Codec<List<Interval>> GAPS_CODEC = Codec.listOf(Interval.CODEC);

  /** Returns a hash of all fields of {@link #lag}. */
  public long computeLagDigest() {
    Timeline lagOnly = new Timeline(0, null, lag);
    ByteBuf output = Unpooled.buffer();
    lagOnly.encode(output);
    lagOnly.encodeExtension(output);
    lagOnly.encodeTagsAndGaps(output);
    return Hashing.xxh3_64().hashBytesToLong(ByteBufUtil.getBytes(output));
  }

  boolean hasUnconfirmedWrites() {
    return unconfirmed != null && unconfirmed.hasWrites();
  }

  /** Returns this timeline without its lag and its unconfirmed writes. */
  Timeline dropWrites() {
    return new Timeline(id, unconfirmed == null ? null : Unconfirmed.EMPTY, StampLag.NONE);
  }

  /** Writes what {@link #CODEC} omits. */
  void encodeExtension(ByteBuf output) {
    lag.writes().encodeExtension(output);
    if (unconfirmed != null) {
      unconfirmed.writes.encodeExtension(output);
    }
  }

  Timeline decodeExtension(ByteBuf input) {
    var newLag = new StampLag(lag.writes().decodeExtension(input), lag.lagMs(), lag.offsetMs());
    return mapWrites(newLag, writes -> writes.decodeExtension(input));
  }

  /** Writes what peer protocol 5 omits. Without it, the ranges are supersets. */
  void encodeTagsAndGaps(ByteBuf output) {
    Interval.CODEC.encode(lag.writes().timelineTags(), output);
    GAPS_CODEC.encode(lag.gaps(), output);
    LagSource.LIST_CODEC.encode(lag.sources(), output);
    ClockProof.LIST_CODEC.encode(lag.proofs(), output);
    if (unconfirmed != null) {
      Interval.CODEC.encode(unconfirmed.writes.timelineTags(), output);
    }
  }

  Timeline decodeTagsAndGaps(ByteBuf input) {
    UnaryOperator<WriteRange> decoder =
        writes -> writes.withTimelineTags(Interval.CODEC.decode(input));
    return mapWrites(
        new StampLag(
            decoder.apply(lag.writes()),
            lag.lagMs(),
            lag.offsetMs(),
            GAPS_CODEC.decode(input),
            LagSource.LIST_CODEC.decode(input),
            ClockProof.LIST_CODEC.decode(input)),
        decoder);
  }

  private Timeline mapWrites(StampLag newLag, UnaryOperator<WriteRange> mapper) {
    return new Timeline(
        id,
        unconfirmed == null
            ? null
            : new Unconfirmed(
                unconfirmed.timelineId, mapper.apply(unconfirmed.writes), unconfirmed.earlierLagMs),
        newLag);
  }

  private void encode(ByteBuf output) {
    StampLag.CODEC.encode(lag, output);
    output.writeLong(id).writeBoolean(unconfirmed != null);
    if (unconfirmed != null) {
      WriteRange.CODEC.encode(unconfirmed.writes, output.writeLong(unconfirmed.timelineId));
      output.writeLong(unconfirmed.earlierLagMs);
    }
  }

  private static Timeline decode(ByteBuf input) {
    StampLag lag = StampLag.CODEC.decode(input);
    return new Timeline(
        input.readLong(),
        input.readBoolean()
            ? new Unconfirmed(input.readLong(), WriteRange.CODEC.decode(input), input.readLong())
            : null,
        lag);
  }
}
