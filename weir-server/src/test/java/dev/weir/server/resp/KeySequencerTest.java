package dev.weir.server.resp;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class KeySequencerTest {
  private final List<TestOperation> running = new ArrayList<>();
  private final List<TestOperation> unfinished = new ArrayList<>();
  private boolean isTurnRequested;
  private boolean hasReadBacklog;
  private final KeySequencer sequencer =
      new KeySequencer(() -> false, () -> hasReadBacklog, () -> isTurnRequested = true);
  private boolean mayWritesPassReads;

  private final class TestOperation extends KeySequencer.Operation {
    final long keyHash;
    final boolean isWrite;

    TestOperation(long keyHash, boolean isWrite) {
      super(keyHash, isWrite);
      this.keyHash = keyHash;
      this.isWrite = isWrite;
      unfinished.add(this);
    }

    boolean isBlocked() {
      return !(isWrite && mayWritesPassReads)
          && unfinished.subList(0, unfinished.indexOf(this)).stream()
              .anyMatch(earlier -> earlier.keyHash == keyHash && earlier.isWrite != isWrite);
    }

    @Override
    void start() {
      assertThat(isBlocked()).isFalse();
      running.add(this);
    }
  }

  private void finishOperation(int runningIndex, long resultBytes) {
    TestOperation operation = running.remove(runningIndex);
    unfinished.remove(operation);
    sequencer.recordResult(resultBytes);
    sequencer.finishOperation(operation);
  }

  private void runRequestedTurns() {
    while (isTurnRequested) {
      isTurnRequested = false;
      sequencer.startTurn();
    }
  }

  @Test
  void runsOneRangeReadAtATimeWhileOthersWaitAtTheNode() {
    List<KeySequencer.Operation> started = new ArrayList<>();
    hasReadBacklog = true;
    for (int index = 0; index < 100; index++) {
      sequencer.submitAfterWrites(
          new KeySequencer.Operation(0, false) {
            @Override
            void start() {
              started.add(this);
            }

            @Override
            boolean hasBacklog() {
              return hasReadBacklog;
            }
          });
    }
    assertThat(started).hasSize(1);

    hasReadBacklog = false;
    sequencer.finishOperation(started.remove(0));

    assertThat(started).hasSize(16);
  }

  @Test
  void narrowsOnlyAnOrderedConnectionsWindowDuringAReadBacklog() {
    hasReadBacklog = true;
    for (int keyHash = 0; keyHash < 200; keyHash++) {
      sequencer.submitOperation(new TestOperation(keyHash, false));
    }
    for (int count = 0; count < 100; count++) {
      finishOperation(0, 10);
    }
    assertThat(running).hasSize(16);

    sequencer.allowWritesToPassReads();
    sequencer.startTurn();
    assertThat(running).hasSize(100);
  }

  @Property(seed = "1", tries = 200)
  void startsAWriteExactlyWhenNoEarlierReadOfItsKeyIsUnfinished(@ForAll long seed) {
    var random = new Random(seed);
    for (int step = 0; step < 100 || !running.isEmpty(); step++) {
      if (step < 100 && (running.isEmpty() || random.nextInt(3) > 0)) {
        sequencer.submitOperation(new TestOperation(random.nextInt(3), random.nextBoolean()));
      } else {
        finishOperation(random.nextInt(running.size()), 0);
      }
      runRequestedTurns();
      assertThat(unfinished)
          .filteredOn(operation -> operation.isWrite && !operation.isBlocked())
          .allMatch(running::contains);
    }
    assertThat(unfinished).isEmpty();
    assertThat(sequencer.getOperationCount()).isZero();
  }

  @Test
  void writePassesEveryReadButReadWaitsForEarlierWriteInUnorderedMode() {
    mayWritesPassReads = true;
    sequencer.allowWritesToPassReads();
    List<TestOperation> operations = new ArrayList<>();
    for (boolean isWrite : List.of(false, true, false, true)) {
      var operation = new TestOperation(0, isWrite);
      operations.add(operation);
      sequencer.submitOperation(operation);
    }
    assertThat(running).containsExactly(operations.get(0), operations.get(1), operations.get(3));

    finishOperation(1, 0);
    assertThat(running)
        .containsExactlyInAnyOrder(operations.get(0), operations.get(2), operations.get(3));
    while (!running.isEmpty()) {
      finishOperation(0, 0);
    }
    assertThat(sequencer.getOperationCount()).isZero();
  }

  @Test
  void stalledReadLeavesTheWindowButKeepsItsPositionOnItsKey() {
    for (int index = 0; index < 17; index++) {
      sequencer.submitOperation(new TestOperation(index, false));
    }
    sequencer.submitOperation(new TestOperation(0, true));
    assertThat(running).hasSize(16);

    sequencer.recordStall(running.get(0));
    assertThat(running).hasSize(17).noneMatch(operation -> operation.isWrite);
    finishOperation(0, 0);
    assertThat(running).hasSize(17).anyMatch(operation -> operation.isWrite);
    assertThat(sequencer.getOperationCount()).isEqualTo(17);
  }

  @Test
  void startsAnExpiredReadThatIsQueuedBehindYoungerReads() {
    sequencer.allowWritesToPassReads();
    sequencer.submitOperation(new TestOperation(0, true));
    sequencer.submitOperation(
        new KeySequencer.Operation(0, false) {
          @Override
          boolean isExpired(long nowNanos) {
            return nowNanos >= 10;
          }

          @Override
          void start() {
            sequencer.finishOperation(this);
          }
        });
    for (int keyHash = 1; keyHash <= 20; keyHash++) {
      sequencer.submitOperation(new TestOperation(keyHash, false));
    }
    sequencer.finishOperation(running.remove(0));

    sequencer.startExpiredReads(9);
    assertThat(sequencer.getOperationCount()).isEqualTo(21);
    sequencer.startExpiredReads(10);
    assertThat(sequencer.getOperationCount()).isEqualTo(20);
    assertThat(running).hasSize(16);
  }

  @Test
  void spreadsReadsThatFinishAtOnceOverSeveralTurns() {
    for (int index = 0; index < 16; index++) {
      sequencer.submitOperation(new TestOperation(index, false));
    }
    for (int index = 0; index < 1_000; index++) {
      sequencer.submitOperation(
          new KeySequencer.Operation(index, false) {
            @Override
            void start() {
              sequencer.finishOperation(this);
            }
          });
    }
    finishOperation(0, 0);
    assertThat(sequencer.getOperationCount()).isEqualTo(15 + 1_000 - (256 - 16));
    runRequestedTurns();
    assertThat(sequencer.getOperationCount()).isEqualTo(15);
  }

  @Test
  void createsTheReadsOfABatchOnlyToStartThemOrToOrderALaterWrite() {
    sequencer.submitReads(1_000, keyHash -> new TestOperation(keyHash, false));
    assertThat(sequencer.getOperationCount()).isEqualTo(1_000);
    assertThat(unfinished).hasSize(running.size() + 1);

    var write = new TestOperation(999, true);
    unfinished.remove(write);
    sequencer.submitOperation(write);
    unfinished.add(write);
    assertThat(unfinished).hasSize(1_001);
    while (!running.isEmpty()) {
      finishOperation(0, 0);
      runRequestedTurns();
    }
    assertThat(unfinished).isEmpty();
    assertThat(sequencer.getOperationCount()).isZero();
  }

  @Test
  void sizesTheReadWindowByRecentResults() {
    for (int index = 0; index < 3_000; index++) {
      sequencer.submitOperation(new TestOperation(index, false));
    }
    for (int count = 0; count < 100; count++) {
      finishOperation(0, 1 << 20);
    }
    assertThat(running).hasSize(4);
    for (int count = 0; count < 100; count++) {
      finishOperation(0, 1024);
    }
    runRequestedTurns();
    assertThat(running).hasSize(1024);
  }
}
