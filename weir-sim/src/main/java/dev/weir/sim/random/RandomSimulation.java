package dev.weir.sim.random;

import dev.weir.core.version.KeyLimits;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.disk.SimulatedDisk;
import dev.weir.sim.runtime.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One seeded run. The seed picks the cluster, the load and a subset of the faults. Each round
 * injects faults under load, heals them, and requires convergence while other keys stay under load.
 */
public final class RandomSimulation {
  /** Two runs of one seed have the same {@code traceHash}. */
  public record Result(long traceHash, Counters counters) {}

  /** The seeds from this one to {@link #FIRST_FEED_SEED} also restart writers after each fault. */
  public static final long FIRST_RESTART_SEED = 800_000_000;

  /** The seeds from this one to {@link #FIRST_TINY_LIMITS_SEED} also consume the change feed. */
  public static final long FIRST_FEED_SEED = 900_000_000;

  /** From this seed on, keys have {@link #TINY_LIMITS}. */
  public static final long FIRST_TINY_LIMITS_SEED = 1_000_000_000;

  /** A key has two writers, so a context omits the older one. */
  private static final KeyLimits TINY_LIMITS = new KeyLimits(1, 4, 12);

  private static final Duration DEFAULT_GRACE_PERIOD = Duration.ofMinutes(10);

  private final SplittableRandom random;
  private final Counters counters = new Counters();
  private final boolean hasLongRounds;
  private final long minLongRoundSeconds;
  private final boolean hasShortGracePeriod;
  private final SimulatedCluster cluster;
  private final FaultInjector injector;
  private final Workload workload;
  private final Workload healingWorkload;
  private final List<FeedConsumer> consumers = new ArrayList<>();

  private RandomSimulation(
      long seed, @Nullable FaultProfile onlyProfile, @Nullable Consumer<String> traceOutput) {
    random = new SplittableRandom(seed).split();
    FaultProfile profile =
        onlyProfile != null
            ? onlyProfile
            : RandomChoices.pickRandom(
                random, List.copyOf(EnumSet.complementOf(EnumSet.of(FaultProfile.FENCES))));
    var faults =
        new EnabledFaults(
            onlyProfile != null ? profile.faults : selectFaults(profile), random.split(), counters);
    hasLongRounds = profile.needsLongRounds || random.nextInt(10) == 0;
    // An exclusion and the catch-up after it take over 20 s.
    minLongRoundSeconds =
        profile == FaultProfile.EXCLUSIONS || profile == FaultProfile.FENCES ? 35 : 15;
    hasShortGracePeriod = hasLongRounds || random.nextInt(4) > 0;
    Duration gracePeriod =
        hasShortGracePeriod
            ? Duration.ofSeconds(hasLongRounds && random.nextInt(3) == 0 ? 12 : 5)
            : DEFAULT_GRACE_PERIOD;
    boolean countsDowntime = random.nextBoolean();
    KeyLimits limits = seed >= FIRST_TINY_LIMITS_SEED ? TINY_LIMITS : KeyLimits.DEFAULT;
    cluster =
        SimulatedCluster.builder()
            .seed(random.nextLong())
            .nodeCount(drawNodeCount(profile))
            .setting(
                "node.absence_timeout_ms",
                faults.isEnabled(Fault.LONG_ABSENCE)
                    ? String.valueOf(2_000 + seed % 3 * 1_000)
                    : "600000")
            .partitionCount(1 << random.nextInt(1, hasLongRounds ? 3 : 4))
            .setting("transfer.stall_timeout_ms", random.nextBoolean() ? "3000" : "10000")
            .setting("tombstone.grace_ms", String.valueOf(gracePeriod.toMillis()))
            .setting("hint.spare_copy", String.valueOf(seed % 2 == 0))
            .setting("cool_down.far_behind_keys", seed % 3 == 0 ? "1" : "100000")
            .setting("ttl.count_downtime", String.valueOf(countsDowntime))
            .keyLimits(limits)
            .traceOutput(traceOutput)
            .build();
    if (seed % 5 != 0) {
      cluster
          .getHosts()
          .forEach(host -> host.getDisk().enableAnomaly(SimulatedDisk.Anomaly.RUN_FAULT));
    }
    cluster
        .getSimulator()
        .trace(
            () ->
                "profile %s, grace period %s, countsDowntime=%s, faults %s on %s"
                    .formatted(
                        profile,
                        gracePeriod,
                        countsDowntime,
                        faults.faults(),
                        cluster.getView().getPlacements()));
    if (seed % 7 > 1 && profile != FaultProfile.FENCES) {
      cluster.makeDiskSpaceScarce();
    }
    injector = new FaultInjector(cluster, faults, hasLongRounds, countsDowntime);
    if (profile == FaultProfile.FENCES) {
      injector.limitToOneAbsence();
    }
    var sender = new RequestSender(cluster, counters, injector.health, injector.clocks);
    workload = new Workload(cluster, sender, faults, injector.dataLosses, gracePeriod, "key");
    healingWorkload =
        new Workload(cluster, sender, faults, injector.dataLosses, gracePeriod, "load");
    injector.backupFaults.addWorkload(workload);
    injector.backupFaults.addWorkload(healingWorkload);
    if (seed >= FIRST_RESTART_SEED && seed < FIRST_FEED_SEED) {
      workload.enableRestartsAfterFaults();
      injector.delayRepairAfterOldDisks();
    }
    if (seed >= FIRST_FEED_SEED && seed < FIRST_TINY_LIMITS_SEED) {
      for (long maxPauseMs : new long[] {0, 40_000}) {
        consumers.add(
            new FeedConsumer(
                cluster,
                sender,
                counters,
                injector.dataLosses,
                injector.lossReports,
                List.of(workload, healingWorkload),
                maxPauseMs));
      }
    }
  }

