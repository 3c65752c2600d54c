package dev.weir.core.clock;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.weir.core.net.NodeId;
import dev.weir.core.runtime.EventLoop;
import dev.weir.core.runtime.Futures;
import dev.weir.core.runtime.OperationException;
import dev.weir.core.runtime.Setting;
import dev.weir.core.runtime.Settings;
import dev.weir.core.store.BlobStore;
import dev.weir.core.store.DirectoryEpoch;
import dev.weir.core.version.Bounds;
import dev.weir.core.version.LegacyExpiry;
import dev.weir.core.version.ReadTime;
import dev.weir.core.version.Version;
import dev.weir.core.version.WriteTime;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The stamp clock: it stamps writes, and decides which stamps this node accepts
 * (journal/cluster-clock.md). It advances with monotonic time and adopts higher values from peers.
 * It never falls, and no jump of it is corrected.
 *
 * <p>A reboot or a suspension of the kernel <i>stops</i> the clock. It runs again once it has the
 * value of a running peer, or once two stopped nodes have estimated their downtime from wall time.
 * It is <i>confirmed</i> once no member's clock can be ahead of it.
 *
 * <p>The <i>horizon</i> is the least of the stamp floors that all members have saved. Invariant: a
 * write that starts after any node knows a horizon is not acknowledged with a lower stamp. An
 * acknowledgement needs two nodes, so it holds although one disk has lost its floor.
 *
 * <p>Thread ownership: the event loop.
 */
public final class ClusterMonotonicClock {
  /** How long a deleted or expired write still replaces its writer's lower sequences. */
  public static final Setting<Long> GRACE =
      Setting.ofLong(
          "tombstone.grace_ms",
          Bounds.DEFAULT_GRACE_MS,
          Bounds.MIN_GRACE_MS,
          365L * 24 * 3_600_000);

  /**
   * Whether stopped nodes estimate their downtime. Without it no fast wall clock hides a live
   * value, but every outage of all nodes prolongs the TTLs (journal/cluster-clock.md).
   */
  public static final Setting<Boolean> COUNT_DOWNTIME =
      Setting.ofBoolean("ttl.count_downtime", true);

  /** Exceeds a write's deadline, so that a floor refuses no write that is merely in flight. */
  public static final long FLOOR_LAG_MS = 2_500;

  /** A clock that is further ahead of wall time needs over two days to return to it. */
  public static final long MAX_WALL_LEAD_MS = 3_600_000;

  /** While it is ahead of wall time, the clock loses 1 ms in this many. */
  public static final int SLEW_DIVISOR = 64;

  /** Clocks this close count as equal, because one round trip cannot compare them better. */
  static final long TOLERANCE_MS = ClusterWallClock.MAX_ROUND_TRIP_MS;

  private static final long WARNING_LEAD_MS = 60_000;

  /** How long after a stopped peer's answer a running peer can still prevent an estimate. */
  private static final long ESTIMATE_DELAY_MS = 300;

  private static final Logger LOG = LoggerFactory.getLogger(ClusterMonotonicClock.class);

  private final EventLoop loop;
  private final ClusterWallClock wallClock;
  private final BlobStore blobs;
  private final DirectoryEpoch lineage;
  private final boolean countsDowntime;
  private final CopyAges ages;
  private final JumpDetector jumps;
  private final List<Runnable> suspensionListeners = new ArrayList<>();

  private final ForwardClock stamp = new ForwardClock();

  /** See {@link #getMeasuredMillis}. */
  private final ForwardClock measured = new ForwardClock();

  /** Stamp minus wall time when the clock last ran. */
  private long offsetMs;

  private ClockSkip lastSkip;

  private long horizonMs;
  private long horizonFloorMs;

  /** The horizon of new writes. It can pass {@link #horizonMs}. */
  private long writeHorizonMs;

  private boolean isStopped;

  /** When a stopped peer first answered this stopped clock. */
  private @Nullable Long firstAnswerNanos;

  private boolean isConfirmed;

  /** The clock after it last started, resumed or jumped. Only all members together pass it. */
  private long continuousSinceMs;

  /** The nodes whose clocks have been sampled since then. */
  private final Set<NodeId> sampledNodes = new HashSet<>();

  private boolean hasHeardFromPeer;

  /** Whether this process has had the cluster's time, so that only a standstill puts it behind. */
  private boolean hasSynchronized;

  /** Whether the kernel has suspended this process since the clock was last confirmed. */
  private boolean hasKernelSuspension;

  private boolean hasSteppedForward;
  private int suspensionCount;
  private long lastSuspensionMs;

