package dev.weir.bench;

import static java.nio.charset.StandardCharsets.US_ASCII;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Promise 3 for the convergence node's single-writer keys outside the sample. That node is catching
 * up, so the sweep reads only sequences, in batches of one partition, and leaves a partition alone
 * for a while after a mismatch. Its rate follows this worker's own number of keys, because a few
 * workers can own nearly all of them. Owned by the worker's thread.
 */
final class SequenceSweep implements WorkerCheck {
  private static final int BATCH_KEY_COUNT = 512;

  /** The batch that tests a partition that is new, or was behind. */
  private static final int TEST_KEY_COUNT = 32;

  private static final int MAX_IN_FLIGHT_COUNT = 4;
  private static final long RETRY_INTERVAL_NANOS = 1_000_000_000;

  /** The normal rate reads all keys in this share of the timeout. */
  private static final double DURATION_SHARE = 1.0 / 3;

  /** The rate rises if the remaining keys would not be read by this share of the timeout. */
  private static final double DEADLINE_SHARE = 0.9;

  private static final int MAX_LISTED_COUNT_PER_POLL = 8192;

  private static final class Partition {
    final int index;

    /** The unconfirmed writes, newest first: those are the likeliest to be missing. */
    final LongArrayList writeIndexes = new LongArrayList();

    int firstUnconfirmed;
    int mismatchCount;
    boolean hasPassedTest;
    boolean isInFlight;
    long nextReadNanos = System.nanoTime();
    String example = "";

    Partition(int index) {
      this.index = index;
    }

    int getRemainingCount() {
      return writeIndexes.size() - firstUnconfirmed;
    }
  }

  private final CompletableFuture<SweepResult> result = new CompletableFuture<>();
  private final Worker worker;
  private final History history;
  private final ReplicaTracker replicas;
  private final String nodeName;
  private final long startNanos;
  private final long endIndex;
  private final int sampledStratumCount;
  private final double timeoutSeconds;
  private final Map<Integer, Partition> partitions = new LinkedHashMap<>();

  /** The node's partitions whose keys have been listed, or are being listed. */
  private final BitSet listedPartitions = new BitSet();

  private BitSet cursorPartitions = new BitSet();
  private @Nullable AcknowledgedWriteCursor cursor;
  private long listedCount;
  private long confirmedCount;
  private int inFlightCount;
  private double keyBudget;
  private long lastPollNanos = System.nanoTime();

  SequenceSweep(
      Worker worker,
      BenchConfig config,
      long startNanos,
      String nodeName,
      ReplicaTracker replicas) {
    this.worker = worker;
    this.replicas = replicas;
    this.nodeName = nodeName;
    this.startNanos = startNanos;
    history = worker.history;
    endIndex = history.log.getSize();
    sampledStratumCount = AcknowledgedWriteCursor.getStratumCount(config.convergenceShare);
    timeoutSeconds = config.convergenceTimeoutSeconds;
  }

  @Override
  public CompletableFuture<SweepResult> getResult() {
    return result;
  }

  @Override
  public void poll(long nowNanos) {
    replicas.poll(nowNanos);
    if (cursor == null) {
      followRingChanges();
    }
    double elapsedSeconds = toSeconds(nowNanos);
    boolean isFinished = cursor == null && partitions.isEmpty() && !replicas.hasPendingMismatches();
    if (isFinished || replicas.hasTimedOut(elapsedSeconds)) {
      result.complete(createResult(isFinished, elapsedSeconds));
    } else if (cursor != null) {
      listKeys(cursor);
    } else {
      sendBatches(nowNanos, elapsedSeconds);
    }
    lastPollNanos = nowNanos;
  }

  private SweepResult createResult(boolean isFinished, double elapsedSeconds) {
    return new SweepResult(
        confirmedCount,
        partitions.values().stream().mapToLong(partition -> partition.mismatchCount).sum(),
        isFinished,
        elapsedSeconds,
        replicas.getLastMismatchSeconds(),
        partitions.values().stream()
            .filter(partition -> partition.mismatchCount > 0)
            .limit(SweepResult.MAX_EXAMPLE_COUNT)
            .map(partition -> partition.example)
            .toList());
  }

  /** Drops the partitions that the node has lost, and starts to list those that it has gained. */
  private void followRingChanges() {
    cursorPartitions = replicas.takeChangedPartitions();
    for (int index : cursorPartitions.stream().toArray()) {
      boolean isReplica = replicas.getReplicaNames(index).contains(nodeName);
      cursorPartitions.set(index, isReplica && !listedPartitions.get(index));
      listedPartitions.set(index, isReplica);
      if (!isReplica) {
        partitions.remove(index);
      }
    }
    if (!cursorPartitions.isEmpty()) {
      cursor =
          new AcknowledgedWriteCursor(
              history.log,
              endIndex,
              sampledStratumCount,
              sampledStratumCount,
              kind -> kind != KeyKind.SHARED);
    }
  }

