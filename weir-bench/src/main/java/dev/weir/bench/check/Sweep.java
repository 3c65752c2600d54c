package dev.weir.bench.check;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.weir.bench.findings.SweepResult;
import dev.weir.bench.history.AcknowledgedWriteCursor;
import dev.weir.bench.history.Discrepancy;
import dev.weir.bench.history.History;
import dev.weir.bench.store.DataOperations;
import dev.weir.bench.store.DataOperations.ReadResult;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads back every key with an acknowledged write, pipelined and rate-limited, and repeats only the
 * reads that found a discrepancy or failed. A <em>probe</em> is one key at one copy, encoded as
 * {@code writeIndex * MAX_COPY_COUNT + copyIndex}. Owned by the check's thread.
 */
abstract class Sweep implements WorkerCheck {
  private static final int MAX_COPY_COUNT = 8;
  private static final int MAX_IN_FLIGHT_COUNT = 1024;
  private static final int MAX_IN_FLIGHT_BYTES = 16 << 20;
  private static final long RETRY_INTERVAL_NANOS = 100_000_000;

  /** Each failed retry delays the others, which would compete with the repair that they await. */
  private static final long RETRY_BACKOFF_NANOS = 5_000_000;

  private static final long MAX_RETRY_DELAY_NANOS = 500_000_000;

  /** Probes leave in bursts, because a packet costs a node more than a read does. */
  private static final double BURST_INTERVAL_SECONDS = 0.02;

  private static final int MAX_BURST_COUNT = 256;

  final History history;
  final DataOperations store;

  private final FailureStreak failures;
  private final CheckContext context;
  private final long startNanos;
  private final double probesPerNano;
  private final int maxInFlightCount;
  private final double burstCount;
  private final Long2ObjectMap<String> examples = new Long2ObjectLinkedOpenHashMap<>();

  /** Null between passes. */
  private @Nullable AcknowledgedWriteCursor cursor;

  /** Failed probes wait in {@link #nextRetries} until {@link #currentRetries} is empty. */
  private LongArrayFIFOQueue currentRetries = new LongArrayFIFOQueue();

  private LongArrayFIFOQueue nextRetries = new LongArrayFIFOQueue();
  private boolean isScanStopped;
  private long lastRetryRoundNanos;
  private long nextRetryNanos;
  private long lastPollNanos;
  private double probeBudget;
  private int inFlightCount;
  private long unconfirmedCount;
  private long confirmedCount;
  private double lastReplySeconds;

  Sweep(CheckContext context, long startNanos, double probeRate, double timeoutSeconds) {
    this.context = context;
    this.startNanos = startNanos;
    history = context.history();
    store = context.store();
    failures = new FailureStreak(timeoutSeconds);
    probesPerNano = probeRate / 1e9;
    maxInFlightCount =
        Math.min(MAX_IN_FLIGHT_COUNT, MAX_IN_FLIGHT_BYTES / history.keySpace.getValueSize());
    burstCount =
        Math.min(Math.min(MAX_BURST_COUNT, maxInFlightCount), probeRate * BURST_INTERVAL_SECONDS);
    lastPollNanos = System.nanoTime();
    lastRetryRoundNanos = lastPollNanos;
    nextRetryNanos = lastPollNanos;
  }

  /** How many copies of the vehicle's keys the current pass reads. */
  abstract int getCopyCount(int vehicleIndex);

  abstract String getCopyName(int vehicleIndex, int copyIndex);

  abstract CompletableFuture<ReadResult> readCopy(History.Read read, String copyName);

  /** Records an answer that waiting cannot make right; returns whether there was one. */
  abstract boolean recordViolation(
      History.Read read, ReadResult reply, @Nullable Discrepancy discrepancy, long nowMs);

  /** Called for a discrepancy that is read again. {@code seconds} is the start of the read. */
  void recordMismatch(History.Read read, String copyName, double seconds) {}

  /** Called at first, and whenever every probe is confirmed. Null means that no pass is needed. */
  abstract @Nullable AcknowledgedWriteCursor beginPass();

  /** Starts no further probe. The sweep ends once those already started are confirmed. */
  void stopScan() {
    isScanStopped = true;
  }

  @Override
  public SweepResult getResult() {
    return new SweepResult(
        confirmedCount,
        confirmedCount,
        unconfirmedCount,
        isScanEnded(),
        lastReplySeconds,
        -1,
        List.copyOf(examples.values()));
  }

