package dev.weir.bench;

import static dev.weir.bench.Verdict.Status.FAIL;
import static dev.weir.bench.Verdict.Status.INCONCLUSIVE;
import static dev.weir.bench.Verdict.Status.PASS;
import static dev.weir.bench.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.weir.bench.FakeStore.Defect;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Whole runs against {@link FakeStore}. Phases last for a number of writes, not for a time. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BenchRunTest {
  private static final double SHORT_TIMEOUT_SECONDS = 0.5;

  private final FakeStore store = new FakeStore();
  private final BenchConfig config = new BenchConfig();
  private final List<Progress> progressReports = new CopyOnWriteArrayList<>();

  @BeforeEach
  void configureDenseWorkload() {
    config.writeRate = 8000;
    config.readRate = 2000;
    config.vehicleCount = 200;
    config.valueSize = 37;
    config.sharedShare = 0.3;
    config.duplicateShare = 0.05;
    config.reorderShare = 0.1;
    config.threadCount = 2;
  }

  @AfterEach
  void shutDownStore() {
    store.shutDown();
  }

  @Test
  void passesCorrectStoreWithFailuresHintsAndReordering() {
    config.watchedNode = "n1";
    config.distribution = BenchConfig.Distribution.ZIPF;
    try (BenchRun run = startRun()) {
      waitForWrites(3000);
      run.beginPhase("fault");
      store.faultShare = 0.2;
      waitForWrites(10_000);
      store.faultShare = 0;
      run.beginPhase("healed");
      run.checkConvergence();
      waitUntil(() -> !progressReports.isEmpty());
      run.verifyWrites();
      Report report = run.getReport();

      assertThat(report.verdicts().subList(0, 3)).allMatch(verdict -> verdict.status() == PASS);
      assertThat(report.getVerdict(2).detail()).doesNotContain(" 0 of them");
      assertThat(report.phases().stream().mapToLong(phase -> phase.writes().offered()).sum())
          .isEqualTo(store.writeCount.get());
      PhaseReport fault = report.getPhase("fault");
      assertThat(fault.writes().acceptedPercent()).isCloseTo(80, within(5.0));
      assertThat(fault.writes().hinted()).isPositive();
      assertThat(fault.writes().superseded()).isPositive();
      assertThat(fault.writes().errors()).containsOnlyKeys("UNAVAILABLE");
      assertThat(fault.writes().p99Ms()).isNull();
      assertThat(fault.worstPartition().acceptedPercent())
          .isLessThan(fault.writes().acceptedPercent());
      assertThat(fault.watchedNode().writes().offered())
          .isBetween(1L, fault.writes().offered() - 1);
      assertThat(fault.server().nodeCount()).isEqualTo(FakeStore.NODE_COUNT);
      assertThat(fault.server().cpuSeconds())
          .isCloseTo(fault.writes().offered() * 20e-6, within(0.1));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "LOSE_OK_WRITES, 1, LOST_WRITE",
    "STALE_READS, 1, STALE_READ",
    "IGNORE_DELETES, 1, OBSOLETE_VALUE",
    "LAST_WRITE_WINS, 2, DROPPED_SIBLING",
    "CONTEXT_COVERS_UNSEEN_WRITES, 2, DROPPED_SIBLING",
    "CORRUPT_VALUES, 2, INVALID_VALUE",
    "REFUSE_AS_SUPERSEDED, 2, UNJUSTIFIED_SUPERSEDED"
  })
  void detectsDefect(Defect defect, int promise, String expectedViolation) {
    store.defect = defect;
    Report report = runAndVerify();
    assertThat(report.getVerdict(promise).status()).isEqualTo(FAIL);
    assertThat(report.getVerdict(promise).detail()).contains(expectedViolation);
    assertThat(report.isPassed()).isFalse();
  }

  @Test
  void checksBothKeysOfAReport() {
    config.workload = BenchConfig.Workload.REPORTS;
    store.faultShare = 0.05;
    assertThat(runAndVerify().verdicts().subList(0, 2)).allMatch(it -> it.status() == PASS);

    store.defect = Defect.IGNORE_LATEST_KEY;
    assertThat(runAndVerify().getVerdict(1).detail()).contains("LOST_WRITE");
  }

  @Test
  void detectsHintedWriteThatIsNeverDelivered() {
    store.defect = Defect.LOSE_HINTED_WRITES;
    store.faultShare = 0.05;
    config.verifyTimeoutSeconds = 0.5;
    Verdict verdict = runAndVerify().getVerdict(1);
    assertThat(verdict.status()).isEqualTo(FAIL);
    assertThat(verdict.detail()).contains("keys behind or unreadable");
  }

  @Test
  void readBackStopsAtItsTimeLimit() {
    configureHistoryOnly();
    config.readBackSeconds = 0.001;
    try (BenchRun run = startRun()) {
      waitForWrites(20_000);
      run.verifyWrites();

      Verdict verdict = run.getReport().getVerdict(1);
      assertThat(verdict.status()).isEqualTo(PASS);
      assertThat(verdict.detail()).matches(".*: \\d{1,4} keys read back .* may be a sample");
    }
  }

  @Test
  void closedLoopPassesCorrectStore() {
    config.concurrency = 64;
    assertThat(runAndVerify().getVerdict(1).status()).isEqualTo(PASS);
  }

  @Test
  void loadContinuesWhileTheConvergenceCheckIsBlocked() {
    config.threadCount = 1;
    store.sequenceReadGate = new CompletableFuture<>();
    try (BenchRun run = startRun()) {
      waitForWrites(1000);
      CompletableFuture<Verdict> verdict = run.checkConvergence();
      waitUntil(() -> store.sequenceReadCount.get() > 0);
      waitForWrites(1000);
      store.sequenceReadGate.complete(null);

      assertThat(verdict.join().status()).isEqualTo(PASS);
    }
  }

  @Test
  void slowConvergenceCheckEndsAtItsDeadlineWithoutPassing() {
    config.sharedShare = 0.2;
    config.convergenceRate = 1;
    config.convergenceTimeoutSeconds = 1;
    config.convergenceDeadlineSeconds = 1.0;
    try (BenchRun run = startRun()) {
      waitForWrites(1000);

      Verdict verdict = run.checkConvergence().join();

      assertThat(verdict.status()).isEqualTo(Verdict.Status.INCONCLUSIVE);
      assertThat(verdict.detail()).startsWith("only ");
    }
  }

  @Test
  void overwritesUnderLoadDoNotHideDivergedReplica() {
    config.workload = BenchConfig.Workload.LATEST;
    config.sharedShare = 0;
    config.duplicateShare = 0;
    config.reorderShare = 0;
    config.convergenceTimeoutSeconds = 1;
    try (BenchRun run = startRun()) {
      store.isolatedNode = "n2";
      waitForWrites(2000);
      CompletableFuture<Verdict> verdict = run.checkConvergence();
      waitForWrites(200);
      store.isolatedNode = "";
      assertThat(verdict.join().status()).isEqualTo(FAIL);
      assertThat(verdict.join().detail()).contains("n2: bench:");
    }
  }

  @Test
  void convergenceWaitsForRepairWithWritesOnAndQuorumReadsOff() {
    try (BenchRun run = startRun()) {
      store.isolatedNode = "n2";
      waitForWrites(2000);
      store.isolatedNode = "";
      CompletableFuture<Verdict> verdict = run.checkConvergence();
      waitUntil(() -> store.localReadCount.get() > 0);
      // Returns after every worker has suspended its reads.
      run.getReport();
      long quorumReadCount = store.quorumReadCount.get();
      waitForWrites(2000);
      assertThat(store.quorumReadCount).hasValue(quorumReadCount);
      assertThat(verdict).isNotDone();

      store.repairReplicas();
      assertThat(verdict.join().status()).isEqualTo(PASS);
      assertThat(verdict.join().detail()).contains("last seen behind");
      waitUntil(() -> store.quorumReadCount.get() > quorumReadCount);
    }
  }

  @Test
  void convergenceReadsNoValueAndFewSequencesWhileReplicaIsBehind() {
    configureHistoryOnly();
    try (BenchRun run = startRun()) {
      store.isolatedNode = "n2";
      waitForWrites(12_000);
      run.stop();
      long copyCount = 3 * store.writeCount.get();
      CompletableFuture<Verdict> verdict = run.checkConvergence();
      waitUntil(() -> store.sequenceReadCount.get() > copyCount + 500);
      assertThat(store.localReadCount).hasValue(0);
      assertThat(store.sequenceReadCount.get()).isLessThan(copyCount + copyCount / 8);

      store.repairReplicas();
      assertThat(verdict.join().status()).isEqualTo(PASS);
      assertThat(verdict.join().detail())
          .contains("all " + copyCount + " copies", " " + copyCount + " values verified");
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"LATEST", "HISTORY"})
  void convergenceFailsForOneMissingCopyWithoutReadingItsValue(BenchConfig.Workload workload) {
    configureHistoryOnly();
    config.workload = workload;
    config.threadCount = 1;
    Verdict verdict = checkConvergenceAfter(() -> store.keyLostOnN2 = store.lastKeyOnN2);
    assertThat(verdict.status()).isEqualTo(FAIL);
    assertThat(verdict.detail()).contains("n2: " + store.keyLostOnN2);
    assertThat(store.localReadCount).hasValue(0);
  }

  @Test
  void convergenceFailsForOneCopyThatArrivesAfterTheLimit() {
    configureHistoryOnly();
    Verdict verdict =
        checkConvergenceAfter(
            () -> {
              store.keyLostOnN2 = store.lastKeyOnN2;
              store.lostKeyDelay = Duration.ofMillis((long) (SHORT_TIMEOUT_SECONDS * 1000));
            });
    assertThat(verdict.status()).isEqualTo(FAIL);
    assertThat(verdict.detail()).contains("last seen behind");
  }

  @Test
  void convergenceFailsForOneCopyWithWrongBytes() {
    configureHistoryOnly();
    try (BenchRun run = startRun()) {
      waitForWrites(2000);
      run.stop();
      store.keyCorruptOnN2 = store.lastKeyOnN2;
      CompletableFuture<Verdict> verdict = run.checkConvergence();
      waitUntil(() -> verdict.isDone() || run.getReport().getVerdict(2).status() == FAIL);
      assertThat(verdict).isNotDone();
      assertThat(run.getReport().getVerdict(2).detail()).contains(store.keyCorruptOnN2);
    }
  }

  @Test
  void convergenceFailsForUnreachableReplica() {
    Verdict verdict = checkConvergenceAfter(() -> store.unreachableNode = "n1");
    assertThat(verdict.status()).isEqualTo(FAIL);
    assertThat(verdict.detail()).contains("n1: ", "could not be read");
  }

  @Test
  void convergenceIgnoresFormerReplica() {
    try (BenchRun run = startRun()) {
      store.isolatedNode = "n2";
      waitForWrites(500);
      CompletableFuture<Verdict> verdict = run.checkConvergence();
      waitUntil(() -> store.localReadCount.get() > 0);
      store.removedNode = "n2";
      assertThat(verdict.join().status()).isEqualTo(PASS);
    }
  }

  @Test
  void convergenceIsInconclusiveIfCopiesAreFirstReadAfterTheLimit() {
    Verdict verdict =
        checkConvergenceAfter(() -> store.pauseAtNextLocalRead(SHORT_TIMEOUT_SECONDS, () -> {}));
    assertThat(verdict.status()).isEqualTo(INCONCLUSIVE);
  }

  @Test
  void mismatchOnFormerReplicaDoesNotCountAsBehind() {
    configureHistoryOnly();
    try (BenchRun run = startRun()) {
      waitForWrites(2000);
      run.stop();
      store.pauseAtNextLocalRead(0, () -> store.removedNode = "n2");
      Verdict verdict = run.checkConvergence().join();
      assertThat(verdict.status()).isEqualTo(PASS);
      // n2 has confirmed nothing, so this count includes the copies of its replacements.
      assertThat(verdict.detail())
          .contains("all " + 3 * store.writeCount.get() + " copies", "none was seen behind");
    }
  }

  /** One key per write. */
  private void configureHistoryOnly() {
    config.workload = BenchConfig.Workload.HISTORY;
    config.sharedShare = 0;
    config.duplicateShare = 0;
  }

  private Verdict checkConvergenceAfter(Runnable fault) {
    config.convergenceTimeoutSeconds = SHORT_TIMEOUT_SECONDS;
    try (BenchRun run = startRun()) {
      waitForWrites(2000);
      run.stop();
      fault.run();
      Verdict verdict = run.checkConvergence().join();
      assertThat(run.getReport().isPassed()).isFalse();
      return verdict;
    }
  }

  private BenchRun startRun() {
    return BenchRun.start(config, store, "healthy", progressReports::add);
  }

  private Report runAndVerify() {
    try (BenchRun run = startRun()) {
      waitForWrites(5000);
      run.verifyWrites();
      return run.getReport();
    }
  }

  private void waitForWrites(long count) {
    long expectedCount = store.writeCount.get() + count;
    waitUntil(() -> store.writeCount.get() >= expectedCount);
  }
}
