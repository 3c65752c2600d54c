package dev.weir.core.runtime;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Runs a limited number of reads at a time, in order. Thread ownership: the event loop. */
@SuppressWarnings("CollectionUndefinedEquality") // Futures have identity.
public final class ReadQueue {
  private static final int MAX_WAITING_COUNT = 1024;

  private final EventLoop loop;
  private final Supplier<RuntimeException> createRefusal;
  private final Set<CompletableFuture<Void>> waitingGrants = new LinkedHashSet<>();
  private int maxRunningCount;
  private int runningCount;

  public ReadQueue(EventLoop loop, int maxRunningCount, Supplier<RuntimeException> createRefusal) {
    this.loop = loop;
    this.createRefusal = createRefusal;
    this.maxRunningCount = maxRunningCount;
  }

  /** Takes effect when the next read ends. */
  public void setMaxRunningCount(int count) {
    maxRunningCount = count;
  }

  public boolean hasWaitingRead() {
    return !waitingGrants.isEmpty();
  }

  /** Fails with a refusal unless {@code read} can start within {@code maxWaitNanos}. */
  public <T> CompletableFuture<T> submitRead(
      long maxWaitNanos, Supplier<CompletableFuture<T>> read) {
    return acquirePermit(maxWaitNanos)
        .thenCompose(
            granted ->
                Futures.startAction(read)
                    .whenComplete((result, failure) -> loop.execute(this::releasePermit)));
  }

  private CompletableFuture<Void> acquirePermit(long maxWaitNanos) {
    var grant = new CompletableFuture<Void>();
    if (runningCount < maxRunningCount) {
      runningCount++;
      grant.complete(null);
    } else if (waitingGrants.size() >= MAX_WAITING_COUNT || maxWaitNanos <= 0) {
      refuseGrant(grant);
    } else {
      waitingGrants.add(grant);
      grant.thenRun(loop.schedule(maxWaitNanos, () -> refuseGrant(grant))::cancel);
    }
    return grant;
  }

  private void refuseGrant(CompletableFuture<Void> grant) {
    waitingGrants.remove(grant);
    grant.completeExceptionally(createRefusal.get());
  }

  private void releasePermit() {
    runningCount--;
    while (runningCount < maxRunningCount && !waitingGrants.isEmpty()) {
      CompletableFuture<Void> grant = waitingGrants.iterator().next();
      waitingGrants.remove(grant);
      runningCount++;
      grant.complete(null);
    }
  }
}
