package dev.weir.bench.findings;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Counts of wrong answers, with the first examples of each type. Not thread-safe. */
public final class Violations {
  public enum Type {
    /** A quorum read under load lacked a write that was answered OK before the read started. */
    STALE_READ(1),
    /** A quorum read after the run lacked a write that was answered OK. */
    LOST_WRITE(1),
    /** A caught-up consumer of the change feed lacked an acknowledged write or its successor. */
    FEED_GAP(1),
    /** A consumer that had not caught up within the timeout lacked such a write. */
    FEED_BACKLOG(1),
    /** A quorum read returned a replaced, deleted or expired value. */
    OBSOLETE_VALUE(1),
    /** A read returned bytes, a writer or a sequence that nobody wrote to the key. */
    INVALID_VALUE(2),
    /** A quorum read of a multi-writer key lacked an OK write that nothing covers. */
    DROPPED_SIBLING(2),
    /** A write was answered SUPERSEDED although no write that covers it had been sent. */
    UNJUSTIFIED_SUPERSEDED(2);

    private final int promise;

    Type(int promise) {
      this.promise = promise;
    }
  }

  private static final int MAX_EXAMPLE_COUNT = 3;

  private final Map<Type, Long> counts = new EnumMap<>(Type.class);
  private final Map<Type, List<String>> examples = new EnumMap<>(Type.class);

  public void addViolation(Type type, String example) {
    counts.merge(type, 1L, Long::sum);
    addExample(type, example);
  }

  public void addAll(Violations other) {
    other.counts.forEach((type, count) -> counts.merge(type, count, Long::sum));
    other.examples.forEach((type, texts) -> texts.forEach(text -> addExample(type, text)));
  }

  public Map<Type, Long> getCounts() {
    return counts;
  }

  /** One description per violated type of {@code promise}. */
  public List<String> describeViolations(int promise) {
    return counts.keySet().stream()
        .filter(type -> type.promise == promise)
        .sorted()
        .map(type -> "%d x %s %s".formatted(counts.get(type), type, examples.get(type)))
        .toList();
  }

  private void addExample(Type type, String example) {
    List<String> texts = examples.computeIfAbsent(type, unused -> new ArrayList<>());
    if (texts.size() < MAX_EXAMPLE_COUNT) {
      texts.add(example);
    }
  }
}
