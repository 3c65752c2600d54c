package dev.weir.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BacklogTest {
  private static final long MAX_WAIT_NANOS = 1_000_000_000;
  private static final long SHORT_WAIT_NANOS = Backlog.MIN_WAIT_LIMIT_NANOS;

  private final ReplicaGroup flooded = new ReplicaGroup(new ServerNode[0], new ServerNode[0], 0);
  private final ReplicaGroup other = new ReplicaGroup(new ServerNode[0], new ServerNode[0], 0);
  private final List<ClientOperation<?>> sent = new ArrayList<>();
  private final List<ClientOperation<?>> shed = new ArrayList<>();
  private int roomCount;
  private final Backlog backlog =
      new Backlog(
          MAX_WAIT_NANOS,
          (operation, nowNanos) -> sent.size() < roomCount && sent.add(operation),
          shed::add);

  private static ClientOperation<?> createOperation(long startNanos) {
    return new ClientOperation<>(new GetCommand(new byte[1], false), 0, List.of(), startNanos);
  }

  private ClientOperation<?> submitOperation(ReplicaGroup group, long nowNanos) {
    ClientOperation<?> operation = createOperation(nowNanos);
    backlog.submitOperation(group, operation, nowNanos);
    return operation;
  }

  @Test
  void groupsTakeTurnsAlsoIfRoomComesOneAtATime() {
    var flood = Stream.generate(() -> submitOperation(flooded, 0)).limit(1_000).toList();
    var first = submitOperation(other, 0);
    var second = submitOperation(other, 0);

    for (roomCount = 1; roomCount <= 5; roomCount++) {
      backlog.sendOperations(group -> true, 0);
    }

    assertThat(sent).containsExactly(flood.get(0), first, flood.get(1), second, flood.get(2));
  }

  @Test
  void newOperationDoesNotPassItsGroup() {
    var first = submitOperation(flooded, 0);
    roomCount = 2;
    var second = submitOperation(flooded, 0);
    backlog.runTick(0);

    assertThat(sent).containsExactly(first, second);
  }

  /** Runs ticks with 10 arrivals each, and returns the time after the last. */
  private long runTicks(long startNanos, int tickCount, int roomCountPerTick) {
    long nowNanos = startNanos;
    for (int tick = 0; tick < tickCount; tick++) {
      for (int index = 0; index < 10; index++) {
        submitOperation(flooded, nowNanos);
      }
      nowNanos += NodeHealth.TICK_NANOS;
      roomCount = sent.size() + roomCountPerTick;
      backlog.runTick(nowNanos);
    }
    return nowNanos;
  }

  @Test
  void pauseJustBeyondTheLimitShedsOnlyTheOldestOperations() {
    long nowNanos = runTicks(0, (int) (MAX_WAIT_NANOS / NodeHealth.TICK_NANOS) + 10, 0);
    runTicks(nowNanos, 400, 20);

    assertThat(shed).hasSizeBetween(100, 150);
    assertThat(flooded.queue).isNull();
  }

  @Test
  void sustainedOverloadShortensTheWaitUntilTheQueueIsEmpty() {
    long nowNanos = runTicks(0, 2_000, 5);
    assertThat(nowNanos - sent.get(sent.size() - 1).startNanos)
        .isLessThanOrEqualTo(SHORT_WAIT_NANOS);

    nowNanos = runTicks(nowNanos, 100, 20);
    shed.clear();
    runTicks(nowNanos, (int) (MAX_WAIT_NANOS / NodeHealth.TICK_NANOS) - 1, 0);
    assertThat(shed).isEmpty();
  }

  @Test
  void shedsOnlyTheLongQueuesOnceAllExceedTheBurstSize() {
    var small = submitOperation(other, 0);
    int floodCount = (int) (Backlog.MAX_BURST_BYTES / small.weightBytes);
    var flood = Stream.generate(() -> submitOperation(flooded, 0)).limit(floodCount).toList();

    backlog.runTick(SHORT_WAIT_NANOS);

    assertThat(shed).hasSameSizeAs(flood).doesNotContain(small);
  }

  @Test
  void retryGoesFirstAndIsNeverShed() {
    var unsent = submitOperation(flooded, 0);
    ClientOperation<?> retry = createOperation(0);
    retry.directAttemptCount = 1;
    backlog.addRetry(flooded, retry);
    submitOperation(flooded, MAX_WAIT_NANOS);
    roomCount = 1;

    backlog.runTick(MAX_WAIT_NANOS);

    assertThat(shed).containsExactly(unsent);
    assertThat(sent).containsExactly(retry);
  }
}
