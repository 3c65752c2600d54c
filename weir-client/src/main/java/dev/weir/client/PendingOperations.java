package dev.weir.client;

import org.jspecify.annotations.Nullable;

/**
 * One event loop's incomplete operations as an intrusive list in arrival order. All have the same
 * timeout, so the head has the earliest deadline and no operation needs a timer.
 */
final class PendingOperations {
  private @Nullable Operation<?> head;
  private @Nullable Operation<?> tail;

  @Nullable Operation<?> getOldest() {
    return head;
  }

  void add(Operation<?> operation) {
    operation.previous = tail;
    if (tail == null) {
      head = operation;
    } else {
      tail.next = operation;
    }
    tail = operation;
  }

  /** Adds an operation that has the deadline of {@code predecessor}. */
  void addAfter(Operation<?> predecessor, Operation<?> operation) {
    Operation<?> successor = predecessor.next;
    if (successor == null) {
      add(operation);
      return;
    }
    operation.previous = predecessor;
    operation.next = successor;
    predecessor.next = operation;
    successor.previous = operation;
  }

  void remove(Operation<?> operation) {
    if (operation.previous == null) {
      head = operation.next;
    } else {
      operation.previous.next = operation.next;
    }
    if (operation.next == null) {
      tail = operation.previous;
    } else {
      operation.next.previous = operation.previous;
    }
    operation.previous = null;
    operation.next = null;
  }
}
