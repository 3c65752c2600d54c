package dev.weir.kafka;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/**
 * The records of one task whose writes are unfinished. They finish in any order, so a write that is
 * being retried delays no other.
 *
 * <p>Invariant: a record is pending until it is acknowledged or the failure handler has returned,
 * and no offset after a pending record is committable.
 *
 * <p>Thread ownership: the task's thread. The writes complete on any thread.
 */
final class PendingWrites {
  private static final long MAX_BYTES = 32 << 20;

  private static final class Write {
    final SinkRecord record;
    final int sizeBytes;
    volatile boolean isAcknowledged;
    @Nullable Throwable failure;

    Write(SinkRecord record, int sizeBytes) {
      this.record = record;
      this.sizeBytes = sizeBytes;
    }
  }

  private final int maxCount;
  private final BiConsumer<SinkRecord, Throwable> failureHandler;
  private final Set<Write> writes = new HashSet<>();
  private final BlockingQueue<Write> completedWrites = new LinkedTransferQueue<>();
  private long sizeBytes;

  PendingWrites(int maxCount, BiConsumer<SinkRecord, Throwable> failureHandler) {
    this.maxCount = maxCount;
    this.failureHandler = failureHandler;
  }

  void addWrite(SinkRecord record, int writeBytes, CompletableFuture<?> result) {
    var write = new Write(record, writeBytes);
    writes.add(write);
    sizeBytes += writeBytes;
    result.handle(
        (unused, failure) -> {
          write.failure = failure;
          write.isAcknowledged = failure == null;
          return completedWrites.add(write);
        });
  }

  /** Finishes the completed writes, and returns whether more may be added within the timeout. */
  boolean waitForCapacity(long timeoutNanos) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeoutNanos;
    while (true) {
      boolean isFull = writes.size() >= maxCount || sizeBytes >= MAX_BYTES;
      Write write =
          isFull
              ? completedWrites.poll(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)
              : completedWrites.poll();
      if (write == null) {
        return !isFull;
      }
      if (write.failure != null) {
        failureHandler.accept(write.record, write.failure);
      }
      writes.remove(write);
      sizeBytes -= write.sizeBytes;
    }
  }

  /** Lowers each of {@code consumedOffsets} to its partition's first unacknowledged record. */
  Map<TopicPartition, OffsetAndMetadata> getCommittableOffsets(
      Map<TopicPartition, OffsetAndMetadata> consumedOffsets) {
    var offsets = new HashMap<>(consumedOffsets);
    for (Write write : writes) {
      if (!write.isAcknowledged) {
        // A transformation can change a record's topic and partition.
        long offset = write.record.originalKafkaOffset();
        offsets.computeIfPresent(
            new TopicPartition(write.record.originalTopic(), write.record.originalKafkaPartition()),
            (unused, next) -> offset < next.offset() ? new OffsetAndMetadata(offset) : next);
      }
    }
    return offsets;
  }
}
