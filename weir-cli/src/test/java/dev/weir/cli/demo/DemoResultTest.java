package dev.weir.cli.demo;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.bench.BenchConfig;
import dev.weir.bench.BenchmarkTarget;
import dev.weir.bench.Figures;
import dev.weir.bench.PhaseReport;
import dev.weir.bench.Report;
import dev.weir.bench.Verdict;
import dev.weir.bench.Verdict.Status;
import dev.weir.cli.fault.ContinuousRepair;
import dev.weir.cli.fault.HungTransfers.RaceResult;
import dev.weir.cli.fault.RingHistory;
import dev.weir.cli.fault.WriteProbe;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test spoils one measurement of a passing run. */
class DemoResultTest {
  private ContinuousRepair.Result repair = new ContinuousRepair.Result(768, 9_000, 500, 600);
  private int hungTransferCount = 1;
  private RaceResult race = new RaceResult(4, 2, 3);
  private RingHistory.Result rings = new RingHistory.Result(9, 100, List.of());
  private WriteProbe.Result probe = new WriteProbe.Result(Map.of("-UNAVAILABLE", 100), 0, 1_500);
  private List<String> exitedNodes = List.of();
  private HostLoad hostLoad = new HostLoad(8, 0, 0.02);
  private List<PhaseReport> phases = List.of();
  private int failedPromise;
  private Status failureStatus = Status.FAIL;

  private DemoResult createResult() {
    List<Verdict> verdicts =
        IntStream.rangeClosed(1, 5)
            .mapToObj(i -> new Verdict(i, i == failedPromise ? failureStatus : Status.PASS, ""))
            .toList();
    Report report = new Report(new BenchConfig(), List.of(0), phases, verdicts);
    return new DemoResult(
        report,
        hostLoad,
        repair,
        hungTransferCount,
        List.of(),
        race,
        rings,
        "n1",
        List.of(probe),
        Map.of(),
        exitedNodes);
  }

  private void assertVerdict(int promise, Status expected) {
    DemoResult result = createResult();
    assertThat(result.listVerdicts().get(promise - 1).status()).isEqualTo(expected);
    assertThat(result.isPassed()).isFalse();
  }

  @Test
  void passesWithAllEvidence() {
    assertThat(createResult().isPassed()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "0.02, 10, 1000, 5, 90, FAIL",
    "0.02, 50, 1000, 5, 151, FAIL",
    "0.60, 10, 1000, 5, 501, FAIL",
    "0.02, 50, 1000, 5, 90, HOST_LIMITED",
    "0.60, 10, 1000, 5, 90, HOST_LIMITED",
    "0.60, 70, 799, 5, 90, FAIL",
    "0.60, 70, 1000, 55, 90, FAIL"
  })
  void onlyLongTailOnSlowOrBusyHostIsAttributedToHost(
      double otherShare,
      double baselineP99Ms,
      long faultRate,
      double faultP50Ms,
      double faultP99Ms,
      Status expected) {
    failedPromise = 4;
    hostLoad = new HostLoad(8, 0, otherShare);
    phases =
        List.of(
            createPhase("healthy", 1000, 5, baselineP99Ms),
            createPhase("fault", faultRate, faultP50Ms, faultP99Ms));
    assertThat(createResult().listVerdicts().get(3).status()).isEqualTo(expected);
    assertThat(createResult().isPassed()).isFalse();
    assertThat(createResult().getExitStatus()).isEqualTo(expected == Status.HOST_LIMITED ? 3 : 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 5})
  void busyHostExcusesNoOtherPromise(int promise) {
    failedPromise = promise;
    hostLoad = new HostLoad(8, 0, 0.9);
    assertVerdict(promise, Status.FAIL);
  }

  @Test
  void lateConvergenceCheckIsAttributedToBusyHostOnly() {
    failedPromise = 3;
    failureStatus = Status.INCONCLUSIVE;
    assertVerdict(3, Status.INCONCLUSIVE);
    hostLoad = new HostLoad(8, 0, 0.9);
    assertThat(createResult().listVerdicts().get(2).status()).isEqualTo(Status.HOST_LIMITED);
  }

  private static PhaseReport createPhase(String name, long rate, double p50Ms, double p99Ms) {
    var writes =
        new Figures(
            rate,
            rate,
            rate,
            0,
            0,
            Map.of(),
            100,
            (double) rate,
            p50Ms,
            p99Ms,
            p99Ms,
            p99Ms,
            p99Ms,
            p99Ms);
    var watched = new PhaseReport.WatchedNode("n2", writes, writes, null);
    return new PhaseReport(
        name,
        1,
        writes,
        writes,
        null,
        null,
        watched,
        new PhaseReport.Client(0, 0, 0, BenchmarkTarget.Traffic.NONE),
        null,
        null);
  }

  @Test
  void repairWithoutDivergenceIsInconclusive() {
    repair = new ContinuousRepair.Result(768, 9_000, 0, 600);
    assertVerdict(4, Status.INCONCLUSIVE);
  }

  @Test
  void starvedRepairIsInconclusive() {
    repair = new ContinuousRepair.Result(768, 9_000, 500, 30_000);
    assertVerdict(4, Status.INCONCLUSIVE);
  }

  @Test
  void faultWithoutHungTransferIsInconclusive() {
    hungTransferCount = 0;
    assertVerdict(4, Status.INCONCLUSIVE);
  }

  @Test
  void lateErrorFails() {
    probe = new WriteProbe.Result(Map.of("-UNAVAILABLE", 100), 0, 2_001);
    assertVerdict(5, Status.FAIL);
  }

  @Test
  void acknowledgementByOneNodeFails() {
    probe = new WriteProbe.Result(Map.of("-UNAVAILABLE", 99, "+HINTED", 1), 0, 10);
    assertVerdict(5, Status.FAIL);
  }

  @Test
  void missingReplyFails() {
    probe = new WriteProbe.Result(Map.of(), 100, 10);
    assertVerdict(5, Status.FAIL);
  }

  @Test
  void conflictingRingsFail() {
    rings = new RingHistory.Result(9, 100, List.of("partition 3"));
    assertVerdict(6, Status.FAIL);
  }

  @Test
  void raceWithoutAcceptedRequestIsInconclusive() {
    race = new RaceResult(4, 0, 0);
    assertVerdict(6, Status.INCONCLUSIVE);
  }

  @Test
  void crashedNodeFailsTheRun() {
    exitedNodes = List.of("n3");
    assertThat(createResult().isPassed()).isFalse();
  }
}
