package dev.weir.core.clock;

import dev.weir.core.clock.Timeline.Unconfirmed;
import dev.weir.core.version.ClockProof;
import dev.weir.core.version.LagSource;
import dev.weir.core.version.StampLag;
import dev.weir.core.version.Version;
import dev.weir.core.version.WriteRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a jump of the stamp clock from counting as the age of a write (journal/ttl-invariant.md).
 *
 * <p>After a start or a suspension the clock is <i>unconfirmed</i>: it may lag. Invariant: a write
 * that is stored with such a stamp is durably among the {@link Unconfirmed} writes, which a jump
 * turns into a {@link StampLag}, and which a confirmation drops.
 *
 * <p>Thread ownership: the event loop.
 */
final class LagTracker {
  /** Clocks this close count as equal, because one round trip cannot compare them better. */
  static final long TOLERANCE_MS = ClusterWallClock.MAX_ROUND_TRIP_MS;

  /** A range extends this far, and is renewed halfway, so that few writes wait for a save. */
  private static final long RESERVED_MS = 30_000;

  private static final long RESERVED_OFFSET_MS = TOLERANCE_MS / 2;

  /** The sum of the jumps since the clock had each timeline with writes, and has not stopped. */
  private final Map<Long, Long> jumpsMsByTimelineId = new HashMap<>();

  /** Those sums at the last confirmation. A node that has stopped may publish its lag later. */
  private List<LagSource> finalMeasurements = List.of();

  private long timelineId;

  /** A timeline whose clock this one is not ahead of, because it has only stopped since; or 0. */
  private long previousTimelineId;

  private @Nullable Unconfirmed unconfirmed;
  private @Nullable Unconfirmed durable;
  private StampLag lag;

  /** A stamp lags only if two unconfirmed nodes have met, since a confirmed one corrects it. */
  private boolean isTracking;

  LagTracker(Timeline saved, long savedTimelineId) {
    timelineId = savedTimelineId;
    unconfirmed = saved.unconfirmed();
    lag = saved.lag();
  }

  Timeline getTimeline() {
    return new Timeline(timelineId, unconfirmed, lag);
  }

  long getPreviousTimelineId() {
    return isConfirmed() ? 0 : previousTimelineId;
  }

  StampLag getLag() {
    return lag;
  }

  boolean isConfirmed() {
    return unconfirmed == null;
  }

  boolean hasUnconfirmedWrites() {
    return unconfirmed != null && unconfirmed.hasWrites();
  }

  /** Records that the clock may have stopped. */
  void startTimeline(long newTimelineId) {
    jumpsMsByTimelineId.clear();
    previousTimelineId = timelineId;
    timelineId = newTimelineId;
    isTracking = false;
    if (unconfirmed == null) {
      unconfirmed = Unconfirmed.EMPTY;
    }
  }

  private void startMeasurement() {
    if (unconfirmed != null && unconfirmed.hasWrites() && unconfirmed.timelineId() == timelineId) {
      jumpsMsByTimelineId.putIfAbsent(timelineId, 0L);
    }
  }

  private List<LagSource> listMeasurements(boolean isFinal) {
    return jumpsMsByTimelineId.entrySet().stream()
        .map(entry -> new LagSource(entry.getKey(), WriteRange.EMPTY, 0, entry.getValue(), isFinal))
        .toList();
  }

  private void addMeasurements(List<LagSource> measurements) {
    for (int i = 0; i < measurements.size(); i++) {
      lag = lag.addMeasurement(measurements.get(i));
    }
  }

  void confirmClock() {
    startMeasurement();
    if (!jumpsMsByTimelineId.isEmpty()) {
      finalMeasurements = listMeasurements(/* isFinal= */ true);
      jumpsMsByTimelineId.clear();
      addMeasurements(finalMeasurements);
    }
    unconfirmed = null;
    isTracking = false;
  }

