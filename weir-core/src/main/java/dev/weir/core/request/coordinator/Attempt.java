package dev.weir.core.request.coordinator;

import dev.weir.core.cluster.health.Peer;
import dev.weir.core.cluster.health.RequestWindow;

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

  /** That of a write's reply. */
  long fenceEpoch;

  /** A delayed attempt counts as pending since {@link #delayStartNanos}, but is in no window. */
  private boolean isDelayed;

  private long delayStartNanos;

  Attempt(long requestId, Peer peer, Operation<?> operation) {
    this.requestId = requestId;
    this.peer = peer;
    this.operation = operation;
  }

  void markDelayed(long nowNanos) {
    isDelayed = true;
    delayStartNanos = nowNanos;
  }

  @Override
  public boolean isPending() {
    return isDelayed || isInFlight();
  }

  /** For a write. */
  boolean isDurable() {
    return result != Result.NONE;
  }

  boolean isInFlight() {
    return super.isPending();
  }

  @Override
  public long getSentNanos() {
    return isDelayed ? delayStartNanos : super.getSentNanos();
  }

  RequestWindow getWindow() {
    return operation.getWindow(peer);
  }

  @Override
  protected void onAbandoned() {
    operation.dispatcher.abandonAttempt(this);
  }
}
