package dev.weir.bench;

import dev.weir.bench.Verdict.Status;
import dev.weir.bench.findings.CheckResults;
import dev.weir.bench.findings.MissingReplies;
import dev.weir.bench.findings.SweepResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Turns the checker's findings and the phases' figures into one verdict per promise. */
public final class GuaranteeChecks {
  public static final double MIN_THROUGHPUT_PERCENT = 80;
  public static final double MAX_P99_MS = 50;
  private static final double MAX_REPLY_MS = 2000;
  private static final int REPLICA_COUNT = 3;

  private GuaranteeChecks() {}

  static List<Verdict> evaluatePromises(RunResults results, List<PhaseReport> phases) {
    BenchConfig config = results.config();
    return List.of(
        evaluateDurability(config, results.checks()),
        evaluateIntegrity(results.checks()),
        evaluateConvergence(config, results.checks().convergence),
        evaluateFaultPhase(config, phases),
        evaluateReplyTime(phases, results.checks().missingReplies));
  }

  /** A merged verdict cannot pass while a generator's results are missing. */
  static Verdict requireAllGenerators(Verdict verdict, int presentCount, int expectedCount) {
    if (verdict.status() != Status.PASS || presentCount == expectedCount) {
      return verdict;
    }
    return new Verdict(
        verdict.promise(),
        Status.INCONCLUSIVE,
        "only %d of %d generators; %s".formatted(presentCount, expectedCount, verdict.detail()));
  }

  private static Verdict evaluateDurability(BenchConfig config, CheckResults checks) {
    SweepResult readBack = checks.readBack;
    List<String> failures = new ArrayList<>(checks.violations.describeViolations(1));
    if (readBack != null && (readBack.unconfirmedCount() > 0 || !readBack.complete())) {
      failures.add(describeUnconfirmed(readBack, "keys"));
    }
    if (!failures.isEmpty()) {
      return new Verdict(1, Status.FAIL, String.join("; ", failures));
    }
    if (readBack == null) {
      return new Verdict(1, Status.NOT_CHECKED, "acknowledged writes were not read back");
    }
    if (readBack.confirmedCount() == 0) {
      return new Verdict(1, Status.INCONCLUSIVE, "no acknowledged write was read back");
    }
    return new Verdict(
        1,
        Status.PASS,
        "no acknowledged write lost: %d keys read back%s%s"
            .formatted(
                readBack.confirmedCount(),
                config.readBackSeconds == null
                    ? ""
                    : " within --read-back-seconds, which may be a sample",
                config.feedConsumerCount == 0 ? "" : ", and no gap in the change feed"));
  }

  private static Verdict evaluateIntegrity(CheckResults checks) {
    List<String> failures = checks.violations.describeViolations(2);
    if (!failures.isEmpty()) {
      return new Verdict(2, Status.FAIL, String.join("; ", failures));
    }
    if (checks.checkedReadCount == 0) {
      return new Verdict(2, Status.NOT_CHECKED, "no quorum read succeeded");
    }
    return new Verdict(
        2,
        Status.PASS,
        "no dropped sibling or invalid value in %d reads, %d of them with several siblings"
            .formatted(checks.checkedReadCount, checks.multiSiblingReadCount));
  }

  static Verdict evaluateConvergence(BenchConfig config, @Nullable SweepResult sweep) {
    if (sweep == null) {
      return new Verdict(3, Status.NOT_CHECKED, "no convergence check ran");
    }
    double limit = config.convergenceTimeoutSeconds;
    String mismatch =
        sweep.lastMismatchSeconds() < 0
            ? "none was seen behind"
            : String.format(
                Locale.ROOT, "one was last seen behind at %.1f s", sweep.lastMismatchSeconds());
    if (sweep.unconfirmedCount() > 0 || sweep.lastMismatchSeconds() > limit) {
      return new Verdict(3, Status.FAIL, describeUnconfirmed(sweep, "copies") + "; " + mismatch);
    }
    String detail =
        String.format(
            Locale.ROOT,
            "%s %d copies confirmed after %.1f s (limit %.0f s); %s; %d values verified",
            sweep.complete() ? "all" : "only",
            sweep.confirmedCount(),
            sweep.elapsedSeconds(),
            limit,
            mismatch,
            sweep.valueCount());
    if (!sweep.complete() || sweep.elapsedSeconds() > limit) {
      return new Verdict(
          3,
          Status.INCONCLUSIVE,
          detail + "; the check was too slow to show when the copies arrived");
    }
    return new Verdict(3, sweep.confirmedCount() > 0 ? Status.PASS : Status.INCONCLUSIVE, detail);
  }

