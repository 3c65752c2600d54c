package dev.weir.core.clock;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.weir.core.net.NodeId;
import dev.weir.core.runtime.EventLoop;
import dev.weir.core.runtime.Futures;
import dev.weir.core.runtime.Setting;
import dev.weir.core.runtime.Settings;
import dev.weir.core.store.BlobStore;
import dev.weir.core.store.DirectoryEpoch;
import dev.weir.core.store.Store;
import dev.weir.core.version.Arrival;
import dev.weir.core.version.BackwardStep;
import dev.weir.core.version.Bounds;
import dev.weir.core.version.Downtime;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.OffsetHistory;
import dev.weir.core.version.ReadTime;
import dev.weir.core.version.StampLag;
import dev.weir.core.version.Version;
import dev.weir.core.version.WriteTime;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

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
public final class ClusterMonotonicClock {
  /** How long a deleted or expired write still replaces its writer's lower sequences. */
  public static final Setting<Long> GRACE =
      Setting.ofLong(
          "tombstone.grace_ms",
          Bounds.DEFAULT_GRACE_MS,
          Bounds.MIN_GRACE_MS,
          365L * 24 * 3_600_000);

  /**
   * Whether reads count the {@link Downtime}. Without it no wall-clock error hides a live value,
   * but every outage of all nodes prolongs the TTLs (journal/ttl-invariant.md).
   */
  public static final Setting<Boolean> COUNT_DOWNTIME =
      Setting.ofBoolean("ttl.count_downtime", true);

  /** Exceeds a write's deadline, so that a floor refuses no write that is merely in flight. */
  public static final long FLOOR_LAG_MS = 2_500;

  private static final Logger LOG = LoggerFactory.getLogger(ClusterMonotonicClock.class);
  private static final String BLOB_NAME = "stamp-clock";
  private static final int RANDOM_ID_BITS = 20;

  private final EventLoop loop;
  private final ClusterWallClock wallClock;
  private final Store store;
  private final BlobStore blobs;
  private final DirectoryEpoch lineage;
  private final long graceMs;
  private final boolean countsDowntime;
  private final CopyAges ages;
  private final LagTracker lags;
  private final DowntimeTracker downtimes;
  private final HiddenPauseTracker hiddenPauses;
  private final ClockPeriods periods;
  private final BackwardStepDetector backwardSteps;
  private final JumpDetector lagJumps;
  private final JumpDetector suspensionJumps;
  private final List<Runnable> suspensionListeners = new ArrayList<>();
  private Runnable lagListener = () -> {};

  /** The clock's value at {@link #baseNanos}, or 0 until it starts. */
  private long baseMs;

  private long baseNanos;

  private long horizonMs;
  private long horizonFloorMs;

  /** The horizon of new writes. It can pass {@link #horizonMs}. */
  private long writeHorizonMs;

  private boolean hasTrailingHorizon;

  private boolean hasHeardFromPeer;
  private boolean hasSteppedForward;

  /** Whether a step of the wall clock has ended a confirmation since the last jump. */
  private boolean wasConfirmed;

  private int suspensionCount;

  /** The last reading of {@link EventLoop#readSuspendedMillis}. */
  private long suspendedMs;

  /** The timeline with which the clock last agreed. Only a suspension puts it behind that one. */
  private long joinedTimelineId = -1;

  /** A lower stamp was issued before the last suspension, and after contact with a peer. */
  private long checkedUntilMs;

  /** The clock after it last started, resumed or jumped. Only all members together pass it. */
  private long timelineStartMs;

  /** The nodes whose clocks have been sampled since then. */
  private final Set<NodeId> sampledNodes = new HashSet<>();

  /** The coordinators that have answered a request since the start or the last suspension. */
  private final Set<NodeId> checkedCoordinators = new HashSet<>();

  private Timeline savedTimeline;
  private CompletableFuture<?> periodicSave = CompletableFuture.completedFuture(null);

  /** The first save that has the present unconfirmed writes and lag. */
  private CompletableFuture<?> timelineSave = CompletableFuture.completedFuture(null);

