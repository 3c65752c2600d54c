package dev.weir.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.sink.SinkRecord;
import org.junit.jupiter.api.Test;

class PendingWritesTest {
  private static final TopicPartition PARTITION = new TopicPartition("reports", 0);

  private final List<Long> reportedOffsets = new ArrayList<>();
  private PendingWrites pending =
      new PendingWrites(2, (record, failure) -> reportedOffsets.add(record.kafkaOffset()));

  @Test
  void unfinishedWriteHoldsBackTheOffsetButNoLaterWrite() throws InterruptedException {
    CompletableFuture<Void> first = addWrite(5);
    for (long offset = 6; offset < 100; offset++) {
      CompletableFuture<Void> later = addWrite(offset);
      assertThat(pending.waitForCapacity(0)).isFalse();
      later.complete(null);
      assertThat(pending.waitForCapacity(0)).isTrue();
    }
    assertThat(getCommittableOffset(100)).isEqualTo(5);
    assertThat(getCommittableOffset(3)).as("after a rewind").isEqualTo(3);

    first.complete(null);
    assertThat(getCommittableOffset(100)).isEqualTo(100);
  }

  @Test
  void failedWriteHoldsBackTheOffsetUntilItIsReported() throws InterruptedException {
    addWrite(5).completeExceptionally(new IllegalStateException());
    assertThat(getCommittableOffset(6)).isEqualTo(5);

    pending.waitForCapacity(0);

    assertThat(reportedOffsets).containsExactly(5L);
    assertThat(getCommittableOffset(6)).isEqualTo(6);
  }

  /** The worker commits once more when it closes a failed task. */
  @Test
  void writeThatFailsTheTaskIsNeverCommitted() {
    pending =
        new PendingWrites(
            2,
            (record, failure) -> {
              throw new IllegalStateException(failure);
            });
    addWrite(5).completeExceptionally(new IllegalArgumentException());

    assertThatThrownBy(() -> pending.waitForCapacity(0)).isInstanceOf(IllegalStateException.class);
    assertThat(getCommittableOffset(6)).isEqualTo(5);
  }

  private CompletableFuture<Void> addWrite(long offset) {
    var result = new CompletableFuture<Void>();
    SinkRecord record = new SinkRecord(PARTITION.topic(), 0, null, null, null, null, offset);
    pending.addWrite(record.newRecord("renamed", 9, null, null, null, null, null), 1, result);
    return result;
  }

  private long getCommittableOffset(long consumedOffset) {
    return pending
        .getCommittableOffsets(Map.of(PARTITION, new OffsetAndMetadata(consumedOffset)))
        .get(PARTITION)
        .offset();
  }
}
