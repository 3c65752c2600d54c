package dev.weir.bench;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** Reports the first error message of each kind, since results count only codes. Thread-safe. */
final class ErrorSampler {
  static final int MAX_KIND_COUNT = 30;

  private final Set<Integer> kindHashes = ConcurrentHashMap.newKeySet();
  private final Consumer<String> reporter;

  ErrorSampler(Consumer<String> reporter) {
    this.reporter = reporter;
  }

  /** Messages that differ only in their digits are of one kind. */
  void recordError(String message) {
    int kindHash =
        message.chars().filter(c -> !Character.isDigit(c)).reduce(0, (hash, c) -> 31 * hash + c);
    if (kindHashes.size() < MAX_KIND_COUNT && kindHashes.add(kindHash)) {
      reporter.accept(message);
    }
  }
}
