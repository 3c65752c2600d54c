package dev.weir.cli.export;

import dev.weir.client.RangePage;
import dev.weir.client.ScanQuery;
import dev.weir.client.WeirClient;
import dev.weir.client.WeirException;
import dev.weir.core.runtime.OperationException;
import dev.weir.protocol.ErrorCode;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads the pages of scans. Thread-safe. */
public interface PageSource {
  long RETRY_DELAY_MS = 200;

  /** Lets a command outlast the restart of a node that a quorum needs. */
  Duration RETRY_TIMEOUT = Duration.ofSeconds(30);

  /** {@code cursor} is null for the first page. */
  CompletableFuture<RangePage> readPage(
      ScanSelection selection, @Nullable String cursor, long maxKeyCount);

  /** Retries a page after {@code UNAVAILABLE} or {@code OVERLOADED}, for {@code retryTimeout}. */
  static PageSource ofClient(
      WeirClient client, Duration retryTimeout, @Nullable String fieldPaths) {
    return (selection, cursor, maxKeyCount) -> {
      ScanQuery keys = selection.toQuery().limit(maxKeyCount);
      ScanQuery query = fieldPaths == null ? keys : keys.fields(fieldPaths);
      return readWithRetries(
          () -> client.scan(cursor == null ? query : query.after(cursor)), retryTimeout);
    };
  }

  static <T> CompletableFuture<T> readWithRetries(
      Supplier<CompletableFuture<T>> read, Duration retryTimeout) {
    return readWithRetries(read, retryTimeout, System::nanoTime);
  }

  static <T> CompletableFuture<T> readWithRetries(
      Supplier<CompletableFuture<T>> read, Duration retryTimeout, LongSupplier clockNanos) {
    var deadline = new RetryDeadline(retryTimeout, clockNanos);
    CompletableFuture<T> result = readUntil(read, deadline);
    deadline.startTimer(result);
    return result;
  }

  private static <T> CompletableFuture<T> readUntil(
      Supplier<CompletableFuture<T>> read, RetryDeadline deadline) {
    return read.get()
        .exceptionallyCompose(
            failure -> {
              boolean isTemporary =
                  OperationException.unwrap(failure) instanceof WeirException error
                      && (error.getCode() == ErrorCode.UNAVAILABLE
                          || error.getCode() == ErrorCode.OVERLOADED);
              if (!isTemporary || deadline.isExpired()) {
                return CompletableFuture.failedFuture(failure);
              }
              return new CompletableFuture<Boolean>()
                  .completeOnTimeout(true, RETRY_DELAY_MS, TimeUnit.MILLISECONDS)
                  .thenCompose(unused -> readUntil(read, deadline));
            });
  }
}
