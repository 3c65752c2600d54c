package dev.weir.core.request.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.store.ApplyResult;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.version.Actor;
import dev.weir.core.version.Dot;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import dev.weir.protocol.SupersededTerm;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecentReadsTest {
  private static final int PARTITION_INDEX = 7;
  private static final Key KEY = Key.of("key");
  private static final Actor WRITER = new Actor(true, new byte[] {1});

  private final RecentReads reads = new RecentReads();

  @Test
  void firstReadDecidesWhetherAllHadTheHigherSequence() {
    readSequence(KEY, 5);
    readSequence(KEY, 9);

    assertThat(refuseSequence(3, 5)).isEqualTo(PriorAttemptOutcome.NONE);
    assertThat(refuseSequence(7, 9)).isEqualTo(PriorAttemptOutcome.CONCURRENT_READ);
    assertThat(refuseSequence(5, 9)).isEqualTo(PriorAttemptOutcome.VALUE_READ);
  }

  @Test
  void remembersAReadUntilTheSecondRotation() {
    readSequence(KEY, 5);

    reads.rotateGenerations();
    assertThat(refuseSequence(5, 9)).isEqualTo(PriorAttemptOutcome.VALUE_READ);
    reads.rotateGenerations();
    assertThat(refuseSequence(5, 9)).isEqualTo(PriorAttemptOutcome.NONE);
  }

  @Test
  void refusalInvalidatesOnlyThePendingReadsThatHaveItsValue() {
    long startNumber = reads.startRead(KEY);
    reads.startRead(KEY);
    reads.startRangeRead(KEY.getOrderHash());

    assertThat(refuseSequence(5, 9)).isEqualTo(PriorAttemptOutcome.CONCURRENT_READ);

    assertThat(reads.finishRead(KEY, createState(5), startNumber)).isFalse();
    assertThat(reads.finishRead(KEY, createState(9), startNumber)).isTrue();
    var entries = List.of(new KeyEntry(KEY, createState(5)));
    assertThat(reads.finishRangeRead(KEY.getOrderHash(), entries, startNumber)).isFalse();
  }

  @Test
  void scanCountsOnlyForTheKeysOfItsPartition() {
    reads.finishRangeRead(
        PARTITION_INDEX + 1, List.of(), reads.startRangeRead(PARTITION_INDEX + 1));
    assertThat(refuseSequence(5, 9)).isEqualTo(PriorAttemptOutcome.NONE);

    long startNumber = reads.startRangeRead(PARTITION_INDEX);
    assertThat(refuseSequence(5, 9)).isEqualTo(PriorAttemptOutcome.CONCURRENT_READ);
    reads.finishRangeRead(PARTITION_INDEX, List.of(), startNumber);
    assertThat(refuseSequence(5, 9)).isEqualTo(PriorAttemptOutcome.CONCURRENT_READ);
  }

  @Test
  void rangeReadCountsForAnAbsentKey() {
    reads.finishRangeRead(KEY.getOrderHash(), List.of(), reads.startRangeRead(KEY.getOrderHash()));

    assertThat(refuseSequence(5, 9)).isEqualTo(PriorAttemptOutcome.CONCURRENT_READ);
  }

  @Test
  void fullTableCountsEveryValueAsRead() {
    for (int index = 0; index < RecentReads.MAX_ENTRY_COUNT; index++) {
      readSequence(Key.of("other" + index), 1);
    }

    assertThat(refuseSequence(5, 9)).isEqualTo(PriorAttemptOutcome.VALUE_READ);
  }

  private void readSequence(Key key, long sequence) {
    reads.finishRead(key, createState(sequence), reads.startRead(key));
  }

  private PriorAttemptOutcome refuseSequence(long sequence, long higherSequence) {
    ApplyResult refusal = ApplyResult.ofSuperseded(0, higherSequence, SupersededTerm.PERMANENT);
    return reads.recordRefusal(PARTITION_INDEX, KEY, new Dot(WRITER, sequence, 0), refusal);
  }

  private static KeyState createState(long sequence) {
    Version version =
        Version.ofValue(new Dot(WRITER, sequence, 0), 1, Version.NEVER_EXPIRES, new byte[1]);
    return KeyState.ofWrite(version, VersionVector.EMPTY);
  }
}