  /** The last reading of {@link EventLoop#readSuspendedMillis}. */
  private long suspendedMs;

  /** A lower stamp was issued before the last suspension, and after contact with a peer. */
  private long checkedUntilMs;

  private LegacyExpiry legacyExpiry;
  private LegacyExpiry.@Nullable Lag pendingLag;
  private CompletableFuture<?> periodicSave = CompletableFuture.completedFuture(null);

  /** {@code storedMs} is a little below the highest stamp in the store, and never above it. */
  public ClusterMonotonicClock(
      EventLoop loop,
      Settings settings,
      ClusterWallClock wallClock,
      BlobStore blobs,
      DirectoryEpoch lineage,
      SavedClock saved,
      long storedMs) {
    this.loop = loop;
    this.wallClock = wallClock;
    this.blobs = blobs;
    this.lineage = lineage;
    countsDowntime = settings.get(COUNT_DOWNTIME);
    jumps = new JumpDetector(Version.MAX_CLOCK_SKEW_MS, loop.getNanos());
    suspendedMs = loop.readSuspendedMillis();
    SavedClock.HostTime now = readHostTime();
    if (saved.isPlausible()) {
      long startMs = saved.computeStartStampMs(now, storedMs);
      stamp.raiseTo(startMs, now.monotonicNanos());
      measured.raiseTo(saved.measuredMs() + startMs - saved.stampMs(), now.monotonicNanos());
      offsetMs = saved.offsetMs();
      horizonMs = saved.horizonMs();
      horizonFloorMs = saved.horizonFloorMs();
      writeHorizonMs = Math.max(horizonMs, horizonFloorMs);
      isStopped = saved.isStoppedAt(now);
      isConfirmed = saved.isConfirmedAt(now);
      continuousSinceMs = startMs;
    }
    lastSkip = saved.lastSkip();
    legacyExpiry = saved.legacyExpiry();
    pendingLag = saved.pendingLag();
    ages =
        new CopyAges(
            () -> Math.floorDiv(loop.getNanos(), 1_000_000),
            saved.uptimeMs() + saved.computeElapsedMs(now),
            saved.uptimeId() != 0
                ? saved.uptimeId()
                : loop.getRandom().nextInt(1, Integer.MAX_VALUE));
    ages.adoptSnapshot(saved.ages(), saved.computeElapsedMs(now));
    wallClock.setStepListener(this::handleForwardStep);
  }

  /** The step may be a pause of this host, and is downtime if the kernel reports a suspension. */
  private void handleForwardStep() {
    long previousSuspendedMs = suspendedMs;
    suspendedMs = loop.readSuspendedMillis();
    if (isStarted() && suspendedMs - previousSuspendedMs >= ClusterWallClock.MIN_STEP_MS) {
      isStopped = true;
      hasKernelSuspension = true;
    }
    firstAnswerNanos = null;
    isConfirmed = false;
    restartConfirmation();
    hasSteppedForward = true;
    checkedUntilMs = hasHeardFromPeer ? getMillis() : checkedUntilMs;
    hasHeardFromPeer = false;
  }

  private void restartConfirmation() {
    continuousSinceMs = getMillis();
    sampledNodes.clear();
  }

  public CopyAges getAges() {
    return ages;
  }

  public LegacyExpiry getLegacyExpiry() {
    return legacyExpiry;
  }

  public void adoptLegacyExpiry(LegacyExpiry other) {
    legacyExpiry = legacyExpiry.merge(other);
  }

  public boolean isStarted() {
    return stamp.isStarted();
  }

  /** Returns whether the clock lacks the time of a reboot or of a suspension of the kernel. */
  public boolean isStopped() {
    return isStopped;
  }

  /** Returns whether the clock has adopted a peer's state since its start or last suspension. */
  public boolean hasHeardFromPeer() {
    return hasHeardFromPeer;
  }

  /** Returns false while a member's clock may be ahead, after a start or a detected suspension. */
  public boolean isConfirmed() {
    return isConfirmed;
  }

  /** Returns whether the clock is stopped, or has just become unconfirmed. */
  public boolean needsSamples() {
    return isStopped || (!isConfirmed && getMillis() - continuousSinceMs < TOLERANCE_MS);
  }

  /** Returns 0 until the clock has started. */
  public long getMillis() {
    return stamp.getMillis(loop.getNanos());
  }

  /** Returns what estimates and restores have added to the clock, less what it has slewed. */
  public long getSkippedMs() {
    long nowNanos = loop.getNanos();
    return stamp.getMillis(nowNanos) - measured.getMillis(nowNanos);
  }

