package dev.weir.client;

import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Holds the direct operations whose replicas have no room, and sheds the excess of an overload
 * (journal/client-overload.md). Each {@link ReplicaGroup} has its own queue, and the queues take
 * turns, so a flooded partition loses only its own operations.
 *
 * <p>An operation may wait for {@code maxWaitNanos}, which covers a burst, a pause or a cold node.
 * Beyond that, waiting adds latency and no throughput. So the limit of a queue that keeps shedding
 * falls towards {@link #MIN_WAIT_LIMIT_NANOS}, and stays low until the queue is empty. While all
 * queues together exceed {@link #MAX_BURST_BYTES}, the limits of the longer ones fall at once by
 * that excess.
 *
 * <p>{@link ClientAdmission} bounds the memory. Event loop only.
 */
final class Backlog {
  static final long MAX_BURST_BYTES = 64 << 20;
  static final long MIN_WAIT_LIMIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A queue that drains after a pause shortens faster, so it loses only its oldest operations. */
  static final long LIMIT_STEP_NANOS = NodeHealth.TICK_NANOS / 5;

  /** Sends an operation, or returns false if it must wait. */
  interface Sender {
    boolean trySend(ClientOperation<?> operation, long nowNanos);
  }

  /** The waiting operations of one group, oldest first. */
  static final class Queue {
    private final ReplicaGroup group;
    private final ArrayDeque<ClientOperation<?>> operations = new ArrayDeque<>();
    private long sizeBytes;
    private long waitLimitNanos;

    private Queue(ReplicaGroup group, long waitLimitNanos) {
      this.group = group;
      this.waitLimitNanos = waitLimitNanos;
    }

    private void lowerLimit(long limitNanos) {
      waitLimitNanos = Math.min(waitLimitNanos, Math.max(MIN_WAIT_LIMIT_NANOS, limitNanos));
    }
  }

  private final long maxWaitNanos;
  private final Sender sender;
  private final Consumer<ClientOperation<?>> shedder;

  /** In the order of their next turns. */
  private final ArrayDeque<Queue> queues = new ArrayDeque<>();

  /** Empty except during {@link #sendOperations}. */
  private final ArrayDeque<Queue> sendingQueues = new ArrayDeque<>();

  Backlog(long maxWaitNanos, Sender sender, Consumer<ClientOperation<?>> shedder) {
    this.maxWaitNanos = maxWaitNanos;
    this.sender = sender;
    this.shedder = shedder;
  }

  /** Sends {@code operation} at once unless it has to wait, or others of its group do. */
  void submitOperation(ReplicaGroup group, ClientOperation<?> operation, long nowNanos) {
    if (group.queue != null || !sender.trySend(operation, nowNanos)) {
      reserveBytes(group, operation).operations.addLast(operation);
    }
  }

  /** Queues an operation that has been sent before. It is never shed, since it may be stored. */
  void addRetry(ReplicaGroup group, ClientOperation<?> operation) {
    reserveBytes(group, operation).operations.addFirst(operation);
  }

  private Queue reserveBytes(ReplicaGroup group, ClientOperation<?> operation) {
    if (group.queue == null) {
      group.queue = new Queue(group, maxWaitNanos);
      queues.add(group.queue);
    }
    group.queue.sizeBytes += operation.weightBytes;
    return group.queue;
  }

  /** Lets the groups that match {@code filter} send one operation per turn, until none can. */
  void sendOperations(Predicate<ReplicaGroup> filter, long nowNanos) {
    for (int count = queues.size(); count > 0; count--) {
      Queue queue = queues.remove();
      (filter.test(queue.group) ? sendingQueues : queues).add(queue);
    }
    for (Queue queue; (queue = sendingQueues.poll()) != null; ) {
      ClientOperation<?> operation = queue.operations.poll();
      if (operation == null) {
        queue.group.queue = null;
      } else if (operation.done || sender.trySend(operation, nowNanos)) {
        queue.sizeBytes -= operation.weightBytes;
        sendingQueues.add(queue);
      } else {
        queue.operations.addFirst(operation);
        queues.add(queue);
      }
    }
  }

  void runTick(long nowNanos) {
    long totalBytes = queues.stream().mapToLong(queue -> queue.sizeBytes).sum();
    for (Queue queue : queues) {
      if (totalBytes > MAX_BURST_BYTES && queue.sizeBytes * queues.size() >= totalBytes) {
        long waitNanos = nowNanos - queue.operations.element().startNanos;
        queue.lowerLimit((long) ((double) waitNanos * MAX_BURST_BYTES / totalBytes));
      }
      long initialBytes = queue.sizeBytes;
      shedExpiredOperations(queue, nowNanos);
      if (queue.sizeBytes < initialBytes) {
        queue.lowerLimit(queue.waitLimitNanos - LIMIT_STEP_NANOS);
      }
    }
    sendOperations(group -> true, nowNanos);
  }

  private void shedExpiredOperations(Queue queue, long nowNanos) {
    for (Iterator<ClientOperation<?>> iterator = queue.operations.iterator();
        iterator.hasNext(); ) {
      ClientOperation<?> operation = iterator.next();
      if (operation.done || operation.getSendCount() > 0) {
        continue;
      }
      if (nowNanos - operation.startNanos < queue.waitLimitNanos) {
        return;
      }
      queue.sizeBytes -= operation.weightBytes;
      iterator.remove();
      shedder.accept(operation);
    }
  }
}