  public ClusterMonotonicClock(
      NodeId selfId,
      EventLoop loop,
      Settings settings,
      ClusterWallClock wallClock,
      Store store,
      BlobStore blobs,
      DirectoryEpoch lineage) {
    this.store = store;
    this.lineage = lineage;
    this.loop = loop;
    this.wallClock = wallClock;
    this.blobs = blobs;
    lagJumps = new JumpDetector(LagTracker.TOLERANCE_MS, loop.getNanos());
    suspensionJumps = new JumpDetector(Version.MAX_CLOCK_SKEW_MS, loop.getNanos());
    graceMs = settings.get(GRACE);
    countsDowntime = settings.get(COUNT_DOWNTIME);
    byte[] bytes = blobs.get(BLOB_NAME);
    SavedClock savedClock =
        bytes == null
            ? SavedClock.of(
                StampState.NOT_STARTED,
                BackwardStep.NONE,
                null,
                AgeSnapshot.EMPTY,
                0,
                OffsetHistory.EMPTY,
                List.of())
            : SavedClock.CODEC.fromBytes(bytes);
    suspendedMs = loop.readSuspendedMillis();
    SavedClock.HostTime now = readHostTime();
    StampState saved = savedClock.computeStartState(now, bytes == null ? 0 : store.getEndStampMs());
    backwardSteps =
        new BackwardStepDetector(
            savedClock.computeBackwardStep(now, saved.stampMs()),
            now.wallMs() - NANOSECONDS.toMillis(now.monotonicNanos()));
    hiddenPauses = new HiddenPauseTracker(selfId, lineage.id());
    setMillis(saved.stampMs());
    hiddenPauses.takeRecentWrites(saved.stampMs());

    horizonMs = saved.horizonMs();
    horizonFloorMs = saved.horizonFloorMs();
    writeHorizonMs = Math.max(horizonMs, horizonFloorMs);
    savedTimeline = saved.timeline();
    lags = new LagTracker(savedTimeline, saved.extension().previousTimelineId());
    downtimes = new DowntimeTracker(wallClock, saved, savedClock);
    ages = new CopyAges(() -> Math.floorDiv(loop.getNanos(), 1_000_000), savedClock.uptimeMs());
    if (savedClock.ages() == null) {
      ages.trustStamps(horizonMs, saved.stampMs() - savedTimeline.lag().lagMs());
    } else {
      ages.adoptSnapshot(savedClock.ages(), savedClock.computeElapsedMs(now));
    }
    long newTimelineId = createTimelineId();
    if (!isStarted() || !savedClock.isContinuous(now)) {
      lags.startTimeline(newTimelineId);
    }
    periods = new ClockPeriods(savedClock.periods());
    if (savedClock.periods().isEmpty() || !savedClock.isContinuous(now)) {
      startPeriod(Math.max(0, saved.stampMs() - savedClock.stampMs()));
    }
    savedClock.findSuspendedMs(now).ifPresent(this::detectKernelSuspension);
    wallClock.setStepListener(this::handleSuspension);
  }

  /**
   * The kernel takes the length of a suspension from the host's real-time clock. It is therefore
   * only downtime: added to this clock, one host's error would age every value for ever.
   */
  private void detectKernelSuspension(long previousSuspendedMs) {
    suspendedMs = loop.readSuspendedMillis();
    if (suspendedMs - previousSuspendedMs >= ClusterWallClock.MIN_STEP_MS) {
      downtimes.recordSuspension(getMillis());
    }
  }

  private void startPeriod(long jumpMs) {
    periods.startPeriod(loop.getRandom().nextLong(1, Arrival.PERIOD_ID_LIMIT), getMillis(), jumpMs);
  }

  public ClockPeriods.Readings getVerifiedReadings() {
    return periods.getReadings(getMillis());
  }

