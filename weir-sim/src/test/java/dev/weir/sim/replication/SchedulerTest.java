package dev.weir.sim.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.core.Node;
import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.net.NodeId;
import dev.weir.core.replication.scheduler.QuorumRole;
import dev.weir.core.replication.scheduler.Scheduler;
import dev.weir.core.replication.scheduler.WorkClass;
import dev.weir.core.runtime.Settings;
import dev.weir.core.store.DirectoryEpoch;
import dev.weir.core.store.Store;
import dev.weir.core.store.StoreException;
import dev.weir.core.store.StoreStatus;
import dev.weir.core.version.KeyLimits;
import dev.weir.sim.disk.MemoryBlobStore;
import dev.weir.sim.disk.SimulatedDisk;
import dev.weir.sim.runtime.SimulatedLoop;
import dev.weir.sim.runtime.SimulatedNetwork;
import dev.weir.sim.runtime.Simulator;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Runs the scheduler against a disk that serves foreground and background requests in order. */
class SchedulerTest {
  private static final long MIB = 1 << 20;
  private static final long DISK_BYTES_PER_SECOND = 400 * MIB;
  private static final long CLIENT_WRITE_BYTES = 10 << 10;
  private static final long STEP_BYTES = 256 << 10;

  private final Simulator simulator = new Simulator(1);
  private final SimulatedLoop loop = new SimulatedLoop(simulator, "n0");
  private final Histogram latenciesNanos = new Histogram(3);
  private final Map<WorkClass, Long> completedBytes = new EnumMap<>(WorkClass.class);
  private long diskFreeAtNanos;
  private long syncLatencyNanos = 1_000_000;
  private long pendingSyncMs;
  private double maintenanceBacklog;
  private boolean isBacklogUrgent = true;
  private QuorumRole role = QuorumRole.REDUNDANT;
  private boolean isBehind;
  private Scheduler scheduler;

  @Test
  void reachesDiskSpeedWhenIdle() {
    startScheduler(Map.of());
    startBackgroundWork(WorkClass.TRANSFER);
    measureFor(Duration.ofMillis(500));
    measureFor(Duration.ofSeconds(1));
    assertThat(completedBytes.get(WorkClass.TRANSFER)).isGreaterThan(380 * MIB);
  }

  @Test
  void routineWorkLeavesMostOfTheDiskToClients() {
    double slowdown = measureSlowdown(Map.of());

    assertThat(slowdown).isLessThan(1.1);
    assertThat(completedBytes.get(WorkClass.REBUILD)).isBetween(30 * 2 * MIB, 30 * 10 * MIB);
  }

  @Test
  @ExpectedToFail("CK-2: under client writes, a rebuild gets less than 10 MiB/s of this disk")
  void rebuildUnderLoadReaches50MebibytesPerSecond() {
    double slowdown = measureSlowdown(Map.of());

    assertThat(slowdown).isLessThan(1.5);
    assertThat(completedBytes.get(WorkClass.REBUILD)).isGreaterThan(30 * 50 * MIB);
  }

  @Test
  void routineWorkReachesDiskSpeedWhenIdle() {
    startScheduler(Map.of());
    startBackgroundWork(WorkClass.REBUILD);
    measureFor(Duration.ofMillis(500));

    measureFor(Duration.ofSeconds(1));

    assertThat(completedBytes.get(WorkClass.REBUILD)).isGreaterThan(380 * MIB);
  }

  @Test
  void maximumRateLimitsRecoveryToo() {
    startScheduler(Map.of("scheduler.max_bytes_per_second", Long.toString(8 * MIB)));
    startBackgroundWork(WorkClass.CATCH_UP);

    measureFor(Duration.ofSeconds(10));

    assertThat(completedBytes.get(WorkClass.CATCH_UP)).isBetween(75 * MIB, 85 * MIB);
  }

