package dev.weir.bench;

import java.util.concurrent.CompletableFuture;

/** A check that a worker polls on its thread until it has a result. */
interface WorkerCheck {
  void poll(long nowNanos);

  CompletableFuture<SweepResult> getResult();
}
