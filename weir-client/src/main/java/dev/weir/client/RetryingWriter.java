package dev.weir.client;

import dev.weir.protocol.ErrorCode;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Writes for a bulk load or a queue's consumer: it repeats each write until it is stored or has a
 * permanent error, however long that takes. The caller bounds the number of incomplete writes.
 * Thread-safe.
 */
public final class RetryingWriter implements AutoCloseable {
  private static final long MIN_RETRY_DELAY_MS = 20;
  private static final long MAX_RETRY_DELAY_MS = 1_000;

  /** The result of a write that needs no further attempt. */
  public enum Result {
    /** It got {@code OK} or {@code HINTED}. */
    STORED,
    /** A write that replaces it is stored. */
    SUPERSEDED
  }

  private final WeirClient client;
  private volatile @Nullable WeirException lastTemporaryFailure;
  private volatile boolean isClosed;

  /** Does not take ownership of {@code client}. */
  public RetryingWriter(WeirClient client) {
    this.client = client;
  }

  /**
   * Puts {@code value}, or deletes {@code key} if it is null. The arrays must not change until the
   * future completes. It fails with a {@link WeirException} that no retry can remove.
   *
   * @throws IllegalArgumentException if {@code options} has no writer, which a retry needs
   */
  public CompletableFuture<Result> write(
      byte[] key, byte @Nullable [] value, WriteOptions options) {
    if (options.writer == null) {
      throw new IllegalArgumentException("options must have a writer");
    }
    var write = new Write(key, value, options);
    write.sendAttempt();
    return write.result;
  }

  /** Returns whether {@code failure} concerns only its write, and not the caller's access. */
  public static boolean isInvalidWrite(Throwable failure) {
    return failure instanceof WeirException refusal
        && (refusal.getCode() == ErrorCode.TOOLARGE
            || refusal.getCode() == ErrorCode.SIBLINGS
            || (refusal.getCode() == ErrorCode.ERR && refusal instanceof RefusedException));
  }

  /** Returns the latest error that caused a retry, or null. */
  public @Nullable WeirException getLastTemporaryFailure() {
    return lastTemporaryFailure;
  }

  /** Ends the retries. An incomplete write fails with its next error. */
  @Override
  public void close() {
    isClosed = true;
  }

  private final class Write {
    private final CompletableFuture<Result> result = new CompletableFuture<>();
    private final byte[] key;
    private final byte @Nullable [] value;
    private final WriteOptions options;
    private long retryDelayMs = MIN_RETRY_DELAY_MS;

    Write(byte[] key, byte @Nullable [] value, WriteOptions options) {
      this.key = key;
      this.value = value;
      this.options = options;
    }

    void sendAttempt() {
      // Unlike whenComplete, handle does not wrap each error in an exception with a stack trace.
      (value == null ? client.delete(key, options) : client.put(key, value, options))
          .handle(
              (outcome, failure) ->
                  failure == null ? result.complete(Result.STORED) : handleFailure(failure));
    }

    /** Returns whether the write is complete. */
    private boolean handleFailure(Throwable failure) {
      if (failure instanceof WeirException error && error.getCode() == ErrorCode.SUPERSEDED) {
        return result.complete(Result.SUPERSEDED);
      }
      if (!(failure instanceof WeirException error) || !error.isTemporary() || isClosed) {
        return result.completeExceptionally(failure);
      }
      lastTemporaryFailure = error;
      long delayMs = ThreadLocalRandom.current().nextLong(retryDelayMs / 2, retryDelayMs);
      retryDelayMs = Math.min(MAX_RETRY_DELAY_MS, 2 * retryDelayMs);
      CompletableFuture.delayedExecutor(delayMs, TimeUnit.MILLISECONDS, Runnable::run)
          .execute(this::sendAttempt);
      return false;
    }
  }
}