  @ParameterizedTest
  @CsvSource({"TRANSFER", "REBUILD"})
  void halvesRateWithin100Milliseconds(WorkClass workClass) {
    startScheduler(Map.of());
    startForegroundWrites();
    startBackgroundWork(workClass);
    measureFor(Duration.ofSeconds(3));
    long limitBefore = scheduler.getStatus().limitBytesPerSecond();
    syncLatencyNanos = 5_000_000;
    measureFor(Duration.ofMillis(100));
    assertThat(scheduler.getStatus().limitBytesPerSecond()).isLessThan(limitBefore * 6 / 10);
  }

  @Test
  void halvesRecoveryRateWithin100MillisecondsAboveLatencyLimit() {
    startScheduler(Map.of());
    startForegroundWrites();
    startBackgroundWork(WorkClass.CATCH_UP);
    measureFor(Duration.ofSeconds(6));
    long usedBefore = scheduler.getStatus().usedBytesPerSecond();

    loop.scheduleRepeating(
        1, () -> scheduler.recordForegroundWrite(CLIENT_WRITE_BYTES, 40_000_000));
    measureFor(Duration.ofMillis(100));

    assertThat(scheduler.getStatus().recoveryLimitBytesPerSecond()).isLessThan(usedBefore * 6 / 10);
  }

  @Test
  void catchesUpAtDiskSpeedWithinLatencyLimit() {
    startScheduler(Map.of());
    startForegroundWrites();
    startBackgroundWork(WorkClass.CATCH_UP);
    measureFor(Duration.ofSeconds(5));
    measureFor(Duration.ofSeconds(10));
    assertThat(completedBytes.get(WorkClass.CATCH_UP)).isGreaterThan(10 * 380 * MIB);
    assertThat(latenciesNanos.getValueAtPercentile(99)).isLessThan(15_000_000);
  }

  @Test
  void keepsCatchUpRateAfterOneSlowInterval() {
    startScheduler(Map.of());
    startForegroundWrites();
    startBackgroundWork(WorkClass.CATCH_UP);
    measureFor(Duration.ofSeconds(10));
    long limitBefore = scheduler.getStatus().recoveryLimitBytesPerSecond();
    scheduler.recordForegroundWrite(0, Duration.ofSeconds(100).toNanos());
    measureFor(Duration.ofMillis(100));
    assertThat(scheduler.getStatus().recoveryLimitBytesPerSecond())
        .isGreaterThan(limitBefore * 95 / 100);
    measureFor(Duration.ofSeconds(1));
    assertThat(completedBytes.get(WorkClass.CATCH_UP)).isGreaterThan(380 * MIB);
  }

  @ParameterizedTest
  @CsvSource({"CATCH_UP, 20, 30", "TRANSFER, 20, 30"})
  void keepsMultipleOfClientRateWhenLatencyHasAnotherCause(
      WorkClass workClass, int minMultiple, int maxMultiple) {
    startScheduler(Map.of());
    startForegroundWrites();
    measureFor(Duration.ofSeconds(3));
    syncLatencyNanos = 15_000_000;
    startBackgroundWork(workClass);
    measureFor(Duration.ofSeconds(5));
    measureFor(Duration.ofSeconds(10));
    long clientBytes = 10 * 1_000 * CLIENT_WRITE_BYTES;
    assertThat(completedBytes.get(workClass))
        .isBetween(minMultiple * clientBytes, maxMultiple * clientBytes);
    assertThat(latenciesNanos.getValueAtPercentile(99)).isLessThan(30_000_000);
  }

  @Test
  void keepsTransferRateWhenEveryFourthIntervalIsSlow() {
    startScheduler(Map.of());
    startForegroundWrites();
    loop.scheduleRepeating(200, () -> scheduler.recordForegroundWrite(0, 500_000_000));
    startBackgroundWork(WorkClass.TRANSFER);
    measureFor(Duration.ofSeconds(10));
    measureFor(Duration.ofSeconds(10));
    assertThat(completedBytes.get(WorkClass.TRANSFER)).isGreaterThan(10 * 200 * MIB);
  }

