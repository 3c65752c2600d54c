package dev.weir.sim.random;

import java.util.Map;
import java.util.TreeMap;

/** How often each fault and outcome occurred, which shows what a set of seeds has exercised. */
public final class Counters {
  private final Map<String, Long> counts = new TreeMap<>();

  void increment(String name) {
    add(name, 1);
  }

  void add(String name, long count) {
    counts.merge(name, count, Long::sum);
  }

  void addAll(Counters other) {
    other.counts.forEach(this::add);
  }

  public long get(String name) {
    return counts.getOrDefault(name, 0L);
  }

  @Override
  public String toString() {
    var text = new StringBuilder();
    counts.forEach((name, count) -> text.append("%,15d  %s%n".formatted(count, name)));
    return text.toString();
  }
}