  /** Returns an accepted {@code write} with its {@link Arrival} here, if it has a timeline tag. */
  public KeyState addArrival(KeyState write) {
    Version version = write.versions().get(0);
    if (version.timelineTag() == 0) {
      return write;
    }
    long arrival =
        Arrival.encodeArrival(periods.getCurrentId(), getMillis() - version.timestampMs());
    return new KeyState(write.vector(), List.of(version.withArrivals(arrival, Arrival.NONE)));
  }

  private void handleSuspension() {
    detectKernelSuspension(suspendedMs);
    hasSteppedForward = true;
    checkedCoordinators.clear();
    wasConfirmed |= lags.isConfirmed();
    lags.startTimeline(createTimelineId());
    checkedUntilMs = hasHeardFromPeer ? getMillis() : checkedUntilMs;
    hasHeardFromPeer = false;
  }

  public CopyAges getAges() {
    return ages;
  }

  public HiddenPauseTracker getHiddenPauses() {
    return hiddenPauses;
  }

  public OffsetHistory getOffsets() {
    return downtimes.getOffsets();
  }

  public void adoptOffsets(OffsetHistory peerOffsets) {
    downtimes.adoptOffsets(peerOffsets);
  }

  public boolean isStarted() {
    return baseMs != 0;
  }

  /** Returns whether the clock has adopted a peer's state since its start or last suspension. */
  public boolean hasHeardFromPeer() {
    return hasHeardFromPeer;
  }

  /** Returns false while the clock may lag after a start or a detected suspension. */
  public boolean isConfirmed() {
    return lags.isConfirmed();
  }

  /**
   * Returns an even tag from {@code issuerHash}, or the timeline's odd one if the clock is
   * unconfirmed and has met another such clock, which accepts its stamps, or has met none. In a
   * large cluster, a write can be the first frame between the two.
   */
  public int getTimelineTag(long issuerHash) {
    boolean mayLag = lags.tracksWrites() || (!lags.isConfirmed() && !hasHeardFromPeer);
    return mayLag
        ? (int) (lags.getTimeline().id() >> RANDOM_ID_BITS) | 1
        : ((int) issuerHash << 2) | 2;
  }

  /** Returns whether the clock has just started, resumed or jumped, and is still unconfirmed. */
  public boolean isTimelineNew() {
    return isStarted()
        && !lags.isConfirmed()
        && getMillis() - timelineStartMs < LagTracker.TOLERANCE_MS;
  }

  /** Returns 0 until the clock has started. */
  public long getMillis() {
    return isStarted() ? baseMs + NANOSECONDS.toMillis(loop.getNanos() - baseNanos) : 0;
  }

  /** Includes a lag that {@link #getState} does not publish yet. */
  public StampLag getLag() {
    return isJumpCheckPending() ? lags.getLag().merge(hiddenPauses.getPendingLag()) : lags.getLag();
  }

  /** Returns whether samples may still show which recent writes preceded an unexplained jump. */
  public boolean isJumpCheckPending() {
    return hiddenPauses.isCheckPending();
  }

  /** Returns those {@code members} that have not been sampled since an unexplained jump. */
  public List<NodeId> listUnsampledAfterJump(List<NodeId> members) {
    return members.stream().filter(hiddenPauses::awaitsAnswer).toList();
  }

  /**
   * Publishes the lag of an unexplained jump once {@code members} have answered or timed out.
   *
   * @param needsReceipts false while a member may run a release without {@link Receipts}
   */
  public void advanceJumpCheck(List<NodeId> members, boolean needsReceipts) {
    StampLag previousLag = getLag();
    hiddenPauses.advanceCheck(members, needsReceipts, getMillis());
    publishSharedLag();
    reportLagChange(previousLag);
    saveIfChanged();
  }

  private void publishSharedLag() {
    if (hiddenPauses.hasReport() && !isJumpCheckPending()) {
      lags.addLag(hiddenPauses.takeLagUpdate().dropIfPassed(horizonMs));
      hiddenPauses.dropPassedReport(horizonMs);
    }
  }

  /** {@code listener} runs when the lag has grown, before any write that it covers arrives. */
  public void setLagListener(Runnable listener) {
    lagListener = listener;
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
    suspensionListeners.forEach(Runnable::run);
  }