  @ParameterizedTest
  @CsvSource({"TRANSFER, 1, 5", "REBUILD, 0.4, 1", "CATCH_UP, 200, 400"})
  void yieldsAllButRecoveryToShortPausesWhileQuorumsRequireTheNode(
      WorkClass workClass, double minMib, double maxMib) {
    role = QuorumRole.REQUIRED;
    startScheduler(Map.of());
    startForegroundWrites();
    loop.scheduleRepeating(200, () -> scheduler.recordForegroundWrite(0, 15_000_000));
    startBackgroundWork(workClass);
    measureFor(Duration.ofSeconds(10));

    measureFor(Duration.ofSeconds(10));

    assertThat(completedBytes.get(workClass) / 10.0 / MIB).isBetween(minMib, maxMib);
  }

  @ParameterizedTest
  @CsvSource({"1", "12"})
  void keepsTransferRateWithoutPausesWhileQuorumsRequireTheNode(long syncMs) {
    role = QuorumRole.REQUIRED;
    syncLatencyNanos = syncMs * 1_000_000;
    startScheduler(Map.of());
    startForegroundWrites();
    startBackgroundWork(WorkClass.TRANSFER);
    measureFor(Duration.ofSeconds(10));

    measureFor(Duration.ofSeconds(10));

    assertThat(completedBytes.get(WorkClass.TRANSFER)).isGreaterThan(10 * 100 * MIB);
  }

  @Test
  void startsCatchUpGraduallyAfterLightWork() {
    startScheduler(Map.of());
    startForegroundWrites();
    loop.scheduleRepeating(
        20,
        () -> {
          for (int i = 0; i < 4; i++) {
            scheduler.submit(WorkClass.CATCH_UP, 0, () -> runDiskStep(WorkClass.CATCH_UP, 0));
          }
        });
    measureFor(Duration.ofSeconds(60));
    startBackgroundWork(WorkClass.CATCH_UP);
    measureFor(Duration.ofMillis(100));
    assertThat(completedBytes.get(WorkClass.CATCH_UP)).isLessThan(20 * MIB);
  }

  @Test
  void givesEveryClassItsFloorOnSlowDisk() {
    startScheduler(Map.of());
    syncLatencyNanos = 30_000_000;
    startForegroundWrites();
    List<WorkClass> classes = List.of(WorkClass.HANDOFF, WorkClass.COMPARISON, WorkClass.REBUILD);
    classes.forEach(this::startBackgroundWork);
    measureFor(Duration.ofSeconds(1));
    measureFor(Duration.ofSeconds(20));
    for (WorkClass workClass : classes) {
      assertThat(completedBytes.get(workClass)).isBetween(9 * MIB, 21 * MIB);
    }
  }

  @Test
  void treatsOverdueSyncAsCongestion() {
    startScheduler(Map.of());
    pendingSyncMs = 500;
    startBackgroundWork(WorkClass.TRANSFER);
    measureFor(Duration.ofSeconds(1));
    measureFor(Duration.ofSeconds(1));
    assertThat(completedBytes.get(WorkClass.TRANSFER)).isLessThan(2 * MIB);
  }

  @ParameterizedTest
  @CsvSource({"CATCH_UP, 31, 33", "TRANSFER, 0, 1", "REBUILD, 0, 1"})
  void keepsOnlyRecoveryAboveFloorWhileLoopLags(WorkClass workClass, long minMib, long maxMib) {
    startScheduler(Map.of());
    startForegroundWrites();
    startLoopLag();
    startBackgroundWork(workClass);
    measureFor(Duration.ofSeconds(3));
    measureFor(Duration.ofSeconds(10));
    assertThat(completedBytes.get(workClass)).isBetween(10 * minMib * MIB, 10 * maxMib * MIB);
  }

