package dev.weir.protocol;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One blocking read of the change feed, on a node, a proxy or a client. It repeats a read that does
 * not block, and holds only a cursor and a timer in between.
 *
 * @param <P> a page
 */
public abstract class ChangePoller<P> {
  /** A longer wait, and {@code BLOCK 0}, end with an empty page after this time. */
  public static final long MAX_BLOCK_MS = 60_000;

  /** Lets a page share its round trips among the writes of this period. */
  private static final long MIN_INTERVAL_MS = 20;

  private static final long MAX_INTERVAL_MS = 100;

  private final LongSupplier nanoClock;
  private final LongFunction<CompletableFuture<?>> delayMillis;
  private final long endNanos;
  private long intervalMs;

  /** {@code blockMs} is 0 for a single read. */
  protected ChangePoller(
      long blockMs, LongSupplier nanoClock, LongFunction<CompletableFuture<?>> delayMillis) {
    this.nanoClock = nanoClock;
    this.delayMillis = delayMillis;
    endNanos =
        nanoClock.getAsLong() + TimeUnit.MILLISECONDS.toNanos(Math.min(blockMs, MAX_BLOCK_MS));
  }

  /** Reads after {@code previous}, or from the request's cursor if that is null. */
  protected abstract CompletableFuture<P> readPage(@Nullable P previous);

  protected abstract boolean hasEntries(P page);

  /** As {@link CursorFlags#hasBacklog}, for the cursor of {@link #readPage}. */
  protected abstract boolean hasBacklog(@Nullable P previous);

  /** Returns false once the caller may have left, which ends the wait. */
  protected boolean mayBlock() {
    return true;
  }

  /** Returns the first page with an entry, or the last one. */
  public final CompletableFuture<P> awaitPage() {
    return pollAfter(null);
  }

  private CompletableFuture<P> pollAfter(@Nullable P previous) {
    intervalMs = Math.min(MAX_INTERVAL_MS, intervalMs + MIN_INTERVAL_MS);
    long delayMs = hasBacklog(previous) ? 0 : Math.min(intervalMs, getRemainingMs());
    CompletableFuture<P> read =
        delayMs <= 0
            ? readPage(previous)
            : delayMillis.apply(delayMs).thenCompose(unused -> readPage(previous));
    return read.thenCompose(
        page ->
            hasEntries(page) || getRemainingMs() <= 0
                ? CompletableFuture.completedFuture(page)
                : pollAfter(page));
  }

  private long getRemainingMs() {
    return mayBlock() ? TimeUnit.NANOSECONDS.toMillis(endNanos - nanoClock.getAsLong()) : 0;
  }
}