  /**
   * Returns the clock without {@link #getSkippedMs}. No wall clock affects it, so it is behind a
   * peer's only if this node has stood still.
   */
  public long getMeasuredMillis() {
    return measured.getMillis(loop.getNanos());
  }

  /** Returns how far the clock is ahead of a confirmed wall time, or else 0. */
  public long getWallLeadMs() {
    return canDetectExpiry() ? Math.max(0, offsetMs) : 0;
  }

  /** Notes the offset from wall time, and selects the clock's rate. Call it every second. */
  public void compareWithWallTime() {
    long newOffsetMs = getMillis() - wallClock.getMillis();
    if (!canDetectExpiry()) {
      return;
    }
    if (newOffsetMs > WARNING_LEAD_MS && offsetMs <= WARNING_LEAD_MS) {
      LOG.warn(
          "the stamp clock is ahead of wall time by leadMs={}, so outages prolong TTLs; check NTP on all hosts",
          newOffsetMs);
    }
    offsetMs = newOffsetMs;
    stamp.setSlewing(offsetMs > TOLERANCE_MS, loop.getNanos());
  }

  /** Returns the clock's value if wall time has measured its stop. It never passes wall time. */
  private long estimateMillis() {
    return Math.max(getMillis(), wallClock.getMillis() + Math.min(0, offsetMs));
  }

  /**
   * {@code listener} runs when a peer's clock shows that this process has stood still. It may then
   * have resumed from a memory snapshot.
   */
  public void addSuspensionListener(Runnable listener) {
    suspensionListeners.add(listener);
  }

  /** Records that a peer has shown a standstill or a rollback of this process. */
  public void recordSuspension() {
    suspensionCount++;
    lastSuspensionMs = getMillis();
    suspensionListeners.forEach(Runnable::run);
  }

  /** Returns the stamp at the last run of the suspension listeners, or 0. */
  public long getLastSuspensionMs() {
    return lastSuspensionMs;
  }

  /** Counts the runs of the suspension listeners. */
  public int getSuspensionCount() {
    return suspensionCount;
  }

  /** Returns a time below the stamps of all writes in flight. */
  public long getTrailingHorizonMs() {
    return getMillis() - FLOOR_LAG_MS;
  }

  /**
   * The horizon of a new write follows this clock. The cluster's horizon stalls while a member is
   * unreachable, and an entry would then cover the writes that follow its period.
   */
  public WriteTime getWriteTime() {
    long wallMs = wallClock.getWriteMillis();
    long stampMs = getMillis();
    raiseWriteHorizon(stampMs - FLOOR_LAG_MS);
    return new WriteTime(stampMs, writeHorizonMs, wallMs);
  }

  /** Returns whether a clock of {@code time}, which this node accepts now, may be behind. */
  public boolean isUnconfirmed(WriteTime time) {
    return !isConfirmed || time.stampMs() - time.wallMs() > Version.MAX_CLOCK_SKEW_MS;
  }

  /** Returns whether {@link #getReadTime} hides every confirmed value that has expired. */
  public boolean canDetectExpiry() {
    return wallClock.isConfirmed() && hasHeardFromPeer && !isStopped;
  }

  /** An unconfirmed wall clock confirms no expiry. */
  public ReadTime getReadTime() {
    long wallMs = wallClock.getExpiryCutoffMillis();
    return new ReadTime(
        wallMs, getMillis(), /* assumedDowntimeMs= */ 0, lastSkip.stampMs(), legacyExpiry);
  }

  /**
   * For a read that may miss a value. Until a peer answers, this host's wall clock measures its
   * reboot or suspension.
   */
  public ReadTime getStaleReadTime() {
    long wallMs = wallClock.getMillis();
    long stampMs = getMillis();
    boolean assumesDowntime =
        hasHeardFromPeer
            ? isStopped && countsDowntime
            : isStopped || hasSteppedForward || !isStarted();
    return new ReadTime(
        wallMs,
        stampMs,
        assumesDowntime ? estimateMillis() - stampMs : 0,
        lastSkip.stampMs(),
        legacyExpiry);
  }

  public StampState getState() {
    wallClock.detectStep();
    long estimateMs = isStopped ? (countsDowntime ? estimateMillis() : getMillis()) : 0;
    return new StampState(
        getMillis(),
        getMeasuredMillis(),
        horizonMs,
        horizonFloorMs,
        lastSkip.stampMs(),
        estimateMs,
        isConfirmed);
  }