  /** Counts the runs of the suspension listeners. */
  public int getSuspensionCount() {
    return suspensionCount;
  }

  /**
   * Makes the horizon of new writes follow the stamp clock. The cluster's horizon stalls while a
   * member is unreachable, and a marker would then cover the writes that follow its period.
   */
  public void enableTrailingHorizon() {
    hasTrailingHorizon = true;
  }

  /** Returns a time below the stamps of all nodes whose lag is known. */
  public long getTrailingHorizonMs() {
    return getMillis() - getLag().lagMs() - FLOOR_LAG_MS;
  }

  public WriteTime getWriteTime() {
    if (hasTrailingHorizon) {
      raiseWriteHorizon(getTrailingHorizonMs());
    }
    return new WriteTime(getMillis(), writeHorizonMs, wallClock.getWriteMillis());
  }

  /** Returns whether {@link #getReadTime} hides every value that has expired. */
  public boolean canDetectExpiry() {
    return wallClock.isConfirmed() && hasHeardFromPeer;
  }

  /** An unconfirmed wall clock confirms no expiry. */
  public ReadTime getReadTime() {
    return createReadTime(wallClock.getExpiryCutoffMillis(), this::getCountedDowntime);
  }

  /**
   * For a read that may miss a value. Until a peer answers, this host's wall clock measures its
   * reboot or suspension.
   */
  public ReadTime getStaleReadTime() {
    long wallMs = wallClock.getMillis();
    boolean assumesOutage = !hasHeardFromPeer && (hasSteppedForward || downtimes.mayHaveStopped());
    return createReadTime(
        wallMs, assumesOutage ? downtimes::assumeOutage : this::getCountedDowntime);
  }

  private Downtime getCountedDowntime(long stampMs) {
    return countsDowntime ? downtimes.getDowntime(stampMs) : Downtime.NONE;
  }

  private ReadTime createReadTime(long wallMs, LongFunction<Downtime> downtimeByStamp) {
    long stampMs = getMillis();
    return new ReadTime(
        wallMs,
        stampMs,
        getLag(),
        downtimeByStamp.apply(stampMs),
        countsDowntime
            ? downtimes.getRestores()
            : downtimes.getRestores().addDowntime(downtimes.getDowntime(stampMs)),
        downtimes.getOffsets(),
        detectBackwardStep());
  }

  private BackwardStep detectBackwardStep() {
    // In this order, a pause between the readings does not look like a backward step.
    long monotonicMs = NANOSECONDS.toMillis(loop.getNanos());
    return backwardSteps.detectStep(wallClock.getMillis(), monotonicMs, getMillis());
  }

  /** See {@link DowntimeTracker#recordImport}. */
  public void recordImport(boolean mayHaveProtocol6Member) {
    downtimes.recordImport(getMillis(), mayHaveProtocol6Member);
  }

  public StampState getState() {
    wallClock.detectStep();
    return createState(lags.getTimeline(), List.of());
  }

  /** As {@link #getState}, with the hidden pauses that other nodes have reported. */
  public StampState getStateForSample() {
    wallClock.detectStep();
    return createState(lags.getTimeline(), hiddenPauses.listPeerReports());
  }

  private Timeline getLocalTimeline() {
    Timeline timeline = lags.getTimeline();
    return new Timeline(timeline.id(), timeline.unconfirmed(), getLag());
  }

  private StampState createState(
      Timeline timeline, List<HiddenPauseTracker.Report> relayedReports) {
    return new StampState(
        getMillis(),
        horizonMs,
        horizonFloorMs,
        timeline,
        downtimes.getRecorded(),
        downtimes.mayHaveStopped(),
        new StampExtension(
            downtimes.getAssumedOutage(),
            downtimes.getOutageEndStampMs(),
            downtimes.getRestores(),
            hiddenPauses.getReport(),
            lags.getPreviousTimelineId(),
            timeline.lag().lagMs() == 0 ? 0 : hiddenPauses.getContinuousSinceMs(),
            isJumpCheckPending(),
            relayedReports));
  }

