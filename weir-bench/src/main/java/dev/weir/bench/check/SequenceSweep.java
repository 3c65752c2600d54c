package dev.weir.bench.check;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.weir.bench.findings.SweepResult;
import dev.weir.bench.history.AcknowledgedWriteCursor;
import dev.weir.bench.history.History;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Confirms every replica's copy of single-writer keys by its sequence, which a node looks up in its
 * index without reading the value. Each node has its own queue and rate, so a slow or unreachable
 * node delays no other, and reads one partition after another, so that its index blocks stay
 * cached. Owned by the check's thread.
 */
final class SequenceSweep implements WorkerCheck {
  private static final int MAX_IN_FLIGHT_COUNT_PER_NODE = 8;
  private static final double MAX_RETRY_INTERVAL_SECONDS = 0.5;

  /** The normal rate reads all of a node's keys in this share of the timeout. */
  private static final double DURATION_SHARE = 1.0 / 3;

  /** The rate rises if the remaining keys would not be read by this share of the timeout. */
  private static final double DEADLINE_SHARE = 2.0 / 3;

  // These bound the time for which one poll delays the replies.
  private static final int MAX_LISTED_COUNT_PER_POLL = 8192;
  private static final int MAX_BATCH_COUNT_PER_POLL = 8;

  private static final class NodeQueue {
    /** The copies with unconfirmed or unread writes, by partition. */
    final Map<Integer, PartitionCopy> copies = new LinkedHashMap<>();

    /** The partitions that the node replicates, confirmed ones included. */
    final BitSet partitions = new BitSet();

    long listedCount;
    int inFlightCount;
    double nextSendSeconds;
  }

  private final CheckContext context;
  private final History history;
  private final double timeoutSeconds;
  private final long startNanos;
  private final double minKeyRate;
  private final ReplicaTracker replicas;
  private final AcknowledgedWriteCursor cursor;
  private final BitSet changedPartitions;
  private final FailureStreak failures;
  private final LongList[] writeIndexesByPartition;
  private final Map<String, NodeQueue> queuesByName = new HashMap<>();
  private final Deque<NodeQueue> sendOrder = new ArrayDeque<>();
  private long confirmedCount;
  private double lastReplySeconds;

  /** {@code minKeyRate} is in keys per second, over all nodes. */
  SequenceSweep(
      CheckContext context,
      double timeoutSeconds,
      long startNanos,
      double minKeyRate,
      ReplicaTracker replicas,
      AcknowledgedWriteCursor cursor) {
    this.context = context;
    this.timeoutSeconds = timeoutSeconds;
    this.startNanos = startNanos;
    this.minKeyRate = minKeyRate;
    this.replicas = replicas;
    this.cursor = cursor;
    history = context.history();
    changedPartitions = replicas.subscribeToChanges();
    failures = new FailureStreak(timeoutSeconds);
    writeIndexesByPartition = new LongList[changedPartitions.length()];
    Arrays.setAll(writeIndexesByPartition, partition -> new LongArrayList());
  }

  @Override
  public SweepResult getResult() {
    List<PartitionCopy> copies =
        sendOrder.stream().flatMap(queue -> queue.copies.values().stream()).toList();
    return new SweepResult(
        confirmedCount,
        0,
        copies.stream().mapToLong(PartitionCopy::getUnconfirmedCount).sum(),
        cursor.isExhausted() && copies.stream().noneMatch(PartitionCopy::hasUnreadWrites),
        lastReplySeconds,
        -1,
        copies.stream()
            .filter(copy -> copy.getUnconfirmedCount() > 0)
            .limit(SweepResult.MAX_EXAMPLE_COUNT)
            .map(copy -> copy.example)
            .toList());
  }

  @Override
  public boolean poll(long nowNanos) {
    if (!cursor.isExhausted()) {
      listWrites();
      return false;
    }
    changedPartitions.stream().forEach(this::assignPartition);
    changedPartitions.clear();
    if (failures.hasTimedOut() || sendOrder.stream().allMatch(queue -> queue.copies.isEmpty())) {
      return true;
    }
    int batchCount = 0;
    for (int step = 0; step < sendOrder.size() && batchCount < MAX_BATCH_COUNT_PER_POLL; step++) {
      NodeQueue queue = sendOrder.remove();
      sendOrder.add(queue);
      while (trySendBatch(queue, toSeconds(nowNanos))) {
        batchCount++;
      }
    }
    return false;
  }

  private void listWrites() {
    for (int step = 0; step < MAX_LISTED_COUNT_PER_POLL; step++) {
      long writeIndex = cursor.findNext();
      if (writeIndex == AcknowledgedWriteCursor.NONE) {
        return;
      }
      int partition = replicas.getPartition(history.log.getVehicleIndex(writeIndex));
      writeIndexesByPartition[partition].add(writeIndex);
    }
  }

  /** Queues the partition on its new replicas, and drops it from its former ones. */
  private void assignPartition(int partition) {
    List<String> names = replicas.getReplicaNames(partition);
    LongList writeIndexes = writeIndexesByPartition[partition];
    if (writeIndexes.isEmpty()) {
      return;
    }
    for (String name : names) {
      NodeQueue queue = queuesByName.computeIfAbsent(name, unused -> createQueue());
      if (!queue.partitions.get(partition)) {
        queue.partitions.set(partition);
        queue.copies.put(partition, new PartitionCopy(partition, name, writeIndexes));
        queue.listedCount += writeIndexes.size();
      }
    }
    queuesByName.forEach(
        (name, queue) -> {
          if (queue.partitions.get(partition) && !names.contains(name)) {
            queue.partitions.clear(partition);
            queue.copies.remove(partition);
          }
        });
  }

