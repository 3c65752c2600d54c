package dev.weir.core.coordinator;

import dev.weir.core.health.Peer;
import dev.weir.core.health.RequestWindow;

/** One request of an {@link Operation} to one node. */
final class Attempt extends RequestWindow.Slot {
  /** What the reply is worth. */
  enum Result {
    /** No reply yet, or none that helps. */
    NONE,
    /** A durable copy or a state, which does not count towards the preferred quorum. */
    UNCOUNTED,
    COUNTED
  }

  final long requestId;
  final Peer peer;
  final Operation<?> operation;
  Result result = Result.NONE;

  Attempt(long requestId, Peer peer, Operation<?> operation) {
    this.requestId = requestId;
    this.peer = peer;
    this.operation = operation;
  }

  RequestWindow getWindow() {
    return operation.getWindow(peer);
  }

  @Override
  protected void onAbandoned() {
    operation.dispatcher.abandonAttempt(this);
  }
}