  /**
   * Returns the state if it must precede every message, because stamps may lag or a member may not
   * know of an import; or else null.
   */
  public @Nullable StampState getStateIfLagging() {
    boolean hasRecentImport = horizonMs < downtimes.getRecorded().importEndStampMs();
    return isStarted()
            && (!lags.isConfirmed()
                || lags.getLag().lagMs() != 0
                || hasRecentImport
                || hiddenPauses.hasReport())
        ? getState()
        : null;
  }

  /** Returns whether this node may acknowledge a write, and adopts the write's times if so. */
  public boolean tryAcceptWrite(long writeStampMs, long versionHorizonMs) {
    long leadMs = writeStampMs - getMillis();
    if (leadMs < -FLOOR_LAG_MS
        || writeStampMs > StampState.MAX_STAMP_MS
        || writeStampMs < Math.max(writeHorizonMs, versionHorizonMs)
        || versionHorizonMs < horizonFloorMs) {
      return false;
    }
    // A write does not name its timeline, so it cannot show whether the unconfirmed writes lag.
    if (isStarted()
        && (!lags.hasUnconfirmedWrites() || lagJumps.computeJumpMs(leadMs, loop.getNanos()) == 0)) {
      raiseClock(writeStampMs, leadMs, Timeline.INITIAL, /* peerPreviousId= */ 0);
      raiseWriteHorizon(versionHorizonMs);
    }
    return true;
  }

  /** Returns whether this node may store a write that it has stamped itself. */
  public boolean tryAcceptOwnStamp(long stampMs) {
    return hasHeardFromPeer || stampMs < checkedUntilMs;
  }

  /**
   * Returns whether a write may have waited in its connection during a stop of this host, or a
   * pause at its start. The next jump would count as its lag, and as that of all writes with
   * similar stamps.
   */
  public boolean mayPrecedeResumption(NodeId coordinator, Version version) {
    return lags.tracksWrites()
        && wallClock.getMillis() - version.writtenAtMs() > LagTracker.TOLERANCE_MS
        && !checkedCoordinators.contains(coordinator)
        && Bounds.computeBoundMs(version, version.timestampMs(), graceMs) != Bounds.PERMANENT;
  }

  /**
   * Records the end of a request to {@code coordinator} on the connection that carries its writes.
   */
  public void recordRoundTrip(NodeId coordinator) {
    checkedCoordinators.add(coordinator);
  }

  /**
   * Returns what must complete before an accepted write is stored, or null.
   *
   * @param coordinator the node that stamped the write; null for a direct write
   */
  public @Nullable CompletableFuture<?> trackWrite(
      @Nullable NodeId coordinator, Key key, Version version) {
    long boundMs = Bounds.computeBoundMs(version, version.timestampMs(), graceMs);
    // The trailer of an unconfirmed coordinator would have raised the clock to its stamp.
    if (boundMs == Bounds.PERMANENT
        || version.timestampMs() - getMillis() > LagTracker.TOLERANCE_MS) {
      return null;
    }
    hiddenPauses.recordWrite(coordinator, key, version, boundMs, getMillis());
    if (!lags.tracksWrites()) {
      return null;
    }
    boolean isDurable = lags.recordWrite(version, boundMs);
    saveIfChanged();
    if (isDurable) {
      return null;
    }
    return timelineSave.isCompletedExceptionally() ? saveState() : timelineSave;
  }

