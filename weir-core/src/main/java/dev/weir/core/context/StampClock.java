package dev.weir.core.context;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.weir.core.runtime.EventLoop;
import dev.weir.core.runtime.Futures;
import dev.weir.core.runtime.Setting;
import dev.weir.core.store.BlobStore;
import dev.weir.core.version.Bounds;
import dev.weir.core.version.ReadTime;
import dev.weir.core.version.Version;
import dev.weir.core.version.WriteTime;
import java.util.concurrent.CompletableFuture;

/**
 * Stamps writes, and decides which stamps this node accepts. The clock advances with monotonic
 * time, adopts higher values from peers and resumes from disk. It never follows wall time, so the
 * highest clock in the cluster never runs faster than real time.
 *
 * <p>The <i>horizon</i> is the least of the stamp floors that all members have saved. Invariant: a
 * write that starts after any node knows a horizon is not acknowledged with a lower stamp. An
 * acknowledgement needs two nodes, so it holds although one disk has lost its floor.
 *
 * <p>Thread ownership: the event loop.
 */
public final class StampClock {
  /** How long a deleted or expired write still replaces its writer's lower sequences. */
  public static final Setting<Long> GRACE =
      Setting.ofLong("tombstone.grace_ms", Bounds.DEFAULT_GRACE_MS, 5_000, 365L * 24 * 3_600_000);

  /** Exceeds a write's deadline, so that a floor refuses no write that is merely in flight. */
  public static final long FLOOR_LAG_MS = 2_500;

  /** Exceeds the interval between two saves, by which a restart can set the clock back. */
  private static final long MAX_UNSAVED_MS = 15_000;

  private static final String BLOB_NAME = "stamp-clock";

  private final EventLoop loop;
  private final ClusterClock wallClock;
  private final BlobStore blobs;

  /** The clock's value at {@link #baseNanos}, or 0 until it starts. */
  private long baseMs;

  private long baseNanos;
  private long horizonMs;
  private long stampFloorMs;
  private long horizonFloorMs;
  private long wallOffsetMs;
  private long continuousSinceMs;
  private long discontinuityOffsetMs;

  /**
   * Whether the clock resumed from disk, here or on a peer, and has not been compared with all
   * members since.
   */
  private boolean mayHaveStopped;

  /** The clock after this process first heard from a peer. Only all members together pass it. */
  private long firstContactMs = Long.MAX_VALUE;

  StampClock(EventLoop loop, ClusterClock wallClock, BlobStore blobs) {
    this.loop = loop;
    this.wallClock = wallClock;
    this.blobs = blobs;
    byte[] bytes = blobs.get(BLOB_NAME);
    StampState saved = bytes == null ? StampState.NOT_STARTED : StampState.CODEC.fromBytes(bytes);
    setMillis(saved.stampMs());
    stampFloorMs = saved.stampMs() - FLOOR_LAG_MS;
    horizonMs = saved.horizonMs();
    horizonFloorMs = saved.horizonFloorMs();
    wallOffsetMs = saved.wallOffsetMs();
    continuousSinceMs = saved.continuousSinceMs();
    discontinuityOffsetMs = saved.discontinuityOffsetMs();
    mayHaveStopped = isStarted();
  }

  public boolean isStarted() {
    return baseMs != 0;
  }

  /** Returns whether this process has adopted a peer's state, which replaces an old disk's. */
  public boolean hasHeardFromPeer() {
    return firstContactMs != Long.MAX_VALUE;
  }

  public boolean mayHaveStopped() {
    return mayHaveStopped;
  }

  /**
   * Records that a peer's clock {@link #mayHaveStopped()}. A process that started with an empty
   * disk adopts that clock's lag, so it must detect the outage too.
   */
  public void suspectOutage() {
    mayHaveStopped |= horizonMs <= firstContactMs;
  }

  /** Returns 0 until the clock has started. */
  public long getMillis() {
    return isStarted() ? baseMs + NANOSECONDS.toMillis(loop.getNanos() - baseNanos) : 0;
  }

  /**
   * A clock that resumed without contact to the others lags by the outage; wall time does not. The
   * offset between them may date from fast wall clocks, so when it no longer fits, the cluster's
   * initial offset of 0 counts too. A bound that is too low would shorten the TTL.
   */
  public WriteTime getWriteTime() {
    long stampMs = getMillis();
    long wallMs = wallClock.getWriteMillis(stampMs - wallOffsetMs);
    boolean isOffsetCurrent =
        Math.abs(wallMs + wallOffsetMs - stampMs) <= Version.MAX_CLOCK_SKEW_MS;
    long offsetMs = isOffsetCurrent ? wallOffsetMs : Math.max(0, wallOffsetMs);
    return new WriteTime(stampMs, horizonMs, Math.max(stampMs, wallMs + offsetMs), wallMs);
  }