  private NodeQueue createQueue() {
    NodeQueue queue = new NodeQueue();
    sendOrder.add(queue);
    return queue;
  }

  private boolean trySendBatch(NodeQueue queue, double nowSeconds) {
    if (nowSeconds < queue.nextSendSeconds || queue.inFlightCount == MAX_IN_FLIGHT_COUNT_PER_NODE) {
      return false;
    }
    for (PartitionCopy copy : queue.copies.values()) {
      if (copy.isDue(nowSeconds)) {
        PartitionCopy.Batch batch = copy.takeBatch();
        double intervalSeconds = batch.writeIndexes().length / getKeyRate(queue, nowSeconds);
        // A late poll makes up for at most one window of batches.
        queue.nextSendSeconds =
            Math.max(
                    queue.nextSendSeconds,
                    nowSeconds - MAX_IN_FLIGHT_COUNT_PER_NODE * intervalSeconds)
                + intervalSeconds;
        sendBatch(queue, copy, batch);
        return true;
      }
    }
    return false;
  }

  private double getKeyRate(NodeQueue queue, double nowSeconds) {
    long remainingCount =
        queue.copies.values().stream().mapToLong(PartitionCopy::getRemainingCount).sum();
    return Math.max(
        Math.max(
            minKeyRate / sendOrder.size(), queue.listedCount / (DURATION_SHARE * timeoutSeconds)),
        remainingCount / Math.max(0.001, DEADLINE_SHARE * timeoutSeconds - nowSeconds));
  }

  private void sendBatch(NodeQueue queue, PartitionCopy copy, PartitionCopy.Batch batch) {
    List<byte[]> keys = createKeys(batch.writeIndexes());
    queue.inFlightCount++;
    double sendSeconds = toSeconds(System.nanoTime());
    context
        .store()
        .getLocalSequences(copy.nodeName, keys)
        .whenComplete(
            (sequences, failure) ->
                context
                    .executor()
                    .execute(() -> handleReply(queue, copy, batch, sequences, sendSeconds)));
  }

  /** {@code sequences} is null if the read failed. */
  private void handleReply(
      NodeQueue queue,
      PartitionCopy copy,
      PartitionCopy.Batch batch,
      long @Nullable [] sequences,
      double sendSeconds) {
    queue.inFlightCount--;
    lastReplySeconds = toSeconds(System.nanoTime());
    LongList failedIndexes = findUnconfirmed(batch.writeIndexes(), sequences);
    copy.finishBatch(batch, failedIndexes);
    if (failedIndexes.size() < batch.writeIndexes().length) {
      confirmedCount += batch.writeIndexes().length - failedIndexes.size();
      failures.recordConfirmation();
    }
    if (copy.getRemainingCount() == 0) {
      queue.copies.remove(copy.partition, copy);
    }
    if (failedIndexes.isEmpty()) {
      return;
    }
    failures.recordFailure(sendSeconds);
    copy.example =
        "%s: %s %s"
            .formatted(
                copy.nodeName,
                new String(createKeys(failedIndexes.getLong(0)).get(0), US_ASCII),
                sequences == null ? "could not be read" : "lacks its acknowledged sequence");
    if (sequences != null) {
      replicas.recordMismatch(copy.partition, copy.nodeName, sendSeconds);
    }
    if (sequences == null || batch.isRetry()) {
      // Retries are closer together near the limit, where their time decides the verdict.
      double limitDistanceSeconds = Math.abs(timeoutSeconds - lastReplySeconds);
      copy.delayReadsUntil(
          lastReplySeconds + Math.min(MAX_RETRY_INTERVAL_SECONDS, limitDistanceSeconds / 4));
    }
  }

  private LongList findUnconfirmed(long[] writeIndexes, long @Nullable [] sequences) {
    long nowMs = System.currentTimeMillis();
    LongList failedIndexes = new LongArrayList();
    for (int offset = 0; offset < writeIndexes.length; offset++) {
      if (sequences == null
          || !history.isConfirmedBy(writeIndexes[offset], sequences[offset], nowMs)) {
        failedIndexes.add(writeIndexes[offset]);
      }
    }
    return failedIndexes;
  }

  private List<byte[]> createKeys(long... writeIndexes) {
    // A loop of its own lets the CPU overlap the cache misses in the log.
    int[] vehicleIndexes = new int[writeIndexes.length];
    for (int offset = 0; offset < writeIndexes.length; offset++) {
      vehicleIndexes[offset] = history.log.getVehicleIndex(writeIndexes[offset]);
    }
    byte[][] keys = new byte[writeIndexes.length][];
    for (int offset = 0; offset < keys.length; offset++) {
      long writeIndex = writeIndexes[offset];
      keys[offset] =
          history.keySpace.getKey(
              history.log.getKind(writeIndex), vehicleIndexes[offset], writeIndex);
    }
    return Arrays.asList(keys);
  }

  private double toSeconds(long nanos) {
    return (nanos - startNanos) / 1e9;
  }
}