  /**
   * Starts the clock if necessary. No time falls.
   *
   * @return false if the sender's versions must not be used yet, because their lag is unknown
   */
  public boolean adoptState(StampState state) {
    if (state.stampMs() == 0 || !state.isPlausible()) {
      return true;
    }
    wallClock.detectStep();
    long leadMs = state.stampMs() - getMillis();
    if (state.horizonMs() > getMillis()) {
      lags.dropUnconfirmedWrites();
    }
    raiseClock(state.stampMs(), leadMs, state.timeline(), state.extension().previousTimelineId());
    StampLag previousLag = getLag();
    raiseHorizon(state.horizonMs());
    raiseWriteHorizon(state.horizonFloorMs());
    raiseHorizonFloor(state.horizonFloorMs());
    downtimes.adoptState(state);
    boolean mayBeOutdated = hasSteppedForward && sampledNodes.isEmpty();
    boolean isLagKnown = lags.mergeTimeline(state.timeline(), -leadMs, mayBeOutdated, horizonMs);
    hiddenPauses.recordPeerReport(state.extension().pauseReport());
    state.extension().relayedReports().forEach(hiddenPauses::compareReport);
    publishSharedLag();
    reportLagChange(previousLag);
    // The process may end before its first periodic save. A restart of all nodes would then start
    // from wall time again, or set the clock back by more than the interval between two saves.
    if (!hasHeardFromPeer) {
      hasHeardFromPeer = true;
      Futures.detachFuture(loop, saveState());
    }
    saveIfChanged();
    return isLagKnown && !state.extension().isJumpCheckPending();
  }

  private void reportLagChange(StampLag previousLag) {
    if (getLag().lagMs() > previousLag.lagMs()) {
      LOG.warn(
          "writes were stamped by a clock that lagged by up to {} ms, which delays their collection",
          getLag().lagMs());
    }
    if (!getLag().equals(previousLag)) {
      lagListener.run();
    }
  }

  /**
   * Compares the clock with the adopted {@code state} of {@code peer}, which is at most one round
   * trip old. A confirmed peer confirms it, and so do all other members together.
   *
   * @param requestStampMs this clock when the sample was requested
   * @param hasMoved whether {@code peer} has connected from two addresses, and so may be two
   *     processes
   * @param peerReadings null from release 0.3.0, or if this process may be a copy
   */
  public void recordSample(
      NodeId peer,
      StampState state,
      long requestStampMs,
      boolean hasMoved,
      ClockPeriods.@Nullable Readings peerReadings,
      Predicate<Set<NodeId>> coversMembers) {
    if (state.stampMs() == 0 || !state.isPlausible()) {
      return;
    }
    downtimes.recordSample(state, getMillis());
    boolean isClockEqual = getMillis() - state.stampMs() <= LagTracker.TOLERANCE_MS;
    long peerSinceMs = hasMoved ? 0 : state.extension().continuousSinceMs();
    hiddenPauses.recordSample(peer, requestStampMs, isClockEqual, peerSinceMs);
    publishSharedLag();
    if (isClockEqual) {
      lags.joinTimeline(state.timeline());
      joinedTimelineId = lags.getTimeline().id();
      downtimes.adoptMeasurement(state.extension().assumedOutage());
    }
    if (isClockEqual && peerReadings != null && !hasMoved) {
      StampLag previousLag = getLag();
      periods.dropPassedPeriods(horizonMs, previousLag);
      lags.addProofs(
          periods.recordSample(
              peerReadings, state.timeline().lag().dropIfPassed(horizonMs), requestStampMs));
      reportLagChange(previousLag);
    }
    sampledNodes.add(peer);
    if (coversMembers.test(sampledNodes)) {
      confirmClock();
    }
    saveIfChanged();
  }

  /** Records that every clock source has been sampled since the previous call. */
  public void finishSampleRound() {
    hiddenPauses.finishSampleRound(getMillis());
  }

  private void confirmClock() {
    lags.confirmClock();
    downtimes.confirmOutage();
  }

  private void saveIfChanged() {
    if (hasUnsavedWrites()) {
      Futures.detachFuture(loop, saveState());
    }
  }

