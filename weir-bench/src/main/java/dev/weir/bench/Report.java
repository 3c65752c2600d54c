package dev.weir.bench;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.weir.bench.Verdict.Status;
import java.util.List;
import java.util.stream.Collectors;

/** The figures and verdicts of a run, or of the merged runs of {@code generatorIndexes}. */
public record Report(
    BenchConfig config,
    List<Integer> generatorIndexes,
    List<PhaseReport> phases,
    List<Verdict> verdicts) {

  static Report from(RunResults results) {
    BenchConfig config = results.config();
    List<PhaseReport> phases =
        results.phases().entrySet().stream()
            .map(phase -> PhaseReport.from(phase.getKey(), phase.getValue(), results))
            .toList();
    return new Report(
        config,
        List.copyOf(results.generatorIndexes()),
        phases,
        GuaranteeChecks.evaluatePromises(results, phases));
  }

  static Report fromMerged(RunResults results) {
    Report report = from(results);
    int presentCount = report.generatorIndexes.size();
    return new Report(
        report.config,
        report.generatorIndexes,
        report.phases,
        report.verdicts.stream()
            .map(
                verdict ->
                    GuaranteeChecks.requireAllGenerators(
                        verdict, presentCount, report.config.generatorCount))
            .toList());
  }

  /** False if a check failed or was inconclusive. */
  @JsonProperty
  public boolean isPassed() {
    return verdicts.stream()
        .allMatch(each -> each.status() == Status.PASS || each.status() == Status.NOT_CHECKED);
  }

  public PhaseReport getPhase(String name) {
    return phases.stream()
        .filter(phase -> phase.name().equals(name))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("no phase is named '" + name + "'"));
  }

  public Verdict getVerdict(int promise) {
    return verdicts.get(promise - 1);
  }

  public String formatTable() {
    return ReportTable.formatPhases(phases);
  }

  public String formatVerdicts() {
    return verdicts.stream().map(Verdict::format).collect(Collectors.joining("\n"));
  }

  public String toJson() {
    return Json.formatValue(this);
  }
}