  private static String describeUnconfirmed(SweepResult sweep, String unit) {
    return String.format(
        Locale.ROOT,
        "%s%d %s behind or unreadable after %.1f s, %d confirmed %s",
        sweep.complete() ? "" : "at least ",
        sweep.unconfirmedCount(),
        unit,
        sweep.elapsedSeconds(),
        sweep.confirmedCount(),
        sweep.examples());
  }

  private static Verdict evaluateFaultPhase(BenchConfig config, List<PhaseReport> phases) {
    Figures baseline = findWrites(phases, config.baselinePhase);
    Figures fault = findWrites(phases, config.faultPhase);
    if (baseline == null || fault == null) {
      return new Verdict(
          4,
          Status.NOT_CHECKED,
          "needs the phases '%s' and '%s'".formatted(config.baselinePhase, config.faultPhase));
    }
    if (baseline.accepted() == 0) {
      return new Verdict(4, Status.INCONCLUSIVE, "the baseline phase accepted no write");
    }
    double percent = getThroughputPercent(baseline, fault);
    boolean kept = percent >= MIN_THROUGHPUT_PERCENT && fault.acceptedP99Ms() < MAX_P99_MS;
    return new Verdict(
        4,
        kept ? Status.PASS : Status.FAIL,
        String.format(
            Locale.ROOT,
            "%.1f%% of baseline throughput (limit %.0f%%), p99 of accepted writes %.2f ms (baseline"
                + " %.2f ms, limit %.0f ms), %d of %d writes missed",
            percent,
            MIN_THROUGHPUT_PERCENT,
            fault.acceptedP99Ms(),
            baseline.acceptedP99Ms(),
            MAX_P99_MS,
            fault.offered() - fault.accepted(),
            fault.offered()));
  }

  public static double getThroughputPercent(Figures baseline, Figures fault) {
    return 100 * fault.acceptedPerSecond() / baseline.acceptedPerSecond();
  }

  private static @Nullable Figures findWrites(List<PhaseReport> phases, String name) {
    return phases.stream()
        .filter(phase -> phase.name().equals(name))
        .map(PhaseReport::writes)
        .findFirst()
        .orElse(null);
  }

  /** The client ends each operation within the limit, so only {@code missing} tests the nodes. */
  private static Verdict evaluateReplyTime(List<PhaseReport> phases, MissingReplies missing) {
    long requestCount = 0;
    long errorCount = 0;
    long unansweredCount = 0;
    double slowestMs = 0;
    for (PhaseReport phase : phases) {
      for (Figures figures : List.of(phase.writes(), phase.reads())) {
        requestCount += figures.offered();
        errorCount += figures.offered() - figures.accepted();
        unansweredCount += figures.errors().getOrDefault(RequestTracker.NO_REPLY, 0L);
        slowestMs = Math.max(slowestMs, figures.slowestReplyMs());
      }
    }
    if (requestCount == 0) {
      return new Verdict(5, Status.NOT_CHECKED, "no load was sent");
    }
    String detail =
        String.format(
            Locale.ROOT,
            "slowest result %.0f ms (limit %.0f ms), %d errors, %d client timeouts, %d requests without a result",
            slowestMs,
            MAX_REPLY_MS,
            errorCount - unansweredCount,
            missing.clientTimeoutCount(),
            unansweredCount);
    if (!missing.countsBySilentNode().isEmpty()) {
      detail += "; unanswered by paused or unreachable nodes: " + missing.countsBySilentNode();
    }
    if (!missing.countsByRunningNode().isEmpty()) {
      return new Verdict(
          5,
          Status.FAIL,
          detail + "; unanswered by running nodes: " + missing.countsByRunningNode());
    }
    if (slowestMs > MAX_REPLY_MS) {
      return new Verdict(5, Status.FAIL, detail);
    }
    // With a whole replica set silent, a request that timed out may have reached no running node.
    boolean lacksEvidence =
        missing.clientTimeoutCount() > 0 && missing.countsBySilentNode().size() >= REPLICA_COUNT;
    return new Verdict(5, lacksEvidence ? Status.INCONCLUSIVE : Status.PASS, detail);
  }
}