  /**
   * {@code timeMs} is at most the stamp floor that each unfenced member has saved and reported. The
   * fenced ones have reported {@code fencedTimeMs}. One that has not reported since this clock
   * started may have kept running, so the clock stays unconfirmed.
   */
  public void recordClusterFloor(long timeMs, long fencedTimeMs) {
    wallClock.detectStep();
    raiseHorizon(Math.min(timeMs, getMillis()));
    if (Math.min(timeMs, fencedTimeMs) > timelineStartMs) {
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

  /**
   * No marker whose bound is below {@code timeMs} covers the writes that this node stamps later.
   */
  public void raiseWriteHorizon(long timeMs) {
    writeHorizonMs = Math.max(writeHorizonMs, timeMs);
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
    wallClock.detectStep();
    StampState state = createState(getLocalTimeline(), List.of());
    // In this order, the next process counts no time twice.
    AgeSnapshot agesSnapshot = ages.takeSnapshot();
    SavedClock.HostTime hostTime = readHostTime();
    CompletableFuture<StampState> save =
        blobs
            .put(
                BLOB_NAME,
                SavedClock.CODEC.toBytes(
                    SavedClock.of(
                        state,
                        detectBackwardStep(),
                        hostTime,
                        agesSnapshot,
                        ages.getUptimeMs(),
                        downtimes.getOffsets(),
                        periods.listPeriods())))
            .thenRun(() -> lags.recordDurable(state.timeline()))
            .thenApply(durable -> state);
    if (hasUnsavedWrites() || timelineSave.isCompletedExceptionally()) {
      timelineSave = save;
    }
    savedTimeline = state.timeline();
    return save;
  }

  private boolean hasUnsavedWrites() {
    Timeline timeline = getLocalTimeline();
    return !timeline.lag().equals(savedTimeline.lag())
        || ((timeline.hasUnconfirmedWrites() || savedTimeline.hasUnconfirmedWrites())
            && !Objects.equals(timeline.unconfirmed(), savedTimeline.unconfirmed()));
  }

  private void raiseHorizon(long timeMs) {
    raiseWriteHorizon(timeMs);
    if (timeMs > horizonMs) {
      horizonMs = timeMs;
      lags.dropPassedLag(timeMs);
      hiddenPauses.dropPassedReport(timeMs);
    }
  }

  private void raiseClock(long timeMs, long leadMs, Timeline peer, long peerPreviousId) {
    if (leadMs <= 0) {
      return;
    }
    long peerTimelineId = peer.id();
    setMillis(timeMs);
    long jumpMs = lagJumps.recordLead(leadMs, baseNanos);
    if (jumpMs > 0) {
      long maxUsedMs = Math.max(timeMs - leadMs + FLOOR_LAG_MS, store.getEndStampMs());
      StampLag previousLag = getLag();
      boolean isUnexplained =
          lags.isConfirmed()
              || peerTimelineId == lags.getTimeline().id()
              || (peerTimelineId == joinedTimelineId && hiddenPauses.hasReport());
      lags.recordJump(jumpMs, maxUsedMs, peer, peerPreviousId, createTimelineId());
      downtimes.discardMeasurement();
      startPeriod(jumpMs);
      if (isUnexplained) {
        lags.addLag(hiddenPauses.recordJump(jumpMs, timeMs));
        publishSharedLag();
      } else {
        hiddenPauses.takeRecentWrites(timeMs);
      }
      reportLagChange(previousLag);
    }
    if (suspensionJumps.recordLead(leadMs, baseNanos) > 0) {
      wallClock.suspectSuspension();
      if (wasConfirmed || lags.isConfirmed() || peerTimelineId == joinedTimelineId) {
        wasConfirmed = false;
        recordSuspension();
      }
    }
  }

  /** An older timeline has a lower id. */
  private long createTimelineId() {
    timelineStartMs = getMillis();
    sampledNodes.clear();
    return (timelineStartMs << RANDOM_ID_BITS) + 1 + loop.getRandom().nextInt(1 << RANDOM_ID_BITS);
  }

  private SavedClock.HostTime readHostTime() {
    EventLoop.ClockReading reading = loop.readClocks();
    return new SavedClock.HostTime(
        lineage.id(), loop.getMonotonicClockId(), reading.nanos(), reading.wallMs(), suspendedMs);
  }

  private void setMillis(long timeMs) {
    baseMs = timeMs;
    baseNanos = loop.getNanos();
  }
}