  @ParameterizedTest
  @CsvSource({"CATCH_UP", "TRANSFER"})
  void keepsRateWhileLoopOfFillingNodeLags(WorkClass workClass) {
    role = QuorumRole.FILLING;
    startScheduler(Map.of());
    startForegroundWrites();
    startLoopLag();
    startBackgroundWork(workClass);
    measureFor(Duration.ofSeconds(3));

    measureFor(Duration.ofSeconds(10));

    assertThat(completedBytes.get(workClass)).isGreaterThan(10 * 150 * MIB);
  }

  @ParameterizedTest
  @CsvSource({"true, true, true", "true, false, false", "false, true, false"})
  void isStarvedOnlyWhileBehindWithALaggingLoop(
      boolean lacksWrites, boolean lags, boolean expected) {
    isBehind = lacksWrites;
    startScheduler(Map.of());
    startForegroundWrites();
    if (lags) {
      startLoopLag();
    }

    measureFor(Duration.ofSeconds(3));
    assertThat(scheduler.isStarved()).isEqualTo(expected);
    assertThat(loop.isBackgroundPreferred()).isEqualTo(expected);

    isBehind = false;
    measureFor(Duration.ofMillis(200));
    assertThat(scheduler.isStarved()).isFalse();
  }

  @Test
  void starvedNodeRecoversWithoutALimitAndSlowsItsRebuilds() {
    role = QuorumRole.REQUIRED;
    isBehind = true;
    startScheduler(Map.of());
    startForegroundWrites();
    startLoopLag();
    startBackgroundWork(WorkClass.CATCH_UP);
    startBackgroundWork(WorkClass.REBUILD);
    measureFor(Duration.ofSeconds(3));

    measureFor(Duration.ofSeconds(10));

    assertThat(completedBytes.get(WorkClass.CATCH_UP)).isGreaterThan(10 * 150 * MIB);
    assertThat(completedBytes.get(WorkClass.REBUILD)).isBetween(STEP_BYTES, MIB);
  }

  @Test
  void keepsTransferRateOfSourceWhileLatencyFluctuates() {
    startScheduler(Map.of());
    startForegroundWrites();
    measureFor(Duration.ofSeconds(3));
    loop.scheduleRepeating(
        200,
        () ->
            syncLatencyNanos =
                simulator.getNanos() / 200_000_000 % 2 == 0 ? 1_000_000 : 12_000_000);
    startBackgroundWork(WorkClass.TRANSFER);
    measureFor(Duration.ofSeconds(1));

    measureFor(Duration.ofSeconds(10));

    assertThat(completedBytes.get(WorkClass.TRANSFER)).isGreaterThan(10 * 22 * MIB);
  }

  @Test
  void smallHandoffStepsDoNotStarveCatchUpWhileLoopLags() {
    startScheduler(Map.of());
    startForegroundWrites();
    startLoopLag();
    loop.scheduleRepeating(
        50,
        () -> {
          for (int i = 0; i < 30; i++) {
            scheduler.submit(WorkClass.HANDOFF, 0, () -> loop.delayMillis(2));
          }
        });
    startBackgroundWork(WorkClass.CATCH_UP);
    measureFor(Duration.ofSeconds(3));
    measureFor(Duration.ofSeconds(10));
    assertThat(completedBytes.get(WorkClass.CATCH_UP)).isGreaterThan(10 * 16 * MIB);
  }

  @Test
  void holdsRecoveryAtFloorOnStalledDiskWhileLoopLags() {
    startScheduler(Map.of());
    pendingSyncMs = 500;
    startLoopLag();
    startBackgroundWork(WorkClass.CATCH_UP);
    measureFor(Duration.ofSeconds(3));
    measureFor(Duration.ofSeconds(10));
    assertThat(completedBytes.get(WorkClass.CATCH_UP)).isLessThan(11 * MIB);
  }

  @Test
  void servesHigherPriorityClassFirst() {
    startScheduler(Map.of());
    startBackgroundWork(WorkClass.REBUILD);
    startBackgroundWork(WorkClass.HANDOFF);
    measureFor(Duration.ofSeconds(2));
    assertThat(completedBytes.get(WorkClass.HANDOFF))
        .isGreaterThan(100 * completedBytes.get(WorkClass.REBUILD));
  }