  private boolean isScanEnded() {
    return isScanStopped || cursor == null || cursor.isExhausted();
  }

  @Override
  public boolean poll(long nowNanos) {
    if (isScanEnded() && inFlightCount == 0 && unconfirmedCount == 0) {
      cursor = isScanStopped ? null : beginPass();
    }
    if (cursor == null || failures.hasTimedOut()) {
      return true;
    }
    probeBudget =
        Math.min(maxInFlightCount, probeBudget + (nowNanos - lastPollNanos) * probesPerNano);
    lastPollNanos = nowNanos;
    if (currentRetries.isEmpty() && nowNanos - lastRetryRoundNanos >= RETRY_INTERVAL_NANOS) {
      LongArrayFIFOQueue emptyQueue = currentRetries;
      currentRetries = nextRetries;
      nextRetries = emptyQueue;
      lastRetryRoundNanos = nowNanos;
    }
    if (probeBudget >= burstCount) {
      sendProbes(cursor);
    }
    return false;
  }

  /** Alternates between new keys and retries, so that neither starves the other. */
  private void sendProbes(AcknowledgedWriteCursor writes) {
    boolean scanning = !isScanStopped;
    for (int step = 0; step < MAX_IN_FLIGHT_COUNT; step++) {
      if (probeBudget < 1 || inFlightCount >= maxInFlightCount) {
        return;
      }
      long writeIndex = scanning ? writes.findNext() : AcknowledgedWriteCursor.NONE;
      scanning = writeIndex != AcknowledgedWriteCursor.NONE;
      if (scanning) {
        int copyCount = getCopyCount(history.log.getVehicleIndex(writeIndex));
        for (int copyIndex = 0; copyIndex < copyCount; copyIndex++) {
          sendProbe(writeIndex * MAX_COPY_COUNT + copyIndex, false);
        }
      }
      if (!currentRetries.isEmpty() && lastPollNanos >= nextRetryNanos) {
        sendProbe(currentRetries.dequeueLong(), true);
      } else if (!scanning) {
        return;
      }
    }
  }

  private void sendProbe(long probe, boolean retry) {
    long writeIndex = probe / MAX_COPY_COUNT;
    History.Read read =
        history.beginRead(
            history.log.getKind(writeIndex),
            history.log.getVehicleIndex(writeIndex),
            writeIndex,
            System.currentTimeMillis());
    long sendNanos = System.nanoTime();
    probeBudget--;
    inFlightCount++;
    String copyName = getCopyName(read.vehicleIndex(), (int) (probe % MAX_COPY_COUNT));
    readCopy(read, copyName)
        .thenAccept(
            reply ->
                context
                    .executor()
                    .execute(() -> handleReply(probe, retry, read, copyName, reply, sendNanos)));
  }

  private void handleReply(
      long probe,
      boolean retry,
      History.Read read,
      String copyName,
      ReadResult reply,
      long sendNanos) {
    inFlightCount--;
    lastReplySeconds = toSeconds(System.nanoTime());
    unconfirmedCount -= retry ? 1 : 0;
    examples.remove(probe);
    String problem = reply.isOk() ? "" : "failed with " + reply.code();
    boolean settled = false;
    if (reply.isOk()) {
      long nowMs = System.currentTimeMillis();
      Discrepancy discrepancy = history.findDiscrepancy(read, reply.siblings(), true, nowMs);
      if (recordViolation(read, reply, discrepancy, nowMs) || discrepancy == null) {
        settled = true;
        confirmedCount += discrepancy == null ? 1 : 0;
        failures.recordConfirmation();
      } else {
        problem = discrepancy.describe();
        recordMismatch(read, copyName, toSeconds(sendNanos));
      }
    }
    history.endRead(read);
    if (!settled) {
      unconfirmedCount++;
      failures.recordFailure(toSeconds(sendNanos));
      nextRetries.enqueue(probe);
      if (retry) {
        long nowNanos = System.nanoTime();
        long delayNanos = Math.max(0, nextRetryNanos - nowNanos) + RETRY_BACKOFF_NANOS;
        nextRetryNanos = nowNanos + Math.min(MAX_RETRY_DELAY_NANOS, delayNanos);
      }
      if (examples.size() < SweepResult.MAX_EXAMPLE_COUNT) {
        examples.put(
            probe, "%s: %s %s".formatted(copyName, new String(read.key(), US_ASCII), problem));
      }
    }
  }

  private double toSeconds(long nanos) {
    return (nanos - startNanos) / 1e9;
  }
}