  /** Returns whether this node may acknowledge a write, and adopts the write's horizon if so. */
  public boolean tryAcceptWrite(long writeStampMs, long versionHorizonMs) {
    if (writeStampMs < getTrailingHorizonMs()
        || writeStampMs > StampState.MAX_STAMP_MS
        || writeStampMs < Math.max(writeHorizonMs, versionHorizonMs)
        || versionHorizonMs < horizonFloorMs) {
      return false;
    }
    raiseWriteHorizon(Math.min(versionHorizonMs, getMillis()));
    return true;
  }

  /** Returns whether this node may store a write that it has stamped itself. */
  public boolean tryAcceptOwnStamp(long stampMs) {
    return hasHeardFromPeer || stampMs < checkedUntilMs;
  }

  /** Raises a started clock to a peer's, as every frame does. */
  public void adoptStamp(long peerStampMs, long peerMeasuredMs) {
    long nowNanos = loop.getNanos();
    if (!isStarted()
        || (peerStampMs <= stamp.getMillis(nowNanos)
            && peerMeasuredMs <= measured.getMillis(nowNanos))
        || !StampState.isPlausible(peerStampMs, peerMeasuredMs)) {
      return;
    }
    wallClock.detectStep();
    followSkips();
    long leadMs = stamp.raiseTo(peerStampMs, nowNanos);
    long measuredLeadMs = measured.raiseTo(peerMeasuredMs, nowNanos);
    followSkips();
    if (leadMs > TOLERANCE_MS) {
      restartConfirmation();
    }
    // An estimate explains the stop before this process started, but not a stop of this process.
    long standstillMs = hasKernelSuspension ? measuredLeadMs : Math.min(measuredLeadMs, leadMs);
    long jumpMs = standstillMs > 0 ? jumps.recordLead(standstillMs, nowNanos) : 0;
    if (jumpMs > 0) {
      handleStandstill(jumpMs);
    }
  }

  private void followSkips() {
    lastSkip = lastSkip.followClock(getMillis(), getSkippedMs());
  }

  private void handleStandstill(long jumpMs) {
    wallClock.suspectSuspension();
    if (pendingLag != null) {
      pendingLag = pendingLag.addJump(jumpMs);
      legacyExpiry = legacyExpiry.addLag(pendingLag);
    }
    if (hasSynchronized) {
      lastSkip = lastSkip.raiseTo(getMillis());
      recordSuspension();
    }
  }

  /**
   * Raises the clock to that of a cluster whose entries this one is about to store.
   *
   * @return completes when the new value is durable
   * @throws OperationException if the clock has not started, or no clock can have that value
   */
  public CompletableFuture<?> adoptSourceStamp(long sourceStampMs) {
    if (!isStarted() || sourceStampMs > StampState.MAX_STAMP_MS) {
      throw new OperationException(
          "the stamp clock at stampMs=%d cannot adopt sourceStampMs=%d"
              .formatted(getMillis(), sourceStampMs));
    }
    if (sourceStampMs <= getMillis()) {
      return CompletableFuture.completedFuture(null);
    }
    skipTo(sourceStampMs);
    return saveState();
  }

  private void skipTo(long stampMs) {
    adoptStamp(stampMs, getMeasuredMillis());
  }

  /** Starts the clock if necessary. No time falls. */
  public void adoptState(StampState state) {
    if (!state.isPlausible()) {
      return;
    }
    wallClock.detectStep();
    if (isStarted()) {
      adoptStamp(state.stampMs(), state.measuredMs());
    } else {
      startClock(state);
    }
    lastSkip = lastSkip.raiseTo(state.lastSkipMs());
    raiseHorizon(state.horizonMs());
    raiseWriteHorizon(state.horizonFloorMs());
    raiseHorizonFloor(state.horizonFloorMs());
    // The process may end before its first periodic save. A restart of all nodes would then start
    // from wall time again, or set the clock back by more than the interval between two saves.
    if (!hasHeardFromPeer) {
      hasHeardFromPeer = true;
      Futures.detachFuture(loop, saveState());
    }
  }

  private void startClock(StampState state) {
    long nowNanos = loop.getNanos();
    stamp.raiseTo(state.stampMs(), nowNanos);
    measured.raiseTo(state.measuredMs(), nowNanos);
    lastSkip = new ClockSkip(state.lastSkipMs(), getSkippedMs());
    isStopped = state.isStopped();
    offsetMs = Math.max(state.stampMs(), state.estimateMs()) - wallClock.getMillis();
    restartConfirmation();
  }