  @Test
  void runsOtherClassesWhileStepsHang() {
    startScheduler(Map.of());
    for (int i = 0; i < 64; i++) {
      scheduler.submit(WorkClass.HANDOFF, 0, CompletableFuture::new);
    }
    startBackgroundWork(WorkClass.COMPARISON);
    measureFor(Duration.ofSeconds(10));
    assertThat(completedBytes.get(WorkClass.COMPARISON)).isGreaterThan(4 * MIB);
  }

  @Test
  void raisesMaintenanceAboveRepairWithBacklog() {
    startScheduler(Map.of());
    startForegroundWrites();
    startBackgroundWork(WorkClass.HANDOFF);
    maintenanceBacklog = 0.05;
    measureFor(Duration.ofSeconds(5));
    assertThat(completedBytes.get(WorkClass.MAINTENANCE)).isBetween(2 * MIB, 10 * MIB);
    maintenanceBacklog = 0.9;
    measureFor(Duration.ofSeconds(5));
    assertThat(completedBytes.get(WorkClass.MAINTENANCE))
        .isGreaterThan(500 * MIB)
        .isGreaterThan(10 * completedBytes.get(WorkClass.HANDOFF));
  }

  @Test
  void recoveryDoesNotYieldToABacklogOfMerges() {
    startScheduler(Map.of());
    startForegroundWrites();
    startBackgroundWork(WorkClass.CATCH_UP);
    maintenanceBacklog = 0.6;
    isBacklogUrgent = false;
    measureFor(Duration.ofSeconds(2));

    measureFor(Duration.ofSeconds(5));
    assertThat(completedBytes.get(WorkClass.CATCH_UP)).isGreaterThan(5 * 100 * MIB);
    assertThat(completedBytes.get(WorkClass.MAINTENANCE)).isGreaterThan(5 * 15 * MIB);
  }

  @Test
  void recoveryKeepsItsLeastRateBesideAMaintenanceBacklog() {
    startScheduler(Map.of());
    startForegroundWrites();
    startBackgroundWork(WorkClass.CATCH_UP);
    maintenanceBacklog = 0.6;
    measureFor(Duration.ofSeconds(2));

    measureFor(Duration.ofSeconds(5));
    assertThat(completedBytes.get(WorkClass.CATCH_UP)).isGreaterThan(5 * 24 * MIB);
  }

  @ParameterizedTest
  @CsvSource({"0.55, 200, 400", "1, 0, 20"})
  void fillYieldsToMaintenanceOnlyAtFullBacklog(double backlog, long minMib, long maxMib) {
    role = QuorumRole.FILLING;
    startScheduler(Map.of());
    startForegroundWrites();
    startBackgroundWork(WorkClass.CATCH_UP);
    maintenanceBacklog = backlog;
    measureFor(Duration.ofSeconds(2));

    measureFor(Duration.ofSeconds(5));

    assertThat(completedBytes.get(WorkClass.CATCH_UP))
        .isBetween(5 * minMib * MIB, 5 * maxMib * MIB);
    assertThat(completedBytes.get(WorkClass.MAINTENANCE)).isGreaterThan(5 * 15 * MIB);
  }

  @Test
  void reportsOperatingErrorAndStopsNodeOnBug() {
    startScheduler(Map.of());
    CompletableFuture<Void> failed =
        scheduler.submit(
            WorkClass.COMPARISON,
            0,
            () -> CompletableFuture.failedFuture(new StoreException("EIO")));
    measureFor(Duration.ofMillis(100));
    assertThatThrownBy(failed::join).hasCauseInstanceOf(StoreException.class);

    scheduler.submit(
        WorkClass.COMPARISON,
        0,
        () -> {
          throw new IllegalStateException("violated invariant");
        });
    assertThatThrownBy(() -> measureFor(Duration.ofMillis(100)))
        .hasMessageContaining("violated invariant");
  }