  private void listKeys(AcknowledgedWriteCursor writes) {
    for (int step = 0; step < MAX_LISTED_COUNT_PER_POLL; step++) {
      long writeIndex = writes.findNext();
      if (writeIndex == AcknowledgedWriteCursor.NONE) {
        break;
      }
      int index = replicas.getPartition(history.log.getVehicleIndex(writeIndex));
      if (cursorPartitions.get(index)) {
        partitions.computeIfAbsent(index, Partition::new).writeIndexes.add(writeIndex);
        listedCount++;
      }
    }
    if (writes.isExhausted()) {
      cursor = null;
    }
  }

  private void sendBatches(long nowNanos, double elapsedSeconds) {
    long remainingCount = 0;
    for (Partition partition : partitions.values()) {
      remainingCount += partition.getRemainingCount();
    }
    double keysPerSecond =
        Math.max(
            listedCount / (DURATION_SHARE * timeoutSeconds),
            remainingCount / Math.max(0.001, DEADLINE_SHARE * timeoutSeconds - elapsedSeconds));
    keyBudget =
        Math.min(BATCH_KEY_COUNT, keyBudget + keysPerSecond * (nowNanos - lastPollNanos) / 1e9);
    for (Partition partition : partitions.values()) {
      if (keyBudget <= 0 || inFlightCount == MAX_IN_FLIGHT_COUNT) {
        return;
      }
      if (!partition.isInFlight && nowNanos - partition.nextReadNanos >= 0) {
        sendBatch(partition);
      }
    }
  }

  private void sendBatch(Partition partition) {
    int keyCount =
        Math.min(
            partition.getRemainingCount(),
            partition.hasPassedTest ? BATCH_KEY_COUNT : TEST_KEY_COUNT);
    List<byte[]> keys = new ArrayList<>(keyCount);
    for (int offset = 0; offset < keyCount; offset++) {
      keys.add(getKey(partition.writeIndexes.getLong(partition.firstUnconfirmed + offset)));
    }
    keyBudget -= keyCount;
    inFlightCount++;
    partition.isInFlight = true;
    double sendSeconds = toSeconds(System.nanoTime());
    worker
        .store
        .getLocalSequences(nodeName, keys)
        .whenCompleteAsync(
            (sequences, failure) -> handleReply(partition, keyCount, sequences, sendSeconds),
            worker);
  }

  /** {@code sequences} is null if the read failed. */
  private void handleReply(
      Partition partition, int keyCount, long @Nullable [] sequences, double sendSeconds) {
    inFlightCount--;
    partition.isInFlight = false;
    LongList batch =
        partition.writeIndexes.subList(
            partition.firstUnconfirmed, partition.firstUnconfirmed + keyCount);
    long nowMs = System.currentTimeMillis();
    // The unconfirmed writes move to the end of the batch, where the next one starts.
    int mismatchCount = 0;
    for (int offset = keyCount - 1; offset >= 0; offset--) {
      long writeIndex = batch.getLong(offset);
      if (sequences == null || !history.isConfirmedBy(writeIndex, sequences[offset], nowMs)) {
        batch.set(keyCount - ++mismatchCount, writeIndex);
      }
    }
    partition.firstUnconfirmed += keyCount - mismatchCount;
    confirmedCount += keyCount - mismatchCount;
    partition.mismatchCount = mismatchCount;
    partition.hasPassedTest = mismatchCount == 0;
    if (mismatchCount > 0) {
      partition.nextReadNanos = System.nanoTime() + RETRY_INTERVAL_NANOS;
      partition.example =
          "%s: %s %s"
              .formatted(
                  nodeName,
                  new String(getKey(batch.getLong(keyCount - 1)), US_ASCII),
                  sequences == null ? "could not be read" : "lacks its acknowledged sequence");
      if (sequences != null) {
        replicas.recordMismatch(partition.index, nodeName, sendSeconds);
      }
    } else if (partition.getRemainingCount() == 0) {
      partitions.remove(partition.index, partition);
    }
  }

  private byte[] getKey(long writeIndex) {
    return history.keySpace.getKey(
        history.log.getKind(writeIndex), history.log.getVehicleIndex(writeIndex), writeIndex);
  }

  private double toSeconds(long nanos) {
    return (nanos - startNanos) / 1e9;
  }
}
