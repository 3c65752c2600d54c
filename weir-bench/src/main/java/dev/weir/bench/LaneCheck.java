package dev.weir.bench;

import java.util.concurrent.CompletableFuture;

/** A check that a lane polls on its thread until it has a result. */
interface LaneCheck {
  void poll(long nowNanos);

  CompletableFuture<SweepResult> getResult();
}