  /**
   * Compares the clock with the adopted {@code state} of {@code peer}, which is at most one round
   * trip old. A confirmed peer confirms it, and so do all other members together.
   */
  public void recordSample(NodeId peer, StampState state, Predicate<Set<NodeId>> coversMembers) {
    if (!state.isPlausible()) {
      return;
    }
    if (isStopped && (!state.isStopped() || tryCountDowntime(state.estimateMs()))) {
      isStopped = false;
      Futures.detachFuture(loop, saveState());
    }
    sampledNodes.add(peer);
    if (isStopped) {
      return;
    }
    hasSynchronized = true;
    if ((state.isConfirmed() && getMillis() - state.stampMs() <= TOLERANCE_MS)
        || coversMembers.test(sampledNodes)) {
      confirmClock();
    }
  }

  /** The lower estimate counts, so one fast wall clock moves no clock. */
  private boolean tryCountDowntime(long peerEstimateMs) {
    if (!countsDowntime) {
      return true;
    }
    if (firstAnswerNanos == null) {
      firstAnswerNanos = loop.getNanos();
    }
    if (NANOSECONDS.toMillis(loop.getNanos() - firstAnswerNanos) < ESTIMATE_DELAY_MS) {
      return false;
    }
    long estimateMs = Math.min(estimateMillis(), peerEstimateMs);
    LOG.info(
        "no peer has a running stamp clock; counted downtimeMs={} by wall time",
        Math.max(0, estimateMs - getMillis()));
    skipTo(estimateMs);
    return true;
  }

  private void confirmClock() {
    isConfirmed = true;
    hasKernelSuspension = false;
    pendingLag = null;
  }

  /**
   * {@code timeMs} is at most the stamp floor that each unfenced member has saved and reported. The
   * fenced ones have reported {@code fencedTimeMs}. One that has not reported since this clock
   * started may have kept running, so the clock stays unconfirmed.
   */
  public void recordClusterFloor(long timeMs, long fencedTimeMs) {
    wallClock.detectStep();
    raiseHorizon(Math.min(timeMs, getMillis()));
    if (!isStopped && Math.min(timeMs, fencedTimeMs) > continuousSinceMs) {
      confirmClock();
    }
  }

  /** No replica's complete time is above the result, unless this node has lost or missed it. */
  public long getHorizonFloorMs() {
    return horizonFloorMs;
  }

  /** Refuses writes with a horizon below {@code timeMs}, or below this node's if that is lower. */
  public void raiseHorizonFloor(long timeMs) {
    horizonFloorMs = Math.max(horizonFloorMs, Math.min(timeMs, writeHorizonMs));
  }

  /** No entry whose bound is below {@code timeMs} covers the writes that this node stamps later. */
  public void raiseWriteHorizon(long timeMs) {
    writeHorizonMs = Math.max(writeHorizonMs, timeMs);
  }

  private void raiseHorizon(long timeMs) {
    raiseWriteHorizon(timeMs);
    horizonMs = Math.max(horizonMs, timeMs);
  }

  public void startPeriodicSaves() {
    loop.scheduleRepeating(
        SavedClock.SAVE_INTERVAL_MS,
        () -> {
          if (hasHeardFromPeer && periodicSave.isDone()) {
            periodicSave = saveState();
            Futures.detachFuture(loop, periodicSave);
          }
        });
  }

  /** Returns the state once it is durable. */
  public CompletableFuture<StampState> saveState() {
    compareWithWallTime();
    StampState state = getState();
    // In this order, the next process counts no time twice.
    AgeSnapshot agesSnapshot = ages.takeSnapshot();
    long uptimeMs = ages.getUptimeMs();
    SavedClock.HostTime hostTime = readHostTime();
    var saved =
        new SavedClock(
            state.stampMs(),
            state.measuredMs(),
            horizonMs,
            horizonFloorMs,
            offsetMs,
            lastSkip,
            isStopped,
            isConfirmed,
            hostTime,
            agesSnapshot,
            uptimeMs,
            ages.getUptimeId(),
            legacyExpiry,
            pendingLag);
    return blobs
        .put(SavedClock.BLOB_NAME, SavedClock.CODEC.toBytes(saved))
        .thenApply(done -> state);
  }

  private SavedClock.HostTime readHostTime() {
    EventLoop.ClockReading reading = loop.readClocks();
    return new SavedClock.HostTime(
        lineage.id(), loop.getMonotonicClockId(), reading.nanos(), reading.wallMs(), suspendedMs);
  }
}