  /** With an unconfirmed wall clock, no value counts as expired. */
  public ReadTime getReadTime() {
    detectOutage();
    long wallMs = wallClock.getExpiryCutoffMillis();
    return hasHeardFromPeer()
        ? new ReadTime(wallMs, getMillis(), continuousSinceMs, getMillis() - discontinuityOffsetMs)
        : ReadTime.ofWallTime(wallMs);
  }

  /** Records that a version stamped below {@code stampMs} may be older than its stamp says. */
  public void recordDiscontinuity(long stampMs) {
    recordDiscontinuity(Math.max(stampMs, continuousSinceMs), getMillis() - wallClock.getMillis());
  }

  /** Of two records of one discontinuity, that with the later wall time counts. */
  private void recordDiscontinuity(long stampMs, long offsetMs) {
    if (stampMs > continuousSinceMs
        || (stampMs == continuousSinceMs && offsetMs < discontinuityOffsetMs)) {
      continuousSinceMs = stampMs;
      discontinuityOffsetMs = offsetMs;
    }
  }

  public StampState getState() {
    return new StampState(
        getMillis(),
        horizonMs,
        horizonFloorMs,
        wallOffsetMs,
        continuousSinceMs,
        discontinuityOffsetMs);
  }

  /** Returns whether this node may acknowledge a write, and adopts the write's times if so. */
  public boolean tryAcceptWrite(long writeStampMs, long writeHorizonMs) {
    if (writeStampMs < Math.max(stampFloorMs, horizonMs) || writeHorizonMs < horizonFloorMs) {
      return false;
    }
    if (isStarted()) {
      raiseClock(writeStampMs);
      raiseHorizon(writeHorizonMs);
    }
    return true;
  }

  /** Starts the clock if necessary. No time falls. */
  public void adoptState(StampState state) {
    if (state.stampMs() == 0) {
      return;
    }
    boolean isFirstContact = !hasHeardFromPeer();
    if (!isStarted()) {
      setMillis(state.stampMs());
      wallOffsetMs = state.wallOffsetMs();
    }
    raiseClock(state.stampMs());
    firstContactMs = Math.min(firstContactMs, getMillis());
    recordDiscontinuity(state.continuousSinceMs(), state.discontinuityOffsetMs());
    raiseHorizon(state.horizonMs());
    raiseHorizonFloor(state.horizonFloorMs());
    if (isFirstContact) {
      // The process may end before its first periodic save. A restart of all nodes would then start
      // from wall time again, or set the clock back by more than MAX_UNSAVED_MS.
      Futures.detachFuture(loop, saveState());
    }
  }

  /** {@code timeMs} is at most the stamp floor that each member has saved. */
  public void raiseHorizon(long timeMs) {
    if (timeMs > horizonMs) {
      horizonMs = timeMs;
      if (timeMs > firstContactMs && wallClock.isConfirmed()) {
        detectOutage();
        mayHaveStopped = false;
        wallOffsetMs = getMillis() - wallClock.getMillis();
      }
    }
  }

  /** Refuses writes with a horizon below {@code timeMs}, or below this node's if that is lower. */
  public void raiseHorizonFloor(long timeMs) {
    horizonFloorMs = Math.max(horizonFloorMs, Math.min(timeMs, horizonMs));
  }

  /** Raises the stamp floor to {@link #FLOOR_LAG_MS} ago, and returns the state once durable. */
  public CompletableFuture<StampState> saveState() {
    StampState state = getState();
    stampFloorMs = state.stampMs() - FLOOR_LAG_MS;
    return blobs.put(BLOB_NAME, StampState.CODEC.toBytes(state)).thenApply(durable -> state);
  }

  /** The clock has missed time if it still lags although it has adopted a peer's. */
  private void detectOutage() {
    if (mayHaveStopped
        && hasHeardFromPeer()
        && wallClock.isConfirmed()
        && wallClock.getMillis() + wallOffsetMs - getMillis() > Version.MAX_CLOCK_SKEW_MS) {
      recordDiscontinuity(firstContactMs + MAX_UNSAVED_MS);
    }
  }

  private void raiseClock(long timeMs) {
    long lagMs = timeMs - getMillis();
    if (lagMs > 0) {
      setMillis(timeMs);
    }
    if (lagMs > Version.MAX_CLOCK_SKEW_MS) {
      wallClock.suspectSuspension();
    }
  }

  private void setMillis(long timeMs) {
    baseMs = timeMs;
    baseNanos = loop.getNanos();
  }
}
