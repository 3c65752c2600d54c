package dev.weir.cli.export;

import dev.weir.client.RangePage;
import dev.weir.client.ScanQuery;
import dev.weir.client.WeirClient;
import dev.weir.client.WeirException;
import dev.weir.protocol.ErrorCode;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Reads the pages of scans. Thread-safe. */
public interface PageSource {
  long RETRY_DELAY_MS = 200;

  /** {@code cursor} is null for the first page. */
  CompletableFuture<RangePage> readPage(
      ScanSelection selection, @Nullable String cursor, long maxKeyCount);

  /** Retries a page after {@code UNAVAILABLE} or {@code OVERLOADED}, for {@code retryTimeout}. */
  static PageSource ofClient(WeirClient client, Duration retryTimeout) {
    return (selection, cursor, maxKeyCount) -> {
      ScanQuery query = selection.toQuery().limit(maxKeyCount);
      return readWithRetries(
          client,
          cursor == null ? query : query.after(cursor),
          System.nanoTime() + retryTimeout.toNanos());
    };
  }

  private static CompletableFuture<RangePage> readWithRetries(
      WeirClient client, ScanQuery query, long deadlineNanos) {
    return client
        .scan(query)
        .exceptionallyCompose(
            failure -> {
              boolean isTemporary =
                  failure instanceof WeirException error
                      && (error.getCode() == ErrorCode.UNAVAILABLE
                          || error.getCode() == ErrorCode.OVERLOADED);
              if (!isTemporary || System.nanoTime() - deadlineNanos >= 0) {
                return CompletableFuture.failedFuture(failure);
              }
              return new CompletableFuture<ScanQuery>()
                  .completeOnTimeout(query, RETRY_DELAY_MS, TimeUnit.MILLISECONDS)
                  .thenCompose(retry -> readWithRetries(client, retry, deadlineNanos));
            });
  }
}