  /**
   * Throws {@link AssertionError}, with the replay command, if a promise is broken.
   *
   * @param onlyProfile restricts the faults; null lets the seed choose among all
   */
  public static Result runSeed(
      long seed, @Nullable FaultProfile onlyProfile, @Nullable Consumer<String> traceOutput) {
    try {
      return new RandomSimulation(seed, onlyProfile, traceOutput).runRounds();
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError(
          "seed %d: %s%n  replay: bin/weir-sim --trace %d%s"
              .formatted(seed, e.getMessage(), seed, onlyProfile == null ? "" : " " + onlyProfile),
          e);
    }
  }

  /** Two of eight hosts are the most whose copies are restored. */
  private int drawNodeCount(FaultProfile profile) {
    if (profile == FaultProfile.BOUNDED_HOLDERS || profile == FaultProfile.FENCES) {
      return random.nextInt(9, FaultInjector.MAX_HOST_COUNT);
    }
    return profile.faults.contains(Fault.LONG_ABSENCE)
        ? Math.min(FaultInjector.SMALL_CLUSTER_HOST_COUNT, random.nextInt(4, 11))
        : random.nextInt(
            profile == FaultProfile.LONG_OUTAGES || profile == FaultProfile.EXCLUSIONS ? 5 : 3, 7);
  }

  private Result runRounds() {
    consumers.forEach(FeedConsumer::start);
    if (hasShortGracePeriod && random.nextInt(4) == 0) {
      // The faults then meet keys that are being collected.
      workload.start(60);
      cluster.runFor(Duration.ofSeconds(random.nextLong(6, 14)));
    }
    for (int round = hasLongRounds ? 1 : random.nextInt(1, 3); round > 0; round--) {
      runRound();
    }
    if (hasShortGracePeriod && random.nextInt(8) == 0) {
      workload.waitUntilExpiredKeysAreCollected();
      workload.checkConvergedState();
    }
    cluster.runFor(Duration.ZERO);
    Simulator simulator = cluster.getSimulator();
    counters.add("events", simulator.getEventCount());
    counters.add("simulated seconds", simulator.getNanos() / 1_000_000_000);
    return new Result(simulator.getTraceHash(), counters);
  }

  private void runRound() {
    workload.start(hasLongRounds ? random.nextLong(30, 120) : random.nextLong(5, 40));
    injector.runRound(
        Duration.ofSeconds(
            hasLongRounds ? random.nextLong(minLongRoundSeconds, 40) : random.nextLong(2, 16)),
        hasLongRounds ? random.nextLong(1_000, 6_000) : random.nextLong(100, 1_500),
        workload::readRecentKeys);
    injector.loseAnotherDiskOnceHealthy();
    workload.stop();
    healingWorkload.start(100);
    // Requests and delayed frames from before the healing may still change the keys.
    cluster.runFor(Duration.ofMillis(4_500));
    cluster.waitUntilConverged(workload::usesKey);
    healingWorkload.stop();
    injector.stopRemovedNodes();
    cluster.runFor(Duration.ofMillis(200));
    cluster.waitUntilConverged();
    workload.checkConvergedState();
    healingWorkload.checkConvergedState();
    consumers.forEach(FeedConsumer::checkConvergedState);
    injector.lossReports.checkReports();
  }

  /** With all faults at once the cluster is mostly down, and deep interleavings never occur. */
  private List<Fault> selectFaults(FaultProfile profile) {
    double share = random.nextInt(4) == 0 ? 0.03 : random.nextDouble(0.05, 0.5);
    List<Fault> others =
        Arrays.stream(Fault.values())
            .filter(
                fault ->
                    random.nextDouble() < (fault == Fault.CLUSTER_POWER_LOSS ? share / 3 : share))
            .toList();
    return Stream.of(others, profile.faults, profile.faults).flatMap(List::stream).toList();
  }
}