  /** Returns the foreground p99 during 64 concurrent rebuilds, as a multiple of the healthy one. */
  private double measureSlowdown(Map<String, String> settings) {
    startScheduler(settings);
    startForegroundWrites();
    measureFor(Duration.ofSeconds(3));
    long healthyNanos = latenciesNanos.getValueAtPercentile(99);
    startBackgroundWork(WorkClass.REBUILD);
    measureFor(Duration.ofSeconds(30));
    return (double) latenciesNanos.getValueAtPercentile(99) / healthyNanos;
  }

  private void measureFor(Duration duration) {
    latenciesNanos.reset();
    completedBytes.clear();
    simulator.runFor(duration);
  }

  private void startScheduler(Map<String, String> settings) {
    var self = new NodeDescriptor(new NodeId("n0"), "h0", 7400, "");
    scheduler =
        new Scheduler(
            Node.createContext(
                self,
                new Settings(settings),
                loop,
                new SimulatedNetwork(simulator).createEndpoint(self, loop),
                createStore(),
                new MemoryBlobStore(loop, new SimulatedDisk(simulator.getRandom())),
                new DirectoryEpoch(1, false),
                KeyLimits.DEFAULT));
    scheduler.start(() -> role, () -> 0, () -> isBehind);
  }

  /** Returns a store with only the methods that the scheduler calls. */
  private Store createStore() {
    return (Store)
        Proxy.newProxyInstance(
            Store.class.getClassLoader(),
            new Class<?>[] {Store.class},
            (proxy, method, arguments) ->
                switch (method.getName()) {
                  case "getStatus" ->
                      new StoreStatus(
                          0,
                          0,
                          0,
                          0,
                          0,
                          pendingSyncMs,
                          maintenanceBacklog,
                          null,
                          0,
                          null,
                          false,
                          null);
                  case "getUrgentBacklog" -> isBacklogUrgent ? maintenanceBacklog : 0;
                  default -> runDiskStep(WorkClass.MAINTENANCE, maintenanceBacklog > 0 ? MIB : 0);
                });
  }

  /** Each write waits for a group commit of up to 2 ms, then for the disk, then for its sync. */
  private void startForegroundWrites() {
    loop.scheduleRepeating(
        1,
        () -> {
          long latencyNanos =
              loop.getRandom().nextLong(2_000_000)
                  + reserveDisk(CLIENT_WRITE_BYTES)
                  + syncLatencyNanos;
          loop.schedule(
              latencyNanos,
              () -> {
                latenciesNanos.recordValue(latencyNanos);
                scheduler.recordForegroundWrite(CLIENT_WRITE_BYTES, latencyNanos);
              });
        });
  }

  /** Runs the loop for 1 ms in every 61, as a shortage of CPU time does. */
  private void startLoopLag() {
    loop.pause();
    simulator.schedule(60_000_000, loop::resume);
    simulator.schedule(61_000_000, this::startLoopLag);
  }

  private void startBackgroundWork(WorkClass workClass) {
    for (int i = 0; i < 64; i++) {
      submitNextStep(workClass);
    }
  }

  private void submitNextStep(WorkClass workClass) {
    scheduler
        .submit(workClass, STEP_BYTES, () -> runDiskStep(workClass, STEP_BYTES))
        .thenRun(() -> submitNextStep(workClass));
  }

  private CompletableFuture<Long> runDiskStep(WorkClass workClass, long bytes) {
    var result = new CompletableFuture<Long>();
    loop.schedule(
        reserveDisk(bytes),
        () -> {
          completedBytes.merge(workClass, bytes, Long::sum);
          result.complete(bytes);
        });
    return result;
  }

  /** Returns the nanoseconds until the disk has served {@code bytes} after its queue. */
  private long reserveDisk(long bytes) {
    diskFreeAtNanos =
        Math.max(diskFreeAtNanos, simulator.getNanos())
            + bytes * 1_000_000_000 / DISK_BYTES_PER_SECOND;
    return diskFreeAtNanos - simulator.getNanos();
  }
}
