package dev.weir.cli.demo;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.weir.bench.GuaranteeChecks;
import dev.weir.bench.PhaseReport;
import dev.weir.bench.Report;
import dev.weir.bench.Verdict;
import dev.weir.bench.Verdict.Status;
import dev.weir.cli.fault.ContinuousRepair;
import dev.weir.cli.fault.HungTransfers.RaceResult;
import dev.weir.cli.fault.RingHistory;
import dev.weir.cli.fault.WriteProbe;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * What a demo measured, and the verdicts that follow from it.
 *
 * @param hostLoad in the busiest part of the fault phase
 * @param hungTransferCount transfers without progress for the whole fault phase
 * @param healthCodes what {@code weir status} reported at the end of the fault phase
 * @param isolatedWrites writes to the only live node: first with the others paused, then killed
 * @param exitedNodes nodes that exited although the demo had not killed them
 */
record DemoResult(
    Report report,
    HostLoad hostLoad,
    ContinuousRepair.Result repair,
    int hungTransferCount,
    List<String> healthCodes,
    RaceResult race,
    RingHistory.Result rings,
    String destroyedNode,
    List<WriteProbe.Result> isolatedWrites,
    Map<String, Long> peakRssBytes,
    List<String> exitedNodes) {
  private static final int HOST_LIMITED_EXIT_STATUS = 3;
  private static final long MAX_ERROR_MS = 2_000;
  private static final long MAX_REPAIR_STALL_MS = 10_000;

  // The largest multiples of the baseline's p99, or of the limit, that the host can explain.
  private static final double MAX_SLOW_HOST_P99_RATIO = 3;
  private static final double MAX_BUSY_HOST_P99_RATIO = 10;

  List<Verdict> listVerdicts() {
    return List.of(
        extendVerdict(report.getVerdict(1), destroyedNode + " killed under load, its disk deleted"),
        report.getVerdict(2),
        evaluateConvergence(),
        evaluateTripleFault(),
        evaluateIsolatedWrites(),
        evaluateOwnership());
  }

  boolean isPassed() {
    return getExitStatus() == 0;
  }

  int getExitStatus() {
    List<Status> misses =
        listVerdicts().stream()
            .map(Verdict::status)
            .filter(status -> status != Status.PASS)
            .toList();
    if (!exitedNodes.isEmpty()
        || misses.stream().anyMatch(status -> status != Status.HOST_LIMITED)) {
      return 1;
    }
    return misses.isEmpty() ? 0 : HOST_LIMITED_EXIT_STATUS;
  }

  String describeFault() {
    return ("full repair rebuilt %d trees and repaired %d keys (longest time"
            + " without progress: %d ms); %d transfers hung throughout; weir status reported %s; %s")
        .formatted(
            repair.treesRebuilt(),
            repair.keysRepaired(),
            repair.longestStallMs(),
            hungTransferCount,
            healthCodes,
            hostLoad.describe());
  }

  /** An inconclusive check saw no copy behind after the limit, and only ended late itself. */
  private Verdict evaluateConvergence() {
    Verdict measured = report.getVerdict(3);
    return measured.status() == Status.INCONCLUSIVE && hostLoad.isBusy()
        ? new Verdict(3, Status.HOST_LIMITED, hostLoad.describe() + "; " + measured.detail())
        : measured;
  }

  /** Good latency counts only if the faults were really present. */
  private Verdict evaluateTripleFault() {
    Verdict measured = attributeToHost(report.getVerdict(4));
    List<String> gaps = new ArrayList<>();
    if (repair.treesRebuilt() == 0 || repair.longestStallMs() > MAX_REPAIR_STALL_MS) {
      gaps.add("repair did not progress throughout");
    }
    if (repair.keysRepaired() == 0) {
      gaps.add("repair found no divergence");
    }
    if (hungTransferCount == 0) {
      gaps.add("no transfer hung throughout");
    }
    if (gaps.isEmpty() || measured.status() == Status.FAIL) {
      return measured;
    }
    return new Verdict(4, Status.INCONCLUSIVE, String.join("; ", gaps) + "; " + measured.detail());
  }

  /**
   * A slow or busy host explains a long tail. It does not excuse lost throughput, a stall, or a
   * fault that delays the median write of the degraded node's keys by as much as the limit.
   */
  private Verdict attributeToHost(Verdict measured) {
    if (measured.status() != Status.FAIL) {
      return measured;
    }
    PhaseReport baseline = report.getPhase(report.config().baselinePhase);
    PhaseReport fault = report.getPhase(report.config().faultPhase);
    boolean isBaselineSlow = baseline.writes().acceptedP99Ms() >= GuaranteeChecks.MAX_P99_MS;
    double maxP99Ms =
        Math.max(baseline.writes().acceptedP99Ms(), GuaranteeChecks.MAX_P99_MS)
            * (hostLoad.isBusy() ? MAX_BUSY_HOST_P99_RATIO : MAX_SLOW_HOST_P99_RATIO);
    boolean isOnlyTailSlow =
        fault.writes().acceptedP99Ms() <= maxP99Ms
            && GuaranteeChecks.getThroughputPercent(baseline.writes(), fault.writes())
                >= GuaranteeChecks.MIN_THROUGHPUT_PERCENT
            && getDegradedMedianMs(fault) - getDegradedMedianMs(baseline)
                < GuaranteeChecks.MAX_P99_MS;
    if (!isOnlyTailSlow || !(isBaselineSlow || hostLoad.isBusy())) {
      return measured;
    }
    return new Verdict(
        4,
        Status.HOST_LIMITED,
        (isBaselineSlow
                ? "the host, not the fault, is the cause: the p99 exceeded the limit before any fault"
                : "the host was too busy to test the p99: " + hostLoad.describe())
            + "; "
            + measured.detail());
  }

  private static double getDegradedMedianMs(PhaseReport phase) {
    return requireNonNullElse(
        requireNonNull(phase.watchedNode()).writes().p50Ms(), Double.POSITIVE_INFINITY);
  }

  private Verdict evaluateIsolatedWrites() {
    Verdict underLoad = report.getVerdict(5);
    long slowestMs =
        isolatedWrites.stream().mapToLong(WriteProbe.Result::slowestReplyMs).max().orElseThrow();
    boolean kept =
        slowestMs <= MAX_ERROR_MS
            && isolatedWrites.stream().allMatch(WriteProbe.Result::hasOnlyExplicitErrors);
    return new Verdict(
        5,
        kept ? underLoad.status() : Status.FAIL,
        "with one live node, the replies were %s, %d missing, within %d ms; under load: %s"
            .formatted(
                isolatedWrites.stream().map(WriteProbe.Result::replyCounts).toList(),
                isolatedWrites.stream().mapToInt(WriteProbe.Result::unansweredCount).sum(),
                slowestMs,
                underLoad.detail()));
  }

  private Verdict evaluateOwnership() {
    if (!rings.conflicts().isEmpty()) {
      return new Verdict(
          6,
          Status.FAIL,
          "%d conflicts, such as: %s"
              .formatted(rings.conflicts().size(), rings.conflicts().get(0)));
    }
    boolean tested =
        race.abortCount() + race.forceCount() > 0
            && rings.epochCount() > 1
            && rings.comparisonCount() > 0;
    return new Verdict(
        6,
        tested ? Status.PASS : Status.INCONCLUSIVE,
        ("abort raced force on %d transfers (%d aborts and %d forces accepted); all nodes named the"
                + " same owners in each of %d epochs")
            .formatted(race.raceCount(), race.abortCount(), race.forceCount(), rings.epochCount()));
  }

  private static Verdict extendVerdict(Verdict verdict, String prefix) {
    return new Verdict(verdict.promise(), verdict.status(), prefix + "; " + verdict.detail());
  }
}
