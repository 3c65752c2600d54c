package dev.weir.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BacklogTest {
  private static final long MAX_WAIT_NANOS = 1_000_000_000;
  private static final long SHORT_WAIT_NANOS = Backlog.MAX_OVERLOAD_WAIT_NANOS;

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

  @Test
  void shortensTheWaitOfAnOverloadedGroupUntilItsQueueIsEmpty() {
    var expired = submitOperation(flooded, 0);
    var old = submitOperation(flooded, MAX_WAIT_NANOS - SHORT_WAIT_NANOS);
    var oldOfOtherGroup = submitOperation(other, 1);
    var young = submitOperation(flooded, MAX_WAIT_NANOS - 1);
    backlog.runTick(MAX_WAIT_NANOS - 1);
    assertThat(shed).isEmpty();

    roomCount = 2;
    backlog.runTick(MAX_WAIT_NANOS);
    assertThat(shed).containsExactly(expired, old);
    assertThat(sent).containsExactlyInAnyOrder(young, oldOfOtherGroup);

    submitOperation(flooded, MAX_WAIT_NANOS);
    backlog.runTick(2 * MAX_WAIT_NANOS - 1);
    assertThat(shed).hasSize(2);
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