  /** Forgets the writes of an old disk. A later process on the newer disk accounted for them. */
  void dropUnconfirmedWrites() {
    unconfirmed = unconfirmed == null ? null : Unconfirmed.EMPTY;
  }

  /**
   * This node has stamped and stored nothing above {@code maxUsedMs}. The rest of the reserved
   * range gets no lag, because other nodes' writes have those stamps.
   */
  void recordJump(
      long jumpMs, long maxUsedMs, Timeline peer, long peerPreviousId, long newTimelineId) {
    long peerTimelineId = peer.id();
    long endedTimelineId = timelineId;
    // A jump from a timeline of the peer's unconfirmed writes itself may follow a hidden pause.
    LongUnaryOperator getPeerLeadMs =
        id -> id == endedTimelineId ? Long.MAX_VALUE : peer.getMaxLeadMs(id);
    LongPredicate isContinuedByPeer =
        id -> id == peerTimelineId || id == peerPreviousId || getPeerLeadMs.applyAsLong(id) == 0;
    startMeasurement();
    jumpsMsByTimelineId.replaceAll((id, sumMs) -> sumMs + jumpMs);
    previousTimelineId = previousTimelineId == peerTimelineId ? peerTimelineId : peerPreviousId;
    timelineId = newTimelineId;
    if (unconfirmed != null
        && unconfirmed.hasWrites()
        && !isContinuedByPeer.test(unconfirmed.timelineId())) {
      // The rest of the jump is the time for which this node had stopped.
      long addedLagMs = Math.min(jumpMs, getPeerLeadMs.applyAsLong(unconfirmed.timelineId()));
      long lagMs = unconfirmed.earlierLagMs() + addedLagMs;
      long earlierOffsetMs = unconfirmed.earlierLagMs() == 0 ? Long.MIN_VALUE : lag.offsetMs();
      long offsetMs = Math.max(earlierOffsetMs, unconfirmed.writes().maxOffsetMs()) + addedLagMs;
      long originId = unconfirmed.getOldestTimelineId();
      boolean returnsToOrigin = unconfirmed.origin() != null && isContinuedByPeer.test(originId);
      WriteRange writes =
          (returnsToOrigin ? unconfirmed.excludeOrigin() : unconfirmed.writes())
              .limitStamps(maxUsedMs);
      List<LagSource> sources = new ArrayList<>();
      if (unconfirmed.earlierLagMs() != 0) {
        // The writes before the earlier jumps lag by this one too.
        for (LagSource source : lag.sources()) {
          if (source.timelineId() >= 0) {
            sources.add(LagSource.ofJump(source.timelineId(), source.writes(), lagMs));
          }
        }
      }
      List<TimelineWrites> entries = new ArrayList<>();
      for (TimelineWrites entry : unconfirmed.listWritesByTimeline()) {
        long id = entry.timelineId();
        long leadMs = lagMs;
        if (id != unconfirmed.timelineId()) {
          leadMs = isContinuedByPeer.test(id) ? 0 : Math.min(lagMs, getPeerLeadMs.applyAsLong(id));
        }
        entries.add(new TimelineWrites(id, leadMs, entry.writes()));
        if (!entry.writes().equals(WriteRange.EMPTY)) {
          sources.add(
              LagSource.ofJump(
                  leadMs == lagMs ? unconfirmed.timelineId() : id,
                  entry.writes().limitStamps(maxUsedMs).limitTags(writes.timelineTags()),
                  leadMs));
        }
      }
      lag = lag.merge(new StampLag(writes, lagMs, offsetMs, List.of(), sources));
      addMeasurements(listMeasurements(/* isFinal= */ false));
      // The origin may lag too, which a later jump shows.
      unconfirmed =
          unconfirmed.applyJump(
              newTimelineId,
              returnsToOrigin ? unconfirmed.writes() : WriteRange.EMPTY,
              lagMs,
              entries);
    }
  }

