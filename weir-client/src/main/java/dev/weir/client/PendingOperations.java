package dev.weir.client;

import org.jspecify.annotations.Nullable;

/**
 * One event loop's incomplete operations as an intrusive list in arrival order. All have the same
 * timeout, so the head has the earliest deadline and no operation needs a timer.
 */
final class PendingOperations {
  private @Nullable ClientOperation<?> head;
  private @Nullable ClientOperation<?> tail;

  @Nullable ClientOperation<?> getOldest() {
    return head;
  }

  void add(ClientOperation<?> operation) {
    operation.previous = tail;
    if (tail == null) {
      head = operation;
    } else {
      tail.next = operation;
    }
    tail = operation;
  }

  /** Adds an operation that has the deadline of {@code predecessor}. */
  void addAfter(ClientOperation<?> predecessor, ClientOperation<?> operation) {
    ClientOperation<?> successor = predecessor.next;
    if (successor == null) {
      add(operation);
      return;
    }
    operation.previous = predecessor;
    operation.next = successor;
    predecessor.next = operation;
    successor.previous = operation;
  }

  void remove(ClientOperation<?> operation) {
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
