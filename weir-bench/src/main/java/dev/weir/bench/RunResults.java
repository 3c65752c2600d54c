package dev.weir.bench;

import dev.weir.bench.findings.CheckResults;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Everything that a {@link Report} is computed from; mergeable across generators. */
record RunResults(
    BenchConfig config,
    Set<Integer> generatorIndexes,
    Map<String, PhaseMeasurements> phases,
    CheckResults checks) {

  static RunResults createEmpty(BenchConfig config) {
    return new RunResults(config, new TreeSet<>(), new LinkedHashMap<>(), new CheckResults());
  }

  boolean hasAllGenerators() {
    return generatorIndexes.size() == config.generatorCount;
  }

  PhaseMeasurements getPhase(String name) {
    return phases.computeIfAbsent(name, unused -> new PhaseMeasurements());
  }

  void add(RunResults other) {
    if (other.config.generatorCount != config.generatorCount) {
      throw new IllegalArgumentException(
          "cannot merge runs with --generator-count %d and %d"
              .formatted(config.generatorCount, other.config.generatorCount));
    }
    if (!generatorIndexes.isEmpty()) {
      if (!phases.keySet().equals(other.phases.keySet())) {
        throw new IllegalArgumentException(
            "cannot merge runs with phases %s and %s"
                .formatted(phases.keySet(), other.phases.keySet()));
      }
      if ((checks.readBack == null) != (other.checks.readBack == null)
          || (checks.convergence == null) != (other.checks.convergence == null)) {
        throw new IllegalArgumentException(
            "cannot merge: generators %s and %s ran different checks"
                .formatted(generatorIndexes, other.generatorIndexes));
      }
    }
    for (int generatorIndex : other.generatorIndexes) {
      if (!generatorIndexes.add(generatorIndex)) {
        throw new IllegalArgumentException("generator %d is given twice".formatted(generatorIndex));
      }
    }
    other.phases.forEach((name, phase) -> getPhase(name).add(phase));
    checks.add(other.checks);
  }
}
