package dev.weir.bench;

import static dev.weir.bench.Verdict.Status.FAIL;
import static dev.weir.bench.Verdict.Status.PASS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.weir.bench.findings.MissingReplies;
import dev.weir.bench.store.ReplicaMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Figures and verdicts from scripted results: two 2 s phases on a ring of two partitions. */
class ReportTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long FAULT_START_MS = 2000;
  private static final int WATCHED_SLOT = 16_383;

  private final RequestRecorder recorder =
      new RequestRecorder(new ReplicaMap(List.of(List.of("n0"), List.of("n1"))), "n1");

  private MissingReplies missingReplies = MissingReplies.NONE;

  @BeforeEach
  void recordBaseline() {
    recorder.beginPhase("healthy", 0);
    recorder.beginPhase("fault", FAULT_START_MS * MILLISECOND);
    recordWrites(1000, 0, BenchmarkTarget.OK, 0, 1);
  }

  @Test
  void latencyRunsFromScheduledTimeAndBelongsToThatPhase() {
    recorder.recordWrite(
        0, BenchmarkTarget.OK, 1900 * MILLISECOND, 2400 * MILLISECOND, 2410 * MILLISECOND);
    PhaseReport healthy = createReport().getPhase("healthy");
    assertThat(healthy.writes().maxMs()).isCloseTo(510, withinPercentage(1));
    assertThat(healthy.writes().slowestReplyMs()).isEqualTo(10);
    assertThat(healthy.client().maxSendLagMs()).isEqualTo(500);
  }

  @Test
  void missesRankAboveEveryLatency() {
    recordWrites(985, 0, BenchmarkTarget.OK, FAULT_START_MS, 1);
    recordWrites(9, 0, BenchmarkTarget.HINTED, FAULT_START_MS, 30);
    recordWrites(6, 0, "OVERLOADED", FAULT_START_MS, 0);
    Figures writes = createReport().getPhase("fault").writes();
    assertThat(writes.acceptedP99Ms()).isCloseTo(1, withinPercentage(1));
    assertThat(writes.p99Ms()).isCloseTo(30, withinPercentage(1));
    assertThat(writes.p999Ms()).isNull();
  }

  @Test
  void findsWorstSecondPartitionAndWatchedKeys() {
    recordWrites(1000, 0, BenchmarkTarget.OK, FAULT_START_MS, 40);
    recordWrites(995, WATCHED_SLOT, BenchmarkTarget.OK, FAULT_START_MS + 1500, 1);
    recordWrites(5, WATCHED_SLOT, "UNAVAILABLE", FAULT_START_MS + 1500, 1);
    PhaseReport fault = createReport().getPhase("fault");
    for (PhaseReport.Worst worst : List.of(fault.worstSecond(), fault.worstPartition())) {
      assertThat(worst.acceptedPercent()).isEqualTo(99.5);
      assertThat(worst.acceptedIndex()).isEqualTo(1);
      assertThat(worst.p99Ms()).isCloseTo(40, withinPercentage(1));
      assertThat(worst.p99Index()).isZero();
    }
    assertThat(fault.watchedNode().writes().acceptedPercent()).isEqualTo(99.5);
  }

  @ParameterizedTest
  @CsvSource({"800, 49, PASS", "799, 1, FAIL", "1000, 50, FAIL"})
  void promise4ComparesWithBaseline(int acceptedCount, long latencyMs, Verdict.Status expected) {
    recordWrites(acceptedCount, 0, BenchmarkTarget.OK, FAULT_START_MS, latencyMs);
    assertThat(createReport().getVerdict(4).status()).isEqualTo(expected);
  }

  @Test
  void promise5CountsSlowErrors() {
    recordWrites(1, 0, "UNAVAILABLE", FAULT_START_MS, 2000);
    assertThat(createReport().getVerdict(5).status()).isEqualTo(PASS);
    recordWrites(1, 0, "UNAVAILABLE", FAULT_START_MS, 2001);
    assertThat(createReport().getVerdict(5).status()).isEqualTo(FAIL);
  }

  @Test
  void promise5ToleratesOneSilentNodeButNotSilentReplicaSet() {
    missingReplies = new MissingReplies(1, Map.of(), Map.of("a:1", 1L));
    assertThat(createReport().getVerdict(5).status()).isEqualTo(PASS);
    missingReplies =
        missingReplies.merge(new MissingReplies(0, Map.of(), Map.of("b:1", 1L, "c:1", 1L)));
    assertThat(createReport().getVerdict(5).status()).isEqualTo(Verdict.Status.INCONCLUSIVE);
  }

  @Test
  void requestWithoutReplyIsCountedOnceAndFailsPromise5() {
    RequestTracker tracker = new RequestTracker(Runnable::run);
    RequestTracker.Request<String> request =
        tracker.add(
            tracker.new Request<String>() {
              @Override
              void handleReply(String code) {
                recorder.recordWrite(0, code, 0, sendNanos, replyNanos);
              }

              @Override
              void handleMissingReply() {
                handleReply(RequestTracker.NO_REPLY);
              }
            });
    tracker.expireRequests(System.nanoTime() + 11_000 * MILLISECOND);
    request.accept(BenchmarkTarget.OK);
    Report report = createReport();
    assertThat(report.getPhase("healthy").writes().offered()).isEqualTo(1001);
    assertThat(report.getVerdict(5).status()).isEqualTo(FAIL);
  }

  private void recordWrites(int count, int slot, String code, long timeMs, long latencyMs) {
    long nanos = timeMs * MILLISECOND;
    for (int index = 0; index < count; index++) {
      recorder.recordWrite(slot, code, nanos, nanos, nanos + latencyMs * MILLISECOND);
    }
  }

  private Report createReport() {
    BenchConfig config = new BenchConfig();
    config.watchedNode = "n1";
    RunResults results = RunResults.createEmpty(config);
    recorder.addTo(results);
    results.checks().missingReplies = missingReplies;
    results.phases().values().forEach(phase -> phase.seconds = 2);
    return Report.from(results);
  }
}
