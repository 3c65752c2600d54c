package dev.weir.client;

import java.util.concurrent.atomic.LongAdder;

/** The mutable form of {@link ClientStats}. Thread-safe. */
final class ClientCounters {
  final LongAdder hedges = new LongAdder();
  final LongAdder retries = new LongAdder();
  final LongAdder coolDowns = new LongAdder();
  final LongAdder timeouts = new LongAdder();
  final LongAdder flushes = new LongAdder();
  final LongAdder directResults = new LongAdder();
  final LongAdder sentBytes = new LongAdder();

  ClientStats takeSnapshot() {
    return new ClientStats(
        hedges.sum(),
        retries.sum(),
        coolDowns.sum(),
        timeouts.sum(),
        flushes.sum(),
        directResults.sum(),
        sentBytes.sum());
  }
}
