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
 * A queue is overloaded once an operation has waited that long, or if it is among the longer ones
 * while all together exceed {@link #MAX_BURST_BYTES}. More waiting then adds latency and no
 * throughput, so its limit is {@link #MAX_OVERLOAD_WAIT_NANOS} until it is empty.
 *
 * <p>{@link ClientAdmission} bounds the memory. Event loop only.
 */
final class Backlog {
  static final long MAX_BURST_BYTES = 64 << 20;
  static final long MAX_OVERLOAD_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Sends an operation, or returns false if it must wait. */
  interface Sender {
    boolean trySend(ClientOperation<?> operation, long nowNanos);
  }

  /** The waiting operations of one group, oldest first. */
  static final class Queue {
    private final ReplicaGroup group;
    private final ArrayDeque<ClientOperation<?>> operations = new ArrayDeque<>();
    private long sizeBytes;
    private boolean isOverloaded;

    private Queue(ReplicaGroup group) {
      this.group = group;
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
      group.queue = new Queue(group);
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
      queue.isOverloaded |=
          totalBytes > MAX_BURST_BYTES && queue.sizeBytes * queues.size() >= totalBytes;
      shedExpiredOperations(queue, nowNanos);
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
      long limitNanos =
          queue.isOverloaded ? Math.min(maxWaitNanos, MAX_OVERLOAD_WAIT_NANOS) : maxWaitNanos;
      if (nowNanos - operation.startNanos < limitNanos) {
        return;
      }
      queue.isOverloaded = true;
      queue.sizeBytes -= operation.weightBytes;
      iterator.remove();
      shedder.accept(operation);
    }
  }
}
