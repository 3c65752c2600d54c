package dev.weir.sim.random;

import java.util.List;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs a range of seeds on all available processors. */
public final class SeedRunner {
  /** {@code failures} is in seed order. */
  public record Summary(Counters counters, List<AssertionError> failures) {}

  private static final String USAGE =
      """
      usage: weir-sim FIRST_SEED SEED_COUNT [PROFILE]   run seeds on all processors
             weir-sim --trace SEED [PROFILE]            replay one seed and print its history
             weir-sim --churn SEED NODE_COUNT           run 48 or more nodes, with 1%% always down
      A profile restricts the faults: %s"""
          .formatted(List.of(FaultProfile.values()));

  private SeedRunner() {}

  /** Calls {@code onFailure}, from any thread, as soon as a seed fails. */
  public static Summary runSeeds(
      long firstSeed,
      long seedCount,
      @Nullable FaultProfile onlyProfile,
      Consumer<AssertionError> onFailure) {
    var nextSeed = new AtomicLong(firstSeed);
    var failures = new ConcurrentSkipListMap<Long, AssertionError>();
    var total = new Counters();
    IntStream.range(0, Runtime.getRuntime().availableProcessors())
        .parallel()
        .mapToObj(
            threadIndex -> {
              var counters = new Counters();
              for (long seed = nextSeed.getAndIncrement();
                  seed < firstSeed + seedCount;
                  seed = nextSeed.getAndIncrement()) {
                try {
                  counters.addAll(RandomSimulation.runSeed(seed, onlyProfile, null).counters());
                } catch (AssertionError e) {
                  failures.put(seed, e);
                  onFailure.accept(e);
                }
              }
              return counters;
            })
        .forEachOrdered(total::addAll);
    return new Summary(total, List.copyOf(failures.values()));
  }

  public static void main(String[] arguments) {
    if (String.join(" ", arguments).matches("--churn \\d{1,18} \\d{1,4}")
        && Integer.parseInt(arguments[2]) >= ChurnSimulation.MIN_NODE_COUNT) {
      System.out.print(
          ChurnSimulation.runSeed(
              Long.parseLong(arguments[1]), Integer.parseInt(arguments[2]), System.out::println));
      return;
    }
    FaultProfile profile =
        Stream.of(FaultProfile.values())
            .filter(it -> arguments.length == 3 && it.name().equalsIgnoreCase(arguments[2]))
            .findFirst()
            .orElse(null);
    if (arguments.length != (profile == null ? 2 : 3)
        || !arguments[0].matches("--trace|\\d{1,18}")
        || !arguments[1].matches("\\d{1,18}")) {
      System.err.println(USAGE);
      System.exit(2);
    }
    long number = Long.parseLong(arguments[1]);
    if (arguments[0].equals("--trace")) {
      RandomSimulation.Result result =
          RandomSimulation.runSeed(number, profile, System.out::println);
      System.out.printf("%strace hash %016x%n", result.counters(), result.traceHash());
      return;
    }
    Summary summary =
        runSeeds(
            Long.parseLong(arguments[0]),
            number,
            profile,
            failure -> System.out.println(failure.getMessage()));
    System.out.printf(
        "%s%,d of %,d seeds failed%n", summary.counters(), summary.failures().size(), number);
    System.exit(summary.failures().isEmpty() ? 0 : 1);
  }
}