  /** A round trip has shown that the clock equals that of {@code peer}. The older id wins. */
  void joinTimeline(Timeline peer) {
    startMeasurement();
    long newId = Math.min(timelineId, peer.id());
    Unconfirmed other = peer.unconfirmed();
    if (other == null) {
      confirmClock();
    } else if (unconfirmed != null && unconfirmed.timelineId() == timelineId) {
      unconfirmed = unconfirmed.renameTimeline(newId);
    } else if (unconfirmed != null && other.timelineId() == peer.id()) {
      unconfirmed = unconfirmed.mergeWrites(unconfirmed, newId);
    }
    timelineId = newId;
  }

  /**
   * Merges what a peer knows, whose clock appears to be {@code peerLagMs} behind.
   *
   * @param mayBeOutdated whether {@code peer} may have waited in a connection during a suspension
   *     of this host, whose jump is no lag of its writes
   * @return false if the peer may hold writes whose lag it has not recorded yet
   */
  boolean mergeTimeline(Timeline peer, long peerLagMs, boolean mayBeOutdated, long horizonMs) {
    lag = lag.merge(peer.lag().dropIfPassed(horizonMs));
    addMeasurements(finalMeasurements);
    Unconfirmed other = peer.unconfirmed();
    if (other != null) {
      startTracking();
    }
    if (other == null || !other.hasWrites()) {
      return true;
    }
    if ((peerLagMs > TOLERANCE_MS || (mayBeOutdated && !isConfirmed()))
        && other.timelineId() != timelineId) {
      return false;
    }
    addUnconfirmed(other);
    return true;
  }

  void addLag(StampLag added) {
    lag = lag.merge(added);
  }

  void addProofs(List<ClockProof> proofs) {
    lag = lag.addProofs(proofs);
  }

  private void startTracking() {
    isTracking = unconfirmed != null;
  }

  /** Returns whether storing a write needs {@link #recordWrite} and a save. */
  boolean tracksWrites() {
    return isTracking;
  }

  /** Adds a write to the unconfirmed ones, and returns whether they covered it durably before. */
  boolean recordWrite(Version version, long boundMs) {
    if (!coversWrite(unconfirmed, version, boundMs, RESERVED_MS / 2)) {
      WriteRange range =
          WriteRange.ofWrite(version, boundMs)
              .addMargins(ClusterMonotonicClock.FLOOR_LAG_MS, RESERVED_MS, RESERVED_OFFSET_MS);
      addUnconfirmed(new Unconfirmed(timelineId, range, 0));
    }
    return coversWrite(durable, version, boundMs, 0);
  }

  void recordDurable(Timeline timeline) {
    durable = timeline.unconfirmed();
  }

  /** The range of another timeline does not count, because it can get a lower lag. */
  private boolean coversWrite(
      @Nullable Unconfirmed recorded, Version version, long boundMs, long marginMs) {
    if (recorded == null || recorded.timelineId() != timelineId) {
      return false;
    }
    WriteRange range = recorded.getOwnWrites();
    return range.contains(version)
        && range.maxStampMs() >= version.timestampMs() + marginMs
        && range.maxBoundMs() >= boundMs + marginMs;
  }

  void dropPassedLag(long horizonMs) {
    lag = lag.dropIfPassed(horizonMs);
  }

  private void addUnconfirmed(Unconfirmed other) {
    if (unconfirmed != null) {
      unconfirmed =
          unconfirmed.hasWrites()
              ? unconfirmed.mergeWrites(other, selectTimelineId(unconfirmed, other))
              : other;
    }
  }

  /**
   * Returns a timeline whose clock is ahead of neither. The current one always qualifies, but a
   * node that has kept running cannot know it, and would count this node's outage as a lag.
   */
  private long selectTimelineId(Unconfirmed own, Unconfirmed other) {
    if (own.timelineId() == timelineId || other.timelineId() == timelineId) {
      return timelineId;
    }
    if (own.getMaxLeadMs(other.timelineId()) == 0) {
      return own.timelineId();
    }
    return other.getMaxLeadMs(own.timelineId()) == 0 ? other.timelineId() : timelineId;
  }
}
