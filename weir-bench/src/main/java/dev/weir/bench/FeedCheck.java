package dev.weir.bench;

import dev.weir.bench.findings.Violations;
import dev.weir.bench.history.FeedModel;
import dev.weir.bench.history.History;
import dev.weir.bench.store.DataOperations;
import dev.weir.client.ChangePage;
import dev.weir.client.ChangeQuery;
import dev.weir.client.RangePage;
import dev.weir.client.Sibling;
import dev.weir.protocol.Slots;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Consumes the change feed of a run's keys on one thread for each range of slots, measures its lag,
 * and compares the final state with the history. Thread-safe.
 */
final class FeedCheck implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(FeedCheck.class);
  private static final Duration BLOCK_TIMEOUT = Duration.ofSeconds(1);
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private record Phase(String name, long startEpochMs, FeedMeasurements measurements) {}

  private final BenchConfig config;
  private final String glob;
  private final BenchmarkTarget store;
  private final List<FeedModel> models;
  private final List<Phase> phases = new ArrayList<>();
  private Violations violations = new Violations();

  /** The slots whose last page was caught up, and was requested after the load had stopped. */
  private final BitSet caughtUpSlots = new BitSet();

  private volatile boolean hasLoadStopped;
  private volatile boolean isClosed;

  FeedCheck(BenchConfig config, BenchmarkTarget store, List<History> histories) {
    this.config = config;
    glob = histories.get(0).keySpace.getGlob();
    this.store = store;
    models = histories.stream().map(FeedModel::new).toList();
  }

  /** Returns once every consumer has its first cursor. */
  private void startConsumers(int consumerCount) {
    for (int index = 0; index < consumerCount; index++) {
      int firstSlot = Slots.SLOT_COUNT * index / consumerCount;
      int endSlot = Slots.SLOT_COUNT * (index + 1) / consumerCount;
      ChangeQuery query = ChangeQuery.NOW.match(glob).slots(firstSlot, endSlot - 1);
      ChangeQuery next = query.after(readFirstCursor(query)).block(BLOCK_TIMEOUT);
      var thread = new Thread(() -> consumeChanges(next, firstSlot, endSlot), "bench-feed");
      thread.setDaemon(true);
      thread.start();
    }
    models.forEach(FeedModel::excludeEarlierWrites);
  }

  private String readFirstCursor(ChangeQuery query) {
    try {
      return store.getChanges(query).join().cursor();
    } catch (CompletionException e) {
      throw new IllegalStateException("cannot read the change feed: " + e.getMessage(), e);
    }
  }

  synchronized void beginPhase(String name) {
    phases.add(new Phase(name, System.currentTimeMillis(), new FeedMeasurements()));
    if (config.feedPhase == null ? phases.size() == 1 : name.equals(config.feedPhase)) {
      startConsumers(config.feedConsumerCount);
    }
  }

  private void consumeChanges(ChangeQuery firstQuery, int firstSlot, int endSlot) {
    boolean followsLoad = false;
    ChangeQuery query = firstQuery;
    CompletableFuture<ChangePage> next = store.getChanges(query);
    boolean hasFailed = false;
    while (!isClosed) {
      try {
        ChangePage page = next.join();
        query = query.after(page.cursor());
        boolean isCaughtUp = followsLoad && page.isCaughtUp();
        followsLoad = hasLoadStopped;
        next = store.getChanges(query);
        applyPage(page, System.currentTimeMillis());
        synchronized (this) {
          caughtUpSlots.set(firstSlot, endSlot, isCaughtUp);
        }
      } catch (CompletionException e) {
        if (!hasFailed && !isClosed) {
          LOG.warn("first error of a feed consumer: {}", e.getMessage());
        }
        hasFailed = true;
        LockSupport.parkNanos(RETRY_DELAY_NANOS);
        next = store.getChanges(query);
      }
    }
  }

  private void applyPage(ChangePage page, long receivedMs) {
    for (RangePage.Entry entry : page.entries()) {
      List<Sibling> siblings = entry.result().siblings();
      List<byte[]> values = siblings.stream().map(Sibling::value).toList();
      boolean isNew = false;
      for (FeedModel model : models) {
        isNew |= model.applyEntry(entry.key(), values);
      }
      recordEntry(isNew, isNew ? siblings.get(0).timestampMs() : receivedMs, receivedMs);
    }
  }

  private synchronized void recordEntry(boolean isNew, long writtenMs, long receivedMs) {
    int index = phases.size() - 1;
    while (index > 0 && phases.get(index).startEpochMs > writtenMs) {
      index--;
    }
    FeedMeasurements measurements = phases.get(index).measurements;
    if (isNew) {
      measurements.lagMs.recordValue(Math.max(0, receivedMs - writtenMs));
    } else {
      measurements.repeatedCount++;
    }
  }

  /** Waits up to {@code timeoutSeconds} for the consumers to hold every acknowledged write. */
  void verifyState(double timeoutSeconds) {
    long deadlineNanos = System.nanoTime() + (long) (timeoutSeconds * 1e9);
    hasLoadStopped = true;
    Violations found;
    do {
      LockSupport.parkNanos(CHECK_INTERVAL_NANOS);
      BitSet slots = copyCaughtUpSlots();
      found = new Violations();
      for (FeedModel model : models) {
        found.addAll(model.findViolations(this::readValues, key -> slots.get(Slots.getSlot(key))));
      }
    } while (!found.getCounts().isEmpty() && System.nanoTime() - deadlineNanos < 0);
    synchronized (this) {
      violations = found;
    }
  }

  private synchronized BitSet copyCaughtUpSlots() {
    return (BitSet) caughtUpSlots.clone();
  }

  private Optional<List<byte[]>> readValues(byte[] key) {
    return Optional.of(store.get(key).join())
        .filter(DataOperations.ReadResult::isOk)
        .map(read -> read.siblings().stream().map(DataOperations.Sibling::value).toList());
  }

  synchronized void addTo(RunResults results) {
    phases.forEach(phase -> results.getPhase(phase.name).feed.add(phase.measurements));
    results.checks().violations.addAll(violations);
  }

  @Override
  public void close() {
    isClosed = true;
  }
}
