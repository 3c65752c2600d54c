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
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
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
   * @param origin null unless an earlier timeline stamped some of {@code writes}
   * @param otherTimelineIds the latest of the other timelines that stamped writes since the clock
   *     was last confirmed, in descending order. It leads none by more than {@code earlierLagMs}.
   * @param writesByTimeline divides {@code writes}; empty if {@code timelineId} has them all
   */
  public record Unconfirmed(
      long timelineId,
      WriteRange writes,
      long earlierLagMs,
      @Nullable Origin origin,
      List<Long> otherTimelineIds,
      List<TimelineWrites> writesByTimeline) {
    /** Every frame carries them. An omitted one can only delay an expiry. */
    public static final int MAX_OTHER_TIMELINE_COUNT = 16;

    static final Unconfirmed EMPTY = new Unconfirmed(0, WriteRange.EMPTY, 0);

    /** A blob of release 0.4.0 has neither list. */
    public Unconfirmed {
      otherTimelineIds = Objects.requireNonNullElse(otherTimelineIds, List.of());
      writesByTimeline = Objects.requireNonNullElse(writesByTimeline, List.of());
    }

    public Unconfirmed(long timelineId, WriteRange writes, long earlierLagMs) {
      this(timelineId, writes, earlierLagMs, null, List.of(), List.of());
    }

    /** Returns a superset of the writes that the timeline {@code id} did not stamp. */
    WriteRange excludeTimeline(long id) {
      if (origin != null && origin.timelineId == id) {
        return writes.withTimelineTags(origin.laterTags);
      }
      return timelineId == id ? writes.withTimelineTags(Interval.EMPTY) : writes;
    }

    /** Returns a superset of the writes that {@link #origin} did not stamp. */
    WriteRange excludeOrigin() {
      return origin == null ? writes : excludeTimeline(origin.timelineId);
    }

    long getOldestTimelineId() {
      return origin == null ? timelineId : origin.timelineId;
    }

    /** As {@link Timeline#getMaxLeadMs}. The limit also holds for {@link #timelineId}. */
    long getMaxLeadMs(long id) {
      if (!hasWrites()) {
        return Long.MAX_VALUE;
      }
      if (timelineId == id || getOldestTimelineId() == id) {
        return 0;
      }
      return otherTimelineIds.contains(id) ? earlierLagMs : Long.MAX_VALUE;
    }

    /** Returns the range that gets the whole lag of {@link #timelineId} at a jump. */
    WriteRange getOwnWrites() {
      WriteRange later = excludeOrigin();
      for (int i = 0; i < writesByTimeline.size(); i++) {
        if (writesByTimeline.get(i).timelineId() == timelineId) {
          return writesByTimeline.get(i).writes().limitTags(later.timelineTags());
        }
      }
      return writesByTimeline.isEmpty() ? later : WriteRange.EMPTY;
    }

    List<TimelineWrites> listWritesByTimeline() {
      return writesByTimeline.isEmpty()
          ? List.of(new TimelineWrites(timelineId, earlierLagMs, writes))
          : writesByTimeline;
    }

    /**
     * Returns the state once {@link #timelineId} has proved equal to the timeline {@code newId}.
     */
    Unconfirmed renameTimeline(long newId) {
      if (newId == timelineId) {
        return this;
      }
      Stream<TimelineWrites> renamed =
          writesByTimeline.stream()
              .map(it -> it.timelineId() == timelineId ? it.withTimelineId(newId) : it);
      return new Unconfirmed(
          newId,
          writes,
          earlierLagMs,
          origin,
          otherTimelineIds,
          TimelineWrites.mergeEntries(renamed, newId));
    }

    /**
     * Attributes the writes of both to {@code newId}, and keeps the oldest timeline as the origin.
     */
    Unconfirmed mergeWrites(Unconfirmed other, long newId) {
      long originId = Math.min(getOldestTimelineId(), other.getOldestTimelineId());
      Interval laterTags =
          excludeTimeline(originId).merge(other.excludeTimeline(originId)).timelineTags();
      return new Unconfirmed(
          newId,
          writes.merge(other.writes),
          Math.max(earlierLagMs, other.earlierLagMs),
          originId == newId || originId == 0 ? null : new Origin(originId, laterTags),
          mergeTimelineIds(other, newId),
          mergeWritesByTimeline(other, newId));
    }

    private List<TimelineWrites> mergeWritesByTimeline(Unconfirmed other, long newId) {
      if (timelineId == newId
          && other.timelineId == newId
          && writesByTimeline.equals(other.writesByTimeline)) {
        return writesByTimeline;
      }
      return TimelineWrites.mergeEntries(
          Stream.concat(listWritesByTimeline().stream(), other.listWritesByTimeline().stream()),
          newId);
    }

    /** Returns the state after a jump to the timeline {@code newId} that has recorded a lag. */
    Unconfirmed applyJump(
        long newId, WriteRange remainingWrites, long lagMs, List<TimelineWrites> entries) {
      boolean hasRemainingWrites = !remainingWrites.equals(WriteRange.EMPTY);
      Stream<TimelineWrites> remaining =
          entries.stream()
              .map(
                  it ->
                      hasRemainingWrites
                          ? it
                          : new TimelineWrites(it.timelineId(), it.maxLeadMs(), WriteRange.EMPTY));
      return new Unconfirmed(
          newId,
          remainingWrites,
          lagMs,
          null,
          mergeTimelineIds(this, newId),
          TimelineWrites.mergeEntries(remaining, newId));
    }

    private List<Long> mergeTimelineIds(Unconfirmed other, long newId) {
      if (timelineId == newId
          && other.timelineId == newId
          && otherTimelineIds.equals(other.otherTimelineIds)) {
        return otherTimelineIds;
      }
      return Stream.of(
              List.of(timelineId, other.timelineId), otherTimelineIds, other.otherTimelineIds)
          .flatMap(List::stream)
          .filter(id -> id != newId && id != 0)
          .distinct()
          .sorted(Comparator.reverseOrder())
          .limit(MAX_OTHER_TIMELINE_COUNT)
          .toList();
    }

    boolean hasWrites() {
      return writes.maxBoundMs() != 0 || earlierLagMs != 0;
    }
  }

  /**
   * The oldest timeline among unconfirmed writes. It may have kept running on other nodes.
   *
   * @param laterTags the tags of the values that other timelines stamped
   */
  public record Origin(long timelineId, Interval laterTags) {}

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

  /**
   * Returns how far this clock can be ahead of the timeline {@code timelineId}, however often it
   * has stopped. The result is {@link Long#MAX_VALUE} unless that stamped unconfirmed writes.
   */
  long getMaxLeadMs(long timelineId) {
    return unconfirmed == null
        ? Long.MAX_VALUE
        : unconfirmed.writesByTimeline.stream()
            .filter(it -> it.timelineId() == timelineId)
            .mapToLong(TimelineWrites::maxLeadMs)
            .reduce(unconfirmed.getMaxLeadMs(timelineId), Math::min);
  }

  /** Returns {@link Unconfirmed#otherTimelineIds}, which no codec of this record writes. */
  public List<Long> listOtherTimelineIds() {
    return unconfirmed == null ? List.of() : unconfirmed.otherTimelineIds;
  }

  Timeline withOtherTimelineIds(List<Long> ids) {
    return mapWrites(
        lag,
        it ->
            new Unconfirmed(
                it.timelineId, it.writes, it.earlierLagMs, it.origin, ids, it.writesByTimeline));
  }

  /** Returns {@link Unconfirmed#writesByTimeline}, which no codec of this record writes. */
  public List<TimelineWrites> listWritesByTimeline() {
    return unconfirmed == null ? List.of() : unconfirmed.writesByTimeline;
  }

  Timeline withWritesByTimeline(List<TimelineWrites> entries) {
    return mapWrites(
        lag,
        it ->
            new Unconfirmed(
                it.timelineId,
                it.writes,
                it.earlierLagMs,
                it.origin,
                it.otherTimelineIds,
                entries));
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
    return mapWrites(
        newLag,
        it -> new Unconfirmed(it.timelineId, it.writes.decodeExtension(input), it.earlierLagMs));
  }

  /** Writes what peer protocol 5 omits. Without it, the ranges are supersets. */
  void encodeTagsAndGaps(ByteBuf output) {
    Interval.CODEC.encode(lag.writes().timelineTags(), output);
    GAPS_CODEC.encode(lag.gaps(), output);
    LagSource.LIST_CODEC.encode(lag.sources(), output);
    ClockProof.LIST_CODEC.encode(lag.proofs(), output);
    if (unconfirmed != null) {
      Interval.CODEC.encode(unconfirmed.writes.timelineTags(), output);
      Origin origin = unconfirmed.origin;
      output.writeBoolean(origin != null);
      if (origin != null) {
        Interval.CODEC.encode(origin.laterTags, output.writeLong(origin.timelineId));
      }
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
        it ->
            new Unconfirmed(
                it.timelineId,
                decoder.apply(it.writes),
                it.earlierLagMs,
                input.readBoolean()
                    ? new Origin(input.readLong(), Interval.CODEC.decode(input))
                    : null,
                List.of(),
                List.of()));
  }

  private Timeline mapWrites(StampLag newLag, UnaryOperator<Unconfirmed> mapper) {
    return new Timeline(id, unconfirmed == null ? null : mapper.apply(unconfirmed), newLag);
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
